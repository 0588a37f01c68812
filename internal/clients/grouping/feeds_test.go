package grouping

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// feed returns a sender's output: test pictures of a size, with sound, from a time on.
func feed(t *testing.T, size string, seconds, from float64, options string) []byte {
	return ffmpegtest.Output(t, fmt.Sprintf("-f lavfi -i testsrc2=s=%s:r=25:d=%g -f lavfi -i sine=r=48000:d=%g", size, seconds, seconds-0.05)+
		x264+fmt.Sprintf("-tune zerolatency -g 50 -sc_threshold 0 -c:a aac -output_ts_offset %g -muxdelay 0 %s -", from, options))
}

// receive puts a feed through a recipe of the manual, and cuts what comes out.
func receive(t *testing.T, input []byte, recipe string) ([]*recorder, *catalog.Catalog, error) {
	movie, _ := ffmpegtest.Filter(t, input, "-loglevel fatal -copyts -i - "+recipe+" -")
	return cut(movie, 2*time.Second)
}

// mustReceive is receive for a feed that just stops, which no recipe may take for a clean finish.
func mustReceive(t *testing.T, input []byte, recipe string) ([]*recorder, *catalog.Catalog) {
	t.Helper()
	tracks, list, err := receive(t, input, recipe)
	if !errors.Is(err, fmp4.ErrCutOff) {
		t.Fatalf("the end of the feed gave %v", err)
	}
	return tracks, list
}

func alone(t *testing.T, tracks []*recorder) []byte {
	return join(t, func(int) int { return 0 }, tracks)
}

func TestAFeedWhoseTimesGoBackEndsThePublisher(t *testing.T) {
	t.Parallel()
	restarted := append(feed(t, "96x64", 6, 5000, "-f mpegts"), feed(t, "96x64", 4, 4972, "-f mpegts")...)
	for _, name := range []string{"COPY", "RECODE"} {
		if _, _, err := receive(t, restarted, ffmpegtest.Recipe(t, name)); !errors.Is(err, ErrGoBack) || !strings.Contains(err.Error(), "stand still") {
			t.Errorf("$%s: got %v", name, err)
		}
	}
}

func TestATrackThatComesAndMakesNoGroupEndsThePublisher(t *testing.T) {
	t.Parallel()
	// The second rendition loses frames all the time, so its missing keyframes are put down to that.
	movie := ffmpegtest.Output(t, picture("25")+"-t 30 -map 0 -map 0 -vsync vfr -filter:v:1 select='mod(n+1,10)'"+x264+
		"-bf 0 -g:v:0 50 -g:v:1 9999 -sc_threshold 0"+unixTime+fragments)
	if _, _, err := cut(movie, 2*time.Second); err == nil || !strings.Contains(err.Error(), "video1 has come and made no group") {
		t.Errorf("got %v", err)
	}
}

func TestTheRecipesFollowAChangeInMidFeed(t *testing.T) {
	const flvHeader = 13
	for recipe, input := range map[string]func(t *testing.T) []byte{
		"COPY": func(t *testing.T) []byte {
			return append(feed(t, "96x64", 4, 1000, "-ac 6 -f mpegts"), feed(t, "192x128", 5, 1004, "-ac 2 -f mpegts")...)
		},
		"RECODE": func(t *testing.T) []byte {
			return append(feed(t, "96x64", 4, 1000, "-f flv"), feed(t, "192x128", 5, 1004, "-f flv")[flvHeader:]...)
		},
	} {
		t.Run(recipe, func(t *testing.T) {
			t.Parallel()
			tracks, _ := mustReceive(t, input(t), ffmpegtest.Recipe(t, recipe))
			if frames := decoded(t, alone(t, tracks)); frames[0] != 200 || frames[1] < 370 {
				t.Errorf("decoded %v frames of four groups", frames)
			}
		})
	}
}

// decoded returns how many frames of each stream ffmpeg decodes, which it must do without complaint.
func decoded(t *testing.T, movie []byte) (frames [2]int) {
	t.Helper()
	out, log := ffmpegtest.Filter(t, movie, "-i - -map 0 -fps_mode passthrough -f framecrc -")
	if log != "" {
		t.Errorf("ffmpeg complains:\n%.1000s", log)
	}
	for i := range frames {
		frames[i] = bytes.Count(out, fmt.Appendf(nil, "\n%d,", i))
	}
	return frames
}

func TestTheRecipesForALadderAndForLanguages(t *testing.T) {
	for _, c := range []struct{ recipe, want string }{
		{"LADDER", "video 720p 25 3000000, video1 480p 25 1200000, video2 270p 25 400000, audio fra 2"},
		{"LANGUAGES", "video 64p 25 0, audio eng 2, audio1 deu 2"},
		{"COPY", "video 64p 25 0, audio fra 2, audio1 ita 2"},
	} {
		t.Run(c.recipe, func(t *testing.T) {
			t.Parallel()
			input := feed(t, "64x64", 4.5, 0, "-map 0 -map 1 -map 1 -metadata:s:a:0 language=fra -metadata:s:a:1 language=ita -f mpegts")
			options := ffmpegtest.Recipe(t, c.recipe) + "-threads 1 -output_ts_offset 1800000000" + ffmpegtest.Recipe(t, "MP4")
			movie, _ := ffmpegtest.Filter(t, input, "-i - "+options+" -")
			tracks, list, err := cut(movie, 2*time.Second)
			if !errors.Is(err, fmp4.ErrCutOff) {
				t.Fatal(err)
			}
			var got []string
			for _, track := range tracks {
				if r, _ := list.Rendition(track.name); r.Height > 0 {
					got = append(got, fmt.Sprintf("%s %dp %g %d", track.name, r.Height, r.Framerate, track.mp4.Bitrate))
				} else {
					got = append(got, fmt.Sprintf("%s %s %d", track.name, r.Language, r.Channels))
				}
				if !slices.Equal(track.seqs, []uint64{900000000, 900000001}) {
					t.Errorf("%s has groups %v", track.name, track.seqs)
				}
			}
			if got := strings.Join(got, ", "); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
			ffmpegtest.Decode(t, alone(t, tracks))
		})
	}
}

