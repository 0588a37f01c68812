package slate

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func open(t *testing.T, name, args string) (*File, *strings.Builder) {
	log := new(strings.Builder)
	f, err := Open(save(t, name, args), 0, slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	return f, log
}

func TestQuickTimeSoundIsReadAsMP4sIs(t *testing.T) {
	t.Parallel()
	for _, sound := range []string{"-c:a aac", "-c:a aac -ar 96000", "-c:a aac -ac 6", "-c:a ac3", "-c:a eac3"} {
		mov, log := open(t, "slate.mov", both+"-t 1 "+sound)
		mp4, _ := open(t, "slate.mp4", both+"-t 1 "+sound)
		if len(mov.sounds) != 1 || mov.sounds[0].format != mp4.sounds[0].format {
			t.Errorf("%s: %d tracks of sound, and the log is %q", sound, len(mov.sounds), log)
		}
	}
}

// Viewers who began on it would keep to the file's language, and lose the programme's sound.
func TestASlatesOwnCatalogHasItsFilesSoundWithNoLanguage(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"aac", "libopus", "libopus -ac 6", "ac3", "eac3", "mp2"} {
		f, _ := open(t, "slate.mp4", both+"-t 1 -metadata:s:a language=eng -c:a "+codec)
		c, err := f.ownCatalog(2 * time.Second)
		if err != nil {
			t.Fatal(err)
		}
		r := c.Audio.Renditions["audio"]
		if header, err := r.MP4(); err != nil || header.Language != "" || r.Format() != f.sounds[0].format {
			t.Errorf("%s: %+v, %v", codec, header, err)
		}
	}
}

func TestSoundKeepsInStepWithItsPicture(t *testing.T) {
	t.Parallel()
	const noise, period = "-f lavfi -i anoisesrc=r=48000 ", 2 * time.Second // whose blocks all differ
	for args, warns := range map[string]bool{
		noise + picture30 + "-g 60": false, noise + picture30 + "-g 57": true, noise + picture30 + "-g 64": true,
		"-itsoffset 0.5 " + noise + picture30 + "-g 60": false,
	} {
		f, log := open(t, "slate.mp4", args+" -t 20 -sc_threshold 0")
		sound, err := f.soundFor(f.sounds[0].Rendition, period)
		if err != nil {
			t.Fatal(err)
		}
		for seq, pictures := range f.loop(f.pictures[0], period).groups[1:9] {
			got := sound.fill(nil, grid{period: period}.span(uint64(seq+1)))[0]
			i := slices.IndexFunc(f.sounds[0].samples, func(s fmp4.Sample) bool { return bytes.Equal(s.Data, got.Data) })
			if apart := f.sounds[0].samples[max(i, 0)].PTS() - pictures[0].PTS(); apart.Abs() > mostDrift+got.Length() {
				t.Errorf("%s: the sound of group %d is %v from its picture", args, seq+1, apart)
			}
		}
		if strings.Contains(log.String(), "its sound jumps") != warns {
			t.Errorf("%s: the log is %q", args, log)
		}
	}
}
