package slate

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	picture30 = "-f lavfi -i testsrc=s=96x64:r=30 -pix_fmt yuv420p "
	tone      = "-f lavfi -i sine=r=48000 "
	both      = tone + picture30 + "-ac 2 "
)

func save(t *testing.T, name, args string) string {
	path := filepath.Join(t.TempDir(), name)
	ffmpegtest.Output(t, args+" -threads 1 "+path)
	return path
}

// play returns a movie of ten groups of each track of a catalog, or else of the file's own, and what was logged.
func play(t *testing.T, path string, period time.Duration, c *catalog.Catalog) (movie []byte, log string) {
	var logged strings.Builder
	f, err := Open(path, 0, slog.New(slog.NewTextHandler(&logged, nil)))
	if err != nil {
		t.Fatal(err)
	}
	if c == nil {
		c, _ = f.ownCatalog(period)
	}
	picture, err := f.pictureFor(c.Video.Renditions["video"], period)
	if err != nil {
		t.Fatal(err)
	}
	sound, err := f.soundFor(c.Audio.Renditions["audio"], period)
	if err != nil {
		logged.WriteString(err.Error())
	}
	tracks := []*fmp4.Track{picture.mp4, sound.mp4.As(2, sound.mp4.Timescale)}
	movie, _ = fmp4.Init(tracks...)
	g := grid{seq: 7000, at: 5000 * time.Second, period: period}
	for seq := g.seq; seq < g.seq+10; seq++ {
		for i, m := range []material{picture, sound} {
			samples := m.fill(nil, g.span(seq))
			first, last := samples[0], samples[len(samples)-1]
			if start, end := m.mp4.Time(first.DTS), m.mp4.Time(last.DTS)+last.Length(); (start-g.start(seq)).Abs() > first.Length() || (end-g.start(seq+1)).Abs() > last.Length() || !first.Opens() {
				t.Fatalf("group %d of track %d runs from %v to %v, or cannot be joined", seq, i, start, end)
			}
			if shown := m.mp4.Time(first.DTS + int64(first.Offset)); i == 0 && (shown-g.start(seq)).Abs() > time.Millisecond {
				t.Fatalf("group %d is shown from %v", seq, shown)
			}
			for j := range samples {
				samples[j].Track = tracks[i]
			}
			movie, _ = fmp4.AppendFragment(movie, uint32(seq), samples...)
		}
	}
	return movie, logged.String()
}

func TestFilesAsPeopleSaveThemDecodeOnTheChannelsTimes(t *testing.T) {
	for name, c := range map[string]struct {
		args   string
		period time.Duration
		frames int  // in a group
		block  int  // samples of sound in one, if not 1,024
		partly bool // the log says that not all of it is shown
	}{
		"defaults.mp4":      {args: both + "-t 12", frames: 60, partly: true},
		"fitted.mp4":        {args: both + "-t 6 -g 60 -sc_threshold 0 -movflags faststart", frames: 60},
		"odd-length.mov":    {args: both + "-t 5.3 -g 15", frames: 60},
		"dolby.mov":         {args: both + "-t 4 -g 60 -sc_threshold 0 -c:a ac3", frames: 60, block: 1536},
		"mute.mp4":          {args: picture30 + "-t 0.5", frames: 60},
		"one-picture.mp4":   {args: picture30 + "-frames:v 1", frames: 4},
		"fragmented.mp4":    {args: both + "-t 4 -g 30 -movflags empty_moov+frag_keyframe", frames: 60},
		"half-indexed.mp4":  {args: both + "-t 4 -g 30 -movflags frag_keyframe", frames: 60},
		"fitted.ts":         {args: both + "-t 6 -g 60 -sc_threshold 0 -c:v libx264 -c:a aac", frames: 60},
		"open-gops.mp4":     {args: both + "-t 6 -c:v libx265 -x265-params keyint=30:log-level=none:pools=1", frames: 60, partly: true},
		"short-groups.mp4":  {args: both + "-t 3 -g 30 -sc_threshold 0", period: 500 * time.Millisecond, frames: 15, partly: true},
		"ntsc-channel.mp4":  {args: both + "-t 4 -g 60 -sc_threshold 0", period: 2002 * time.Millisecond, frames: 60},
		"uncarried-pcm.mov": {args: both + "-t 2 -c:a pcm_s16le", frames: 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			period := cmp.Or(c.period, 2*time.Second)
			movie, log := play(t, save(t, name, c.args), period, nil)
			frames := ffmpegtest.Decode(t, movie)
			if blocks := int(10 * period.Seconds() * 48000 / float64(cmp.Or(c.block, 1024))); frames[0] > 10*c.frames || frames[0] < 10*c.frames*19/20 || frames[1] < blocks-1 || frames[1] > blocks+1 {
				t.Errorf("ten groups have %v frames", frames)
			}
			if strings.Contains(log, "only part") != c.partly {
				t.Errorf("the log is %q", log)
			}
		})
	}
}