func encoded(t *testing.T, args string) []*recorder {
	t.Helper()
	tracks, _, err := cut(ffmpegtest.Output(t, args), 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	return tracks
}

func TestAMoviePlaysOnThroughAStandbyWithOtherSound(t *testing.T) {
	for name, standby := range map[string]string{"stereo for 5.1": "-ac 2", "44.1 kHz for 48": "-ac 6 -ar 44100"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := func(options string) []*recorder {
				return encoded(t, picture("25")+sound+"-t 7"+x264+forced+options+unixTime+fragments)
			}
			movie := join(t, func(i int) int { return i % 2 }, source("-ac 6"), source(standby))
			if frames := decoded(t, movie); frames[0] != 150 || frames[1] < 270 {
				t.Errorf("decoded %v frames of three groups", frames)
			}
			// A tone that is decoded at the wrong rate or not at all leaves silence or a hole.
			pcm, _ := ffmpegtest.Filter(t, movie, "-i - -ac 1 -ar 8000 -f s16le -")
			if seconds := float64(len(pcm)) / 16000; seconds < 5.9 || seconds > 6.1 {
				t.Errorf("the sound lasts %g s of 6", seconds)
			}
		})
	}
}

func TestAnotherCodecGetsAHeaderOfItsOwn(t *testing.T) {
	t.Parallel()
	source := func(codec string) []*recorder {
		return encoded(t, picture("25")+sound+"-t 7"+codec+forced+unixTime+fragments)
	}
	hevc := " -c:v libx265 -preset ultrafast -forced-idr 1 -x265-params log-level=error:pools=1:open-gop=0"
	movie := join(t, func(i int) int { return i % 2 }, source(x264), source(hevc))
	// ffmpeg keeps to the first header. It must still get all the sound, and the first codec when that returns.
	out, _ := ffmpegtest.Filter(t, movie, "-i - -fps_mode passthrough -f framecrc -")
	if pictures, sounds := bytes.Count(out, []byte("\n0,")), bytes.Count(out, []byte("\n1,")); pictures < 100 || sounds < 280 {
		t.Errorf("by the first header, decoded %d pictures and %d blocks of sound", pictures, sounds)
	}
	parts := bytes.SplitAfter(movie, movie[:8])[1:]
	if len(parts) != 3 {
		t.Fatalf("the movie has %d headers", len(parts))
	}
	for i, part := range parts {
		if frames := decoded(t, slices.Concat(movie[:8], bytes.TrimSuffix(part, movie[:8]))); frames[0] != 50 {
			t.Errorf("by header %d, decoded %v frames", i, frames)
		}
	}
}

func TestAMovieGoesOnFromItsEndAfterARenumbering(t *testing.T) {
	t.Parallel()
	from := func(offset string) []*recorder {
		return encoded(t, picture("25")+sound+"-t 5"+x264+forced+unixTime+"-output_ts_offset "+offset+fragments)
	}
	tracks := from("5000")
	for _, offset := range []string{"1000", "9000"} {
		for n, r := range from(offset) {
			tracks[n].seqs, tracks[n].groups = append(tracks[n].seqs, r.seqs...), append(tracks[n].groups, r.groups...)
		}
	}
	in, err := fmp4.NewReader(bytes.NewReader(alone(t, tracks)))
	starts := map[uint32][]time.Duration{}
	for err == nil {
		var group []fmp4.Sample
		if group, err = in.Next(); err == nil {
			starts[group[0].Track.ID] = append(starts[group[0].Track.ID], group[0].PTS()-5000*time.Second)
		}
	}
	if len(starts[1]) != 6 || len(starts[2]) != 6 {
		t.Fatalf("groups start at %v", starts)
	}
	for i, picture := range starts[1] {
		if (picture-time.Duration(i)*2*time.Second).Abs() > 250*time.Millisecond || (picture-starts[2][i]).Abs() > 25*time.Millisecond {
			t.Fatalf("groups start at %v", starts)
		}
	}
}

func TestAnEditListKeepsSoundAndPictureInStep(t *testing.T) {
	t.Parallel()
	// With an edit list, the fragments count from 0 and only the list has the offsets.
	input := picture("25") + "-itsoffset 0.7" + sound + "-t 7" + x264 + "-bf 3" + forced + "-output_ts_offset 1000 "
	listed := encoded(t, input+"-f mp4 -movflags empty_moov+delay_moov+default_base_moof -frag_duration 1 -")
	plain := encoded(t, input+"-avoid_negative_ts disabled -use_editlist 0"+fragments)
	for n, r := range listed {
		if len(r.seqs) < 2 || !slices.Equal(r.seqs, plain[n].seqs) {
			t.Fatalf("%s has groups %v, and without a list %v", r.name, r.seqs, plain[n].seqs)
		}
		for i, g := range r.groups {
			if want := plain[n].groups[i][0]; (g[0].PTS()-want.PTS()).Abs() > time.Millisecond || !bytes.Equal(g[0].Data, want.Data) {
				t.Errorf("group %d of %s starts at %v, or with another sample, and without a list at %v", i, r.name, g[0].PTS(), want.PTS())
			}
		}
	}
}
