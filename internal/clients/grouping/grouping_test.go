package grouping

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// recorder keeps the finished groups of one track.
type recorder struct {
	name         string
	mp4          *fmp4.Track
	seqs         []uint64
	groups       [][]fmp4.Sample
	late         int   // groups that were finished only when the next began
	began, ended []int // the fragment in which each did

	seq      uint64
	open     []fmp4.Sample
	fragment *int // counts the input's
	wroteIn  int
	beganIn  int
	split    int // groups after the first that came in more than one fragment
}

func (r *recorder) Abort() { r.open = nil }

func (r *recorder) Begin(seq uint64) error {
	r.seq, r.open, r.beganIn = seq, nil, *r.fragment
	return nil
}

func (r *recorder) Write(s fmp4.Sample) error {
	r.open, r.wroteIn = append(r.open, s), *r.fragment
	return nil
}

func (*recorder) Holding(fmp4.Sample) {}

func (r *recorder) Finish() error {
	r.seqs, r.groups = append(r.seqs, r.seq), append(r.groups, r.open)
	r.began, r.ended = append(r.began, r.beganIn), append(r.ended, *r.fragment)
	if r.wroteIn != *r.fragment {
		r.late++
	}
	if r.beganIn != *r.fragment && len(r.groups) > 1 {
		r.split++
	}
	return nil
}

// cut does to a movie what hitless publish does. The error is nil at the trailer.
func cut(movie []byte, length time.Duration) ([]*recorder, *catalog.Catalog, error) {
	return cutAndLog(movie, length, io.Discard)
}

func cutAndLog(movie []byte, length time.Duration, log io.Writer) ([]*recorder, *catalog.Catalog, error) {
	return cutWith(New(length, slog.New(slog.NewTextHandler(log, nil))), movie)
}

func cutWith(cutter *Cutter, movie []byte) ([]*recorder, *catalog.Catalog, error) {
	in, err := fmp4.NewReader(bytes.NewReader(movie))
	if err != nil {
		return nil, nil, err
	}
	list, fragment := new(catalog.Catalog), 0
	var out []*recorder
	for _, t := range in.Tracks {
		r := &recorder{mp4: published(t), fragment: &fragment}
		if r.name, err = list.Add(r.mp4, cutter.length); err != nil {
			return nil, nil, err
		}
		cutter.AddTrack(t, r.name, r)
		out = append(out, r)
	}
	for ; err == nil; fragment++ {
		var samples []fmp4.Sample
		if samples, err = in.Next(); err == nil {
			err = cutter.Write(samples)
		}
	}
	if errors.Is(err, io.EOF) {
		err = cutter.BreakOff()
	}
	return out, list, err
}

// join does to groups what hitless watch does. Group i comes from sources[pick(i)].
func join(t *testing.T, pick func(i int) int, sources ...[]*recorder) []byte {
	t.Helper()
	var tracks []*fmp4.Track
	for _, r := range sources[0] {
		tracks = append(tracks, r.mp4)
	}
	var movie bytes.Buffer
	w, err := fmp4.NewWriter(&movie, tracks...)
	if err != nil {
		t.Fatal(err)
	}
	for i, seq := range sources[0][0].seqs {
		for n, r := range sources[pick(i)] {
			at := slices.Index(r.seqs, seq)
			if at < 0 {
				continue
			}
			var frames [][]byte
			for _, s := range r.groups[at] {
				frame, err := fmp4.Fragment(1, s.On(r.mp4).SelfContained())
				if err != nil {
					t.Fatal(err)
				}
				frames = append(frames, frame)
			}
			if err := w.WriteGroup(n, r.mp4, frames); err != nil {
				t.Fatal(err)
			}
		}
	}
	return movie.Bytes()
}

const (
	sound    = " -f lavfi -i sine=r=48000 "
	x264     = " -c:v libx264 -preset veryfast -threads 1 "
	forced   = " -force_key_frames expr:gte(t,n_forced*2) "
	unixTime = " -output_ts_offset 1800000000 -avoid_negative_ts disabled -use_editlist 0 "
	byFrame  = " -f mp4 -movflags empty_moov+default_base_moof+frag_discont+frag_every_frame -"
	byGroup  = " -f mp4 -movflags empty_moov+default_base_moof+frag_discont+frag_keyframe -"
)