func TestAFileThatFitsIsShownExactlyAndAgain(t *testing.T) {
	t.Parallel()
	path := save(t, "fitted.mp4", both+"-t 4 -g 60 -sc_threshold 0")
	sums := func(movie []byte, input string) (all []string) {
		out, _ := ffmpegtest.Filter(t, movie, "-i "+input+" -map 0:v -vsync passthrough -f framecrc -")
		for line := range strings.Lines(string(out)) {
			if line[0] != '#' {
				all = append(all, line[strings.LastIndex(line, ","):])
			}
		}
		return all
	}
	movie, _ := play(t, path, 2*time.Second, nil)
	if !slices.Equal(sums(movie, "-"), slices.Repeat(sums(nil, path), 5)) {
		t.Error("ten groups are not the file's pictures five times")
	}
}

func TestSoundInAnotherFormatIsSilenceUnderTheChannelsHeader(t *testing.T) {
	t.Parallel()
	log := slog.New(slog.DiscardHandler)
	programme, _ := Open(save(t, "real.mp4", both+"-t 1 -metadata:s:a language=deu"), 0, log)
	channel := new(catalog.Catalog)
	for _, s := range slices.Concat(programme.pictures, programme.sounds) {
		_, _ = channel.Add(s.track, 2*time.Second)
	}
	for args, silent := range map[string]bool{"-ar 44100": true, "-ar 48000": false} {
		movie, logged := play(t, save(t, "slate.mp4", both+"-t 2 "+args), 2*time.Second, channel)
		sound, _ := ffmpegtest.Filter(t, movie, "-i - -map 0:a -f s16le -")
		tracks, _ := fmp4.ParseInit(movie)
		if quiet := len(bytes.Trim(sound, "\x00")) == 0; quiet != silent || strings.Contains(logged, "44100") != silent || tracks[1].Language != "deu" {
			t.Errorf("with %s it is in %q, silent is %v, and the log is %q", args, tracks[1].Language, quiet, logged)
		}
	}
}

func TestAFileThatCannotBeUsedNamesTheCauseAndTheCure(t *testing.T) {
	t.Parallel()
	cutShort := func(path string) string {
		data, _ := os.ReadFile(path)
		if err := os.WriteFile(path, data[:len(data)*2/3], 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, want := range map[string][]string{
		save(t, "logo.png", picture30+"-pix_fmt rgb24 -frames:v 1"): {"neither MP4 nor MPEG-TS", "-loop 1"},
		save(t, "clip.mkv", both+"-t 1"):                            {"neither MP4 nor MPEG-TS", "libx264"},
		save(t, "prores.mov", both+"-t 0.2 -c:v prores"):            {"apcn", "libx264"},
		save(t, "mpeg2.ts", both+"-t 1"):                            {"MPEG-2", "264"},
		cutShort(save(t, "a.mp4", both+"-t 2")):                     {"did not finish", "again"},
		cutShort(save(t, "b.mp4", both+"-t 2 -movflags faststart")): {"cut short", "again"},
		filepath.Join(t.TempDir(), "absent.mp4"):                    {"no such file"},
	} {
		_, err := Open(path, 0, slog.New(slog.DiscardHandler))
		if err == nil || slices.ContainsFunc(want, func(text string) bool { return !strings.Contains(err.Error(), text) }) {
			t.Errorf("%s: %v", filepath.Base(path), err)
		}
	}
}

func TestDamageToAnIndexNeverPanics(t *testing.T) {
	t.Parallel()
	whole, _ := os.ReadFile(save(t, "a.mp4", both+"-t 0.3 -g 4 -movflags faststart"))
	for at := range bytes.Index(whole, []byte("mdat")) {
		for _, value := range []byte{0, 0xff} {
			data := bytes.Clone(whole)
			data[at] = value
			samples, _, _ := fmp4.ReadFile(data)
			f, err := NewFile(samples, slog.New(slog.DiscardHandler))
			if err != nil {
				continue
			}
			for _, s := range f.pictures {
				if l := f.loop(s, 2*time.Second); len(l.groups) == 0 {
					t.Fatalf("with %d at byte %d there is no group", value, at)
				}
			}
		}
	}
}
