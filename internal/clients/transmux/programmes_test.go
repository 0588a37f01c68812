package transmux

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/mpegts"
)

const twoProgrammes = picture + tone + "-f lavfi -i testsrc2=s=320x180:r=25 -map 0 -map 1 -map 2" + x264 + "-c:a aac -metadata:s:a language=eng " +
	"-program program_num=7:title=News:st=0:st=1 -program program_num=9:title=Sport:st=2" + asTS

func TestOneOfSeveralProgrammesMustBeChosen(t *testing.T) {
	feed := encode(t, twoProgrammes)
	for _, number := range []int{0, 8} {
		r, err := record(number, fromBytes(feed))
		if err == nil || !strings.Contains(err.Error(), "--program") || !strings.HasSuffix(err.Error(), `7 "News" (H.264, AAC eng); 9 "Sport" (H.264)`) || len(r.tracks) > 0 {
			t.Errorf("programme %d gave %q and %v", number, r.names(), err)
		}
	}
	r, err := record(9, fromBytes(feed))
	if err != nil || r.names() != "video" || r.tracks["video"].mp4.Width != 320 || len(r.tracks["video"].groups) != 6 {
		t.Errorf("programme 9 gave %q and %v", r.names(), err)
	}
}

func TestALadderHasTheSameGroupsOnEachRung(t *testing.T) {
	units := unpack(t, encode(t, picture+"-map 0 -map 0"+x264+"-s:v:1 320x180"+asTS))
	// The second rung is sent first, and the third begins late, within a group.
	r := receive(t, pack(tables(entry(0x1b, 50, "")+entry(0x1b, 40, "")+entry(0x1b, 30, "")),
		interleave(only(units, videoPID+1, 40), only(units, videoPID, 50), between(only(units, videoPID, 30), 104.5, 200))))
	for name, want := range map[string][2]int{"video": {160, 6}, "video1": {320, 6}, "video2": {160, 3}} {
		if track := r.tracks[name]; track == nil || [2]int{track.mp4.Width, len(track.groups)} != want || track.groups[107] == nil {
			t.Errorf("%s is wrong in %q:\n%s", name, r.names(), &r.log)
		}
	}
}

func spoken(pid int, language string, kind byte) string {
	return entry(0x0f, pid, "\x0a\x04"+language+string([]byte{kind}))
}

func TestTracksAreNamedByWhatIsListedAndNotByWhatSpeaksFirst(t *testing.T) {
	units := unpack(t, encode(t, usual))
	sound := func(pid int, from float64) []unit { return between(only(units, audioPID, pid), from, 200) }
	// The picture is on a PID that DVB keeps for the programmes' names.
	list := tables(entry(0x1b, 0x11, "") + spoken(20, "eng", 3) + spoken(21, "ENG", 0) + spoken(22, "ger", 0) + spoken(23, "deu", 0) +
		entry(0x0f, 24, "\x0a\x04qaa\x00\x7f\x05\x06\x8bfre") + spoken(25, "spa", 0))
	r := receive(t, pack(list, interleave(only(units, videoPID, 0x11), sound(20, 0), sound(21, 104.5), sound(22, 0), sound(23, 0), sound(24, 0))))
	if got := r.names(); got != "audio audio-deu audio-deu1 audio-eng-description audio-fra-hearing-impaired video" {
		t.Fatalf("the tracks are %s", got)
	}
	for name, want := range map[string]string{"audio": "eng ", "audio-deu": "deu ", "audio-eng-description": "eng description"} {
		if described := rendition(t, r.tracks[name]); described.Language+" "+described.Role != want {
			t.Errorf("%s is described as %s %s", name, described.Language, described.Role)
		}
	}
	if r.tracks["audio"].missing(t, r.tracks["audio-deu"]); !slices.Equal(r.tracks["audio"].seqs(), []uint64{105, 106, 107}) {
		t.Errorf("the sound that began late has groups %v", r.tracks["audio"].seqs())
	}
}