func picture(rate string) string { return " -f lavfi -i testsrc2=s=96x64:r=" + rate + " " }

func TestOrdinaryEncoderOutputIsCutIntoPlayableGroups(t *testing.T) {
	for _, c := range []struct {
		name, args string
		first      uint64
		groups     int
		codecs     string
		waits      bool // some groups are a frame short, and end only at the next keyframe
	}{
		{name: "30 fps, a fragment a frame", args: picture("30") + sound + "-t 9" + x264 + "-tune zerolatency -g 60" + unixTime + byFrame,
			first: 900000000, groups: 4, codecs: "video=avc1.64000a audio=mp4a.40.2"},
		{name: "25 fps with B-frames, a fragment a group", args: picture("25") + sound + "-t 9" + x264 + "-bf 3" + forced + unixTime + byGroup,
			first: 900000000, groups: 4},
		{name: "50 fps with B-frames", args: picture("50") + sound + "-t 9" + x264 + "-bf 3" + forced + unixTime + byFrame, first: 900000000, groups: 4},
		{name: "29.97 fps, keyframes on the clock", args: picture("30000/1001") + sound + "-t 75" + x264 + forced + unixTime + byFrame,
			first: 900000000, groups: 37, waits: true},
		{name: "29.97 fps on the clock, a fragment a group", args: picture("30000/1001") + sound + "-t 75" + x264 + forced + unixTime + byGroup,
			first: 900000000, groups: 37},
		{name: "29.97 fps, a keyframe in 60", args: picture("30000/1001") + sound + "-t 131" + x264 + "-g 60 -sc_threshold 0" + unixTime + byFrame,
			first: 900000000, groups: 65},
		{name: "the least of flags", args: picture("30") + sound + "-t 9" + x264 + "-g 60 -f mp4 -movflags empty_moov+frag_keyframe -", groups: 4},
		{name: "two keyframes a group", args: picture("30") + "-t 9" + x264 + "-g 30" + unixTime + byFrame, first: 900000000, groups: 4},
		{name: "keyframes only", args: picture("30") + "-t 9" + x264 + "-g 1" + unixTime + byFrame, first: 900000000, groups: 4},
		{name: "H.265 and Opus", args: picture("30") + sound + "-t 9 -c:v libx265 -preset ultrafast -forced-idr 1 " +
			"-x265-params log-level=error:pools=1:open-gop=0 -c:a libopus" + forced + unixTime + byFrame,
			first: 900000000, groups: 4, codecs: "video=hvc1.1.6.L30.90 audio=opus"},
		{name: "AV1", args: picture("30") + sound + "-t 9 -c:v libaom-av1 -usage realtime -cpu-used 8 -threads 1 -g 60 -keyint_min 60" + unixTime +
			" -f mp4 -movflags empty_moov+delay_moov+default_base_moof+frag_discont -frag_duration 1 -",
			first: 900000000, groups: 4, codecs: "video=av01.0.00M.08 audio=mp4a.40.2"},
		{name: "a time code", args: picture("30") + sound + "-t 9 -timecode 10:00:00:00" + x264 + forced + unixTime + byFrame,
			first: 900000000, groups: 4, codecs: "video=avc1.64000a audio=mp4a.40.2"},
		{name: "5.1 sound", args: sound + "-t 9 -channel_layout 5.1" + unixTime + byFrame, first: 900000000, groups: 4},
		{name: "Opus in 5.1", args: sound + "-t 9 -c:a libopus -ac 6" + unixTime + byFrame, first: 900000000, groups: 4, codecs: "audio=opus"},
		{name: "audio only", args: " -f lavfi -i sine=r=44100 -t 9" + unixTime + byFrame, first: 900000000, groups: 4, codecs: "audio=mp4a.40.2"},
		{name: "renditions", args: picture("30") + sound + "-t 9 -map 0 -map 0 -map 1 -map 1 -s:v:1 48x32 -b:a:1 32k" + x264 + forced + unixTime + byFrame,
			first: 900000000, groups: 4, codecs: "video=avc1.64000a video1=avc1.64000a audio=mp4a.40.2 audio1=mp4a.40.2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			tracks, list, err := cut(ffmpegtest.Output(t, c.args), 2*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			var codecs []string
			var samples []int
			for _, r := range tracks {
				codecs = append(codecs, r.name+"="+list.Video.Renditions[r.name].Codec+list.Audio.Renditions[r.name].Codec)
				samples = append(samples, len(slices.Concat(r.groups...)))
				if len(r.seqs) != c.groups || r.seqs[0] != c.first || r.seqs[c.groups-1] != c.first+uint64(c.groups)-1 {
					t.Fatalf("%s has groups %v, want %d from %d", r.name, r.seqs, c.groups, c.first)
				}
				if r.late > 0 && !c.waits {
					t.Errorf("%d groups of %s waited for the next to be finished", r.late, r.name)
				}
				for i, g := range r.groups {
					key := tracks[0].groups[i][0]
					skew := g[0].PTS() - key.PTS()
					if strings.HasSuffix(c.args, byGroup) && skew < 0 { // sound is cut where the fragment is
						skew = min(0, g[0].PTS()-key.Track.Time(key.DTS))
					}
					if !g[0].Key || skew.Abs() > 60*time.Millisecond {
						t.Errorf("group %d of %s: keyframe %v, and it starts %v after the first track's", i, r.name, g[0].Key, skew)
					}
				}
			}
			if got := strings.Join(codecs, " "); c.codecs != "" && got != c.codecs {
				t.Errorf("the catalog has %s, want %s", got, c.codecs)
			}
			if frames := ffmpegtest.Decode(t, join(t, func(int) int { return 0 }, tracks)); !slices.Equal(frames, samples) {
				t.Errorf("decoded %v frames of %v", frames, samples)
			}
		})
	}
}

