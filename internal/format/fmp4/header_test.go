package fmp4

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/abema/go-mp4"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
)

func encode(t *testing.T, options string) []byte {
	return ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=96x64:r=25:d=0.4 -f lavfi -i sine=r=48000:d=0.4 -c:v libx264 -threads 1 -bf 0 "+options+
		" -f mp4 -movflags empty_moov+default_base_moof+skip_trailer -frag_duration 1 -")
}

// readAll returns a movie's samples, and its reader as it is at the end.
func readAll(movie []byte) (all []Sample, r *Reader, err error) {
	r, err = NewReader(bytes.NewReader(movie))
	for err == nil {
		var samples []Sample
		samples, err = r.Next()
		all = append(all, samples...)
	}
	if errors.Is(err, ErrCutOff) || errors.Is(err, io.EOF) {
		err = nil
	}
	return all, r, err
}

// changeAVCC returns a movie of video alone with another body in its avcC box.
func changeAVCC(movie []byte, change func(body []byte) []byte) []byte {
	return rewriteBoxes(movie, func(stsd []byte) []byte {
		entry := splitBoxes(stsd[stsdFields:])[0]
		boxes := rewriteBoxes(entry.body[visualFields:], func(body []byte) []byte { return makeBox("avcC", change(slices.Clone(body))) }, "avcC")
		return makeBox("stsd", stsd[:stsdFields], makeBox(entry.kind, entry.body[:visualFields], boxes))
	}, slices.Concat([]string{"moov", "trak"}, stsdPath)...)
}

func TestTheEncodersDescriptionIsPassedOnWhole(t *testing.T) {
	t.Parallel()
	movie := encode(t, "-aspect 2:1 -color_primaries bt2020 -color_trc arib-std-b67 -colorspace bt2020nc -b:v 300k -metadata:s:a language=deu -timecode 10:00:00:00")
	_, r, err := readAll(movie)
	if err != nil {
		t.Fatal(err)
	}
	segment, err := Init(r.Tracks[0].As(7, 90000), r.Tracks[1])
	if err != nil {
		t.Fatal(err)
	}
	entry := splitBoxes(findBox(movie, slices.Concat([]string{"moov", "trak"}, stsdPath)...)[stsdFields:])[0]
	for _, kind := range []string{"avcC", "colr", "pasp"} {
		if body := findBox(entry.body[visualFields:], kind); body == nil || !bytes.Contains(segment, makeBox(kind, body)) {
			t.Errorf("the %s box is lost", kind)
		}
	}
	tracks, err := ParseInit(segment)
	if err != nil || tracks[0].ID != 7 || tracks[0].Timescale != 90000 || tracks[0].Language != "" || tracks[1].Language != "deu" {
		t.Errorf("got %+v, %v", tracks, err)
	}
	if r.Tracks[0].Bitrate != 300_000 || len(r.Omitted) != 1 || !strings.Contains(r.Omitted[0], "tmcd") {
		t.Errorf("the bitrate is %d, and %q is left out", r.Tracks[0].Bitrate, r.Omitted)
	}
}

func TestLikeEncodersGiveEqualHeadersWhateverTheirAudioBitrate(t *testing.T) {
	t.Parallel()
	var segments [2][]byte
	for i, options := range []string{"-b:a 64k", "-b:a 96k -metadata creation_time=2020-01-01"} {
		_, r, err := readAll(encode(t, options))
		if err == nil {
			segments[i], err = Init(r.Tracks...)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(segments[0], segments[1]) {
		t.Errorf("got\n%x and\n%x", segments[0], segments[1])
	}
}

func TestEveryParameterSetGoesWithAKeyframe(t *testing.T) {
	t.Parallel()
	second := []byte{0x68, 0x5b, 0x8f, 0x20}
	movie := changeAVCC(encode(t, "-an -profile:v baseline"), func(body []byte) []byte {
		body[8+int(body[7])]++ // the count of PPSs follows the one SPS
		return slices.Concat(body, []byte{0, 4}, second)
	})
	samples, r, err := readAll(movie)
	if err != nil {
		t.Fatal(err)
	}
	if key := samples[0].SelfContained().Data; len(r.Tracks[0].sets) != 3 || !bytes.Contains(key, append([]byte{0, 0, 0, 4}, second...)) {
		t.Errorf("the track has %x, and its keyframe starts %.80x", r.Tracks[0].sets, key)
	}
}

func TestAVC3NeedsNoParameterSetsInItsHeader(t *testing.T) {
	t.Parallel()
	movie := changeAVCC(encode(t, "-an -tag:v avc3 -x264-params repeat-headers=1"), func(body []byte) []byte { return append(body[:5], 0xe0, 0) })
	samples, r, err := readAll(movie)
	if err != nil {
		t.Fatal(err)
	}
	track := r.Tracks[0].As(1, r.Tracks[0].Timescale)
	segment, err := Init(track)
	if err != nil || track.Entry != "avc3" || track.Width != 96 || track.Height != 64 {
		t.Fatalf("got %+v, %v", track, err)
	}
	fragment, err := Fragment(1, samples...)
	if err != nil {
		t.Fatal(err)
	}
	frame := WithInit(fragment, segment)
	if frames := ffmpegtest.Decode(t, slices.Concat(segment, frame)); frames[0] != 10 || !bytes.Equal(InitOf(frame), segment) {
		t.Errorf("decoded %v frames of 10, or the frame has lost its header", frames)
	}
}

func TestAHeaderThatIsSentAgainReplacesOnlyWhatItChanges(t *testing.T) {
	t.Parallel()
	first := encode(t, "-ac 1")
	samples, r, err := readAll(slices.Concat(first, first, encode(t, "-ac 2")))
	if err != nil {
		t.Fatal(err)
	}
	seen := map[*Track]int{}
	for _, s := range samples {
		seen[s.Track]++
	}
	if len(seen) != 3 || seen[r.Tracks[0]] != 30 || seen[r.Tracks[1]] == 0 {
		t.Errorf("the samples are of these tracks: %v", seen)
	}
	if _, _, err := readAll(slices.Concat(first, encode(t, "-an"))); err == nil || !strings.Contains(err.Error(), "other streams") {
		t.Errorf("with a stream less: %v", err)
	}
}

func TestAnEditListMayDelayAndTrimButNotCut(t *testing.T) {
	delay, trim := mp4.ElstEntry{SegmentDurationV0: 700, MediaTimeV0: -1, MediaRateInteger: 1}, mp4.ElstEntry{MediaTimeV0: 1024, MediaRateInteger: 1}
	shift := func(edits ...mp4.ElstEntry) (int64, error) {
		return editShift(findBox(encodeBox(&mp4.Elst{EntryCount: uint32(len(edits)), Entries: edits}), "elst"), 1000, 48000)
	}
	if got, err := shift(delay, trim); err != nil || got != 700*48-1024 {
		t.Errorf("got %d, %v", got, err)
	}
	if _, err := shift(trim, trim); err == nil || !strings.Contains(err.Error(), "-use_editlist 0") {
		t.Errorf("with a cut: %v", err)
	}
}