func TestAChangedMapIsFollowedUnderTheSameVersion(t *testing.T) {
	units := unpack(t, encode(t, picture+tone+x264+"-c:a aac -pes_payload_size 0"+asTS))
	video, whole := entry(0x1b, videoPID, ""), receive(t, pack(tables(usualMap), units))
	change := func(first, second string, videoTo, soundTo int) *recording {
		later := between(units, 104.5, 200)
		return receive(t, pack(tables(first), between(units, 0, 104.5), tables(second), interleave(only(later, videoPID, videoTo), only(later, audioPID, soundTo))))
	}
	t.Run("sound moves to another PID", func(t *testing.T) {
		change(video+spoken(audioPID, "eng", 0), video+spoken(500, "eng", 0), videoPID, 500).equals(t, whole)
	})
	t.Run("sound gains a label", func(t *testing.T) {
		change(usualMap, video+spoken(audioPID, "eng", 0), videoPID, audioPID).equals(t, whole)
	})
	t.Run("the picture moves within a group", func(t *testing.T) {
		change(usualMap, entry(0x1b, 500, "")+entry(0x0f, audioPID, ""), 500, audioPID).equals(t, whole)
	})
	t.Run("a PID turns into another language", func(t *testing.T) {
		r := change(video+spoken(audioPID, "eng", 0), video+spoken(audioPID, "deu", 0), videoPID, audioPID)
		if r.names() != "audio audio-deu video" || slices.Max(r.tracks["audio"].seqs()) != 103 || r.tracks["audio-deu"].seqs()[0] != 105 || len(r.withdrawn) != 1 {
			t.Errorf("the tracks are %s, with groups %v and %v, and %v were withdrawn", r.names(), r.tracks["audio"].seqs(), r.tracks["audio-deu"].seqs(), r.withdrawn)
		}
	})
	t.Run("sound is added", func(t *testing.T) {
		if r := change(video, usualMap, videoPID, audioPID); !slices.Equal(r.tracks["audio"].missing(t, whole.tracks["audio"]), []uint64{102, 103, 104}) {
			t.Errorf("it has groups %v", r.tracks["audio"].seqs())
		}
	})
}

func TestSoundDoesNotWaitForAnIdlePicture(t *testing.T) {
	units := unpack(t, encode(t, usual))
	r := receive(t, pack(tables(usualMap), interleave(only(units, audioPID, audioPID), between(only(units, videoPID, videoPID), 105.5, 200))))
	if sound, video := r.tracks["audio"].seqs(), r.tracks["video"].seqs(); len(sound) < 6 || !slices.Equal(video, []uint64{106, 107}) {
		t.Errorf("the sound has groups %v, and the picture %v", sound, video)
	}
}

func TestWhatIsLeftOutIsLoggedOnce(t *testing.T) {
	units, list := unpack(t, encode(t, usual)), usualMap+entry(6, 30, "\x56\x05eng\x09\x00")+entry(6, 31, "\x05\x04BSSD")+entry(0x99, 32, "")
	r := receive(t, pack(tables(list), units[:50], tables(list+entry(6, 33, "\x59\x08fra\x10\x00\x01\x00\x01")), units[50:]))
	for _, want := range []string{"PID 30 teletext eng", "PID 31 SMPTE 302M audio", "PID 32 type 0x99", "PID 33 DVB subtitles fra"} {
		if strings.Count(r.log.String(), want) != 1 || r.counts.LeftOut.Load() != 4 {
			t.Errorf("%s is not once in:\n%s", want, &r.log)
		}
	}
	r.equals(t, receive(t, encode(t, usual)))
}

func TestAFeedThatCannotWorkSaysWhy(t *testing.T) {
	units := unpack(t, encode(t, usual))
	scrambled := pack(tables(usualMap), units)
	for p := range slices.Chunk(scrambled[2*packetSize:], packetSize) {
		p[3] |= 0x80
	}
	for want, feed := range map[string][]byte{
		"MPEG-2 video, which is not carried": encode(t, picture+tone+asTS),
		"no programme table":                 pack(units),
		"no keyframe":                        pack(tables(usualMap), between(units, 102.1, 102.9)),
		"scrambled":                          scrambled,
		"not MPEG-TS":                        encode(t, picture+x264+"-t 6 -f flv -"),
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := record(0, func(f *Feed) (err error) {
				for ; err == nil && time.Since(began) < time.Minute; time.Sleep(time.Second) {
					_, err = f.Write(feed)
				}
				return err
			})
			if err == nil || !strings.Contains(err.Error(), want) || time.Since(began) >= time.Minute {
				t.Errorf("got %v after %v, want a mention of %s", err, time.Since(began), want)
			}
		})
	}
}

func TestCuesGetTheTimesOfTheirPictures(t *testing.T) {
	const wrap = 1 << 33
	cue := func(command string) []unit {
		return []unit{sealed(500, 0xfc, "\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff"+command+"\x00\x00")}
	}
	units := unpack(t, encode(t, picture+x264+"-bf 0"+asTS))
	for i := range units {
		units[i].Stamp = at(wrap - second + int64(i)*3600)
	}
	long := "\x06\xfe\x00\x00\x00\x09\x01\x02" + strings.Repeat("\x00\x7f"+strings.Repeat("x", 127), 2) // it takes two packets
	r := receive(t, pack(tables(usualMap+entry(0x86, 500, "")), units[:5], cue("\x00"), cue(long), units[5:51], cue("\x06\x7f"), units[51:]))
	if !slices.Equal(r.cues, []int64{wrap + 9, wrap + second}) {
		t.Errorf("the cues are at %v", r.cues)
	}
}