func TestInputThatCannotWorkNamesTheOptionToChange(t *testing.T) {
	file := t.TempDir() + "/plain.mp4"
	plain := func(flags string) []byte {
		ffmpegtest.Output(t, picture("30")+"-t 1"+x264+flags+" -y "+file)
		movie, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		return movie
	}
	made := func(args string) []byte { return ffmpegtest.Output(t, picture("25")+sound+"-t 20"+x264+args) }
	for _, c := range []struct {
		name  string
		movie []byte
		want  string
	}{
		{"nothing", nil, "-f mp4"},
		{"MPEG-TS", made("-f mpegts -"), "-f mp4"},
		{"unfragmented", plain(""), "-movflags empty_moov"},
		{"unfragmented, header first", plain("-movflags faststart"), "-movflags empty_moov"},
		{"samples in the header", made("-g 50 -f mp4 -movflags frag_keyframe -"), "add empty_moov"},
		{"the default keyframe interval", made(byFrame), "-force_key_frames 'expr:gte(t,n_forced*2)'"},
		{"another interval", made("-g 40 -sc_threshold 0" + byFrame), "--group 1.6s"},
		{"keyframes that wander", made("-force_key_frames 0,2,3.2,4.8,7.8,9.2,10.6,13.6,15,16.2" + byFrame), "-force_key_frames"},
		{"one rendition off the boundary", made("-map 0 -map 0 -g:v:0 50 -g:v:1 70 -sc_threshold 0" + byFrame), "video1 has no keyframe"},
		{"MP2 audio", made("-g 50 -c:a mp2" + byFrame), "-c:a aac"},
		{"AAC in 5.1(side)", made("-t 1 -af aformat=channel_layouts=5.1(side)" + byFrame), "-channel_layout 5.1"},
		{"a codec that the parser lacks", made("-t 1 -c:a alac" + byFrame), `"alac"`},
	} {
		if _, _, err := cut(c.movie, 2*time.Second); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want a mention of %s", c.name, err, c.want)
		}
	}
}

func TestKeyframesThatWanderAfterAGoodStartNameTheOptionToChange(t *testing.T) {
	var log strings.Builder
	movie := ffmpegtest.Output(t, picture("25")+sound+"-t 20"+x264+"-force_key_frames 0,2,4,5.2,7.2,9.2,10.4,12.4,14.4"+byFrame)
	if _, _, err := cutAndLog(movie, 2*time.Second, &log); err != nil || !strings.Contains(log.String(), "-force_key_frames") {
		t.Errorf("got %v, and the log:\n%s", err, &log)
	}
}

func TestAGroupThatIsCutOffIsNeverFinished(t *testing.T) {
	movie := ffmpegtest.Output(t, picture("30")+sound+"-t 7"+x264+forced+unixTime+byFrame)
	whole, _, err := cut(movie, 2*time.Second)
	if err != nil || len(whole[0].groups) != 3 {
		t.Fatalf("got %d groups of 7 s and %v; the last second is no whole group", len(whole[0].groups), err)
	}
	for size := 2000; size < bytes.LastIndex(movie, []byte("mfra"))-4; size += 4999 {
		tracks, _, err := cut(movie[:size], 2*time.Second)
		if !errors.Is(err, fmp4.ErrCutOff) {
			t.Fatalf("cut at byte %d: got %v", size, err)
		}
		for n, r := range tracks {
			for i, g := range r.groups {
				if len(g) != len(whole[n].groups[i]) {
					t.Fatalf("cut at byte %d: group %d of %s was finished with %d samples of %d", size, i, r.name, len(g), len(whole[n].groups[i]))
				}
			}
		}
	}
}

func TestReceiversOfOneFeedAgreeWheneverTheyJoin(t *testing.T) {
	for name, encoder := range map[string]string{
		"25 fps":                  picture("25") + sound + "-t 21" + x264 + "-g 50",
		"two keyframes a group":   picture("30") + sound + "-t 21" + x264 + "-g 30",
		"29.97, a keyframe in 60": picture("30000/1001") + sound + "-t 21" + x264 + "-g 60",
		"29.97, a keyframe in 30": picture("30000/1001") + sound + "-t 21" + x264 + "-g 30",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := t.TempDir() + "/feed.ts"
			ffmpegtest.Output(t, encoder+" -sc_threshold 0 -c:a aac -output_ts_offset 50000.3 "+feed)
			receive := func(skip string) []*recorder {
				tracks, _, err := cut(ffmpegtest.Output(t, "-loglevel fatal -copyts -skip_initial_bytes "+skip+" -i "+feed+
					" -c copy -bsf:a aac_adtstoasc -avoid_negative_ts disabled -use_editlist 0 -f mp4"+
					" -movflags empty_moov+delay_moov+default_base_moof+frag_discont -frag_duration 1 -"), 2*time.Second)
				if err != nil {
					t.Fatal(err)
				}
				return tracks
			}
			early := receive("0")
			for _, skip := range []string{"56400", "94000", "131600"} {
				late := receive(skip)
				for n, r := range late {
					if len(r.seqs) < 3 || r.seqs[0] <= early[n].seqs[0] {
						t.Fatalf("%s: the late receiver has groups %v, and the early one %v", r.name, r.seqs, early[n].seqs)
					}
					for i, seq := range r.seqs {
						at := slices.Index(early[n].seqs, seq)
						if at < 0 || len(r.groups[i]) != len(early[n].groups[at]) || r.groups[i][0].PTS() != early[n].groups[at][0].PTS() {
							t.Fatalf("%s: the receivers disagree on group %d", r.name, seq)
						}
					}
				}
			}
		})
	}
}

func TestEncodersWithDifferentParameterSetsSplice(t *testing.T) {
	x265 := " -c:v libx265 -preset ultrafast -forced-idr 1 -tag:v hvc1 -x265-params log-level=error:pools=1:open-gop=0:"
	for name, pair := range map[string][2]string{
		"H.264": {x264 + "-profile:v baseline", x264 + "-profile:v high -bf 3 -refs 4 -video_track_timescale 90000"},
		"H.265": {x265 + "bframes=0", x265 + "bframes=3:ctu=16:sao=1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sources [][]*recorder
			for _, encoder := range pair {
				tracks, _, err := cut(ffmpegtest.Output(t, picture("30")+sound+"-t 9"+encoder+forced+unixTime+byFrame), 2*time.Second)
				if err != nil {
					t.Fatal(err)
				}
				sources = append(sources, tracks)
			}
			for first := range 2 {
				movie := join(t, func(i int) int { return i % 2 }, sources[first], sources[1-first])
				if frames := ffmpegtest.Decode(t, movie); frames[0] != 240 {
					t.Errorf("decoded %d pictures of 240", frames[0])
				}
			}
		})
	}
}