// ffmpeg passes SCTE-35 on in PES packets, as private data, and writes new counters.
func TestTheRecipeForAACKeepsCuesLanguagesAndLosses(t *testing.T) {
	units := unpack(t, encode(t, picture+tone+x264+"-c:a mp2"+asTS))
	cue := sealed(500, 0xfc, "\x00\x00\x00\x00\x00\x00\xff\xff\xf0\x05\x06\xfe\x00\x90\x32\x10\x00\x00") // at 105 s
	list := []unit{tables("")[0], sealed(mapPID, 2, "\x00\x01\xc1\x00\x00\xe1\x00\xf0\x06\x05\x04CUEI"+
		entry(0x1b, videoPID, "")+entry(3, audioPID, "\x0a\x04deu\x03")+entry(0x86, 500, ""))}
	feed := pack(list, between(units, 0, 103), []unit{cue}, between(units, 103, 200))
	whole, at := receive(t, feed), len(feed)/packetSize*3/5
	for pidOf(feed[at*packetSize:]) != videoPID {
		at++
	}
	var mended bytes.Buffer
	lossy := slices.Concat(inRTP(slices.Concat(feed[:at*packetSize], feed[(at+1)*packetSize:]), datagram)...)
	if err := mpegts.Mend(&mended, bytes.NewReader(lossy), 0, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	out, _ := ffmpegtest.Filter(t, mended.Bytes(), ffmpegtest.Recipe(t, "TS")+"-i -"+ffmpegtest.Recipe(t, "AAC")+"-")
	r := receive(t, out)
	if r.names() != "audio-deu-description video" || !slices.Equal(r.cues, []int64{105 * second}) || !r.tracks["audio-deu-description"].mp4.PlaysInBrowsers() {
		t.Fatalf("the tracks are %s, and the cues at %v", r.names(), r.cues)
	}
	if lacks := r.tracks["video"].missing(t, whole.tracks["video"]); !slices.Equal(lacks, touched(feed, at, at+1)) {
		t.Errorf("the loss cost groups %v", lacks)
	}
}

func TestAStrayFirstBlockOfSoundIsLeftOut(t *testing.T) {
	for first, want := range map[int64]int{100*48000 - 1024: 3, 100 * 48000 * 48 / 90: 2} {
		feed, mp4 := newFeed(Config{}, nil), &fmp4.Track{Timescale: 48000}
		emit := feed.stream(&track{}, 0).Emit
		for _, dts := range []int64{first, 100 * 48000, 100*48000 + 1024} {
			emit(fmp4.Sample{Track: mp4, DTS: dts})
		}
		if len(feed.ready) != want {
			t.Errorf("after one at %d, %d blocks of 3 were kept", first, len(feed.ready))
		}
	}
}

func TestTheRecipeForAACKeepsTeletextAtItsTime(t *testing.T) {
	units := unpack(t, encode(t, picture+tone+x264+"-c:a mp2"+asTS))
	list := tables(entry(0x1b, videoPID, "") + entry(3, audioPID, "") + entry(6, 30, "\x56\x05eng\x10\x88"))
	feed := pack(list, between(units, 0, 103), []unit{{pid: 30, Stamp: at(103 * second), data: []byte(erasure + boxedWord), bound: true}}, between(units, 103, 200))
	out, _ := ffmpegtest.Filter(t, feed, ffmpegtest.Recipe(t, "TS")+ffmpegtest.Recipe(t, "TEXT")+"-i -"+ffmpegtest.Recipe(t, "AAC")+"-")
	if r := receive(t, out); !slices.Equal(r.subtitles, []fmp4.Subtitle{{Name: "eng", At: 103 * time.Second, Text: "Hi"}}) {
		t.Errorf("pages %v had %+v", r.pages, r.subtitles)
	}
}

func TestMendCopiesOneProgrammeOrRefuses(t *testing.T) {
	feed, quiet := encode(t, twoProgrammes), slog.New(slog.DiscardHandler)
	var out bytes.Buffer
	if err := mpegts.Mend(&out, bytes.NewReader(feed), 0, quiet); err == nil || !strings.Contains(err.Error(), `9 "Sport"`) || out.Len() > packetSize {
		t.Errorf("it copied %d bytes, and gave %v", out.Len(), err)
	}
	out.Reset()
	if err := mpegts.Mend(&out, bytes.NewReader(feed), 9, quiet); err != nil {
		t.Fatal(err)
	}
	movie, _ := ffmpegtest.Filter(t, out.Bytes(), ffmpegtest.Recipe(t, "TS")+"-i -"+ffmpegtest.Recipe(t, "COPY")+"-")
	if tracks, err := fmp4.ParseInit(movie); err != nil || len(tracks) != 1 || tracks[0].Width != 320 {
		t.Errorf("ffmpeg made %d tracks of programme 9, and %v", len(tracks), err)
	}
}

func TestMendTakesOffRTPAndLogsWhatFFmpegLeavesOut(t *testing.T) {
	units := unpack(t, encode(t, usual))
	early := pack(tables(usualMap+entry(6, 30, "\x56\x05eng\x10\x88")+entry(0x86, 500, "")), only(units, videoPID, videoPID))
	late := pack(only(units, audioPID, audioPID))
	synctest.Test(t, func(t *testing.T) {
		in, sender := io.Pipe()
		go func() {
			for _, part := range [][]byte{early, late} {
				_, _ = sender.Write(slices.Concat(inRTP(part, datagram)...))
				time.Sleep(6 * time.Second)
			}
			sender.Close()
		}()
		var out, log bytes.Buffer
		if err := mpegts.Mend(&out, in, 0, slog.New(slog.NewTextHandler(&log, nil))); err != nil || !bytes.Equal(out.Bytes(), slices.Concat(early, late)) {
			t.Errorf("it copied %d bytes of %d, and gave %v", out.Len(), len(early)+len(late), err)
		}
		if !regexp.MustCompile(`^.*PID 30 teletext.*\n.*cues.*PID 500.*\n.*begun late.*PID 257 AAC.*\n$`).Match(log.Bytes()) {
			t.Errorf("it logged:\n%s", &log)
		}
	})
}

func TestAFeedThatKeepsChangingIsRefused(t *testing.T) {
	mono, surround := encode(t, tone+"-c:a aac -pes_payload_size 0"+asTS), encode(t, tone+"-c:a aac -ac 6 -pes_payload_size 0"+asTS)
	blocks := only(unpack(t, mono), videoPID, audioPID)
	for i, other := range only(unpack(t, surround), videoPID, audioPID) {
		blocks[i].data = [][]byte{blocks[i].data, other.data}[i%2]
	}
	for _, feed := range [][]byte{
		pack(tables(entry(0x0f, audioPID, "")), blocks, shifted(blocks, 7*second)),
		pack(slices.Repeat(slices.Concat(tables(usualMap), tables(entry(0x24, videoPID, ""))), 200)),
	} {
		if _, err := record(0, fromBytes(feed)); !errors.Is(err, errUnsettled) {
			t.Errorf("got %v", err)
		}
	}
}

// Page 888 is erased, and row 22 has a word in a box.
var (
	erasure   = "\x10\x03\x2c\xe8\xe4\xa8\xa8\x0b\x0b\xa8\x0b\xa8\x0b\x7a\xa8" + strings.Repeat("\x04", 32)
	boxedWord = "\x03\x2c\xe8\xe4\xa8\xd9\xd0\xd0\x13\x97" + strings.Repeat("\x04", 36)
)

func TestTeletextSubtitlesGetTheTimesOfTheirPictures(t *testing.T) {
	units := unpack(t, encode(t, picture+x264+"-bf 0"+asTS))
	list := tables(usualMap + entry(6, 30, "\x56\x0feng\x28\x88ger\x11\x50gre\x11\x51"))
	r := receive(t, pack(list, units[:10], []unit{{pid: 30, Stamp: at(103 * second), data: []byte(erasure + boxedWord)}},
		units[10:51], []unit{{pid: 30, Stamp: at(0), data: []byte(erasure)}}, units[51:]))
	want := []fmp4.Subtitle{{Name: "eng-hearing-impaired", At: 103 * time.Second, Text: "Hi"}, {Name: "eng-hearing-impaired", At: 104 * time.Second}}
	if !slices.Equal(r.subtitles, want) || !slices.Equal(r.pages, []string{"eng-hearing-impaired", "deu"}) || !strings.Contains(r.log.String(), "language=ell") {
		t.Errorf("pages %v had %+v, and the log:\n%s", r.pages, r.subtitles, &r.log)
	}
}

func TestSoundsWithOneLabelKeepTheirNamesWhateverTheOrderOfTheTable(t *testing.T) {
	units := unpack(t, encode(t, usual))
	feed := interleave(only(units, videoPID, videoPID), only(units, audioPID, 300), between(only(units, audioPID, 301), 103.5, 200))
	for _, language := range []string{"und", "eng"} {
		low, high := spoken(300, language, 0), spoken(301, language, 0)
		listed := func(sounds string) *recording {
			return receive(t, pack(tables(entry(0x1b, videoPID, "")+sounds), feed))
		}
		listed(high+low).equals(t, listed(low+high))
	}
}