func TestTheTimesThatFragEveryFrameGarblesAreRepairedOrRefused(t *testing.T) {
	remux := func(bFrames string) ([]*recorder, error) {
		feed := t.TempDir() + "/feed.ts"
		ffmpegtest.Output(t, picture("25")+sound+"-t 9"+x264+"-g 50 -sc_threshold 0 -c:a aac -bf "+bFrames+" "+feed)
		tracks, _, err := cut(ffmpegtest.Output(t, "-copyts -i "+feed+" -c copy -bsf:a aac_adtstoasc -avoid_negative_ts disabled"+
			" -use_editlist 0 -f mp4 -movflags empty_moov+delay_moov+default_base_moof+frag_discont+frag_every_frame -"), 2*time.Second)
		return tracks, err
	}
	playable := func(tracks []*recorder) {
		if frames := ffmpegtest.Decode(t, join(t, func(int) int { return 0 }, tracks)); frames[0] != 200 {
			t.Errorf("decoded %d pictures of 200", frames[0])
		}
	}
	tracks, err := remux("0")
	if err != nil {
		t.Fatal(err)
	}
	playable(tracks)
	// An ffmpeg without the fault must play; one with it must be refused.
	if tracks, err = remux("3"); err == nil {
		playable(tracks)
	} else if !strings.Contains(err.Error(), "-frag_duration 1") {
		t.Errorf("with B-frames: %v", err)
	}
}

// A group that waits for a second fragment of 2 s is too old for the default budget.
func TestSoundDoesNotWaitForTheNextFragmentOfAGroup(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"empty_moov+frag_keyframe", "cmaf+frag_keyframe", "empty_moov+frag_keyframe+separate_moof"} {
		tracks, _, err := cut(ffmpegtest.Output(t, picture("30")+sound+"-t 13"+x264+forced+"-f mp4 -movflags "+flags+" -"), 2*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		if audio := tracks[1]; len(audio.groups) != 6 || audio.split > 0 {
			t.Errorf("%s: %d of %d groups of sound waited for another fragment", flags, audio.split, len(audio.groups))
		}
		ffmpegtest.Decode(t, join(t, func(int) int { return 0 }, tracks))
	}
}

func TestOpenGroupsGetOneWarning(t *testing.T) {
	t.Parallel()
	for open, want := range map[string]int{"0": 0, "1": 1} {
		var log strings.Builder
		movie := ffmpegtest.Output(t, picture("25")+"-t 9"+x264+"-x264-params keyint=50:scenecut=0:b-adapt=0:open-gop="+open+unixTime+byGroup)
		if _, _, err := cutAndLog(movie, 2*time.Second, &log); err != nil || strings.Count(log.String(), "seem to be open") != want {
			t.Errorf("open-gop=%s: %v, and the log is %q", open, err, &log)
		}
	}
}

// ffmpeg stretches the sample before a hole in its input over all of the hole.
func TestAGroupThatLostItsEndIsNotFinished(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/feed.ts"
	ffmpegtest.Output(t, picture("25")+sound+"-t 30"+x264+"-tune zerolatency -g 50 -sc_threshold 0 -c:a aac -muxrate 600k "+path)
	feed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	second := len(feed) / 188 / 30 * 188
	if err := os.WriteFile(path, slices.Delete(feed, 6*second, 20*second), 0o600); err != nil {
		t.Fatal(err)
	}
	tracks, _, err := cut(ffmpegtest.Output(t, "-loglevel fatal -copyts -i "+path+" -c copy -bsf:a aac_adtstoasc -avoid_negative_ts disabled"+
		" -use_editlist 0 -f mp4 -movflags empty_moov+delay_moov+default_base_moof+frag_discont -frag_duration 1 -"), 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range tracks {
		for i, g := range r.groups {
			if last := g[len(g)-1]; (last.PTS() + last.Length() - g[0].PTS() - 2*time.Second).Abs() > 50*time.Millisecond {
				t.Errorf("group %d of %s runs from %v to %v", r.seqs[i], r.name, g[0].PTS(), last.PTS()+last.Length())
			}
		}
		if r.seqs[0] != 0 && r.seqs[0] != 1 || r.seqs[len(r.seqs)-1] < 13 {
			t.Errorf("%s has groups %v, and not those on both sides of the hole", r.name, r.seqs)
		}
	}
}
