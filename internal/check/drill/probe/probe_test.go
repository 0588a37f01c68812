package probe_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

func TestEveryKindOfDamageIsFound(t *testing.T) {
	c := &plan.Channel{
		Channels: &scenario.Channels{Bitrate: 4e6, Group: 2e9, Frames: 4, Keyframe: 8},
		Sources:  make([]*plan.Source, 2),
	}
	label := probe.Label{Group: 7, Seq: 1007}
	late := record.Period{From: 30 * time.Second, To: 30300 * time.Millisecond}
	for want, damage := range map[string]func(frames [][]byte) [][]byte{
		"":              func(f [][]byte) [][]byte { return f },
		"3 of 4 frames": func(f [][]byte) [][]byte { return f[:3] },
		"in place of":   func(f [][]byte) [][]byte { return slices.Insert(f, 1, f[1]) },
		"altered":       func(f [][]byte) [][]byte { f[0][len(f[0])-1]++; return f },
		"frame 1 was":   func(f [][]byte) [][]byte { f[1][plan.MinFrame-1]++; return f },
		"only 3 bytes":  func(f [][]byte) [][]byte { f[3] = f[3][:3]; return f },
		"from source 1": func(f [][]byte) [][]byte {
			f[2] = probe.Label{Group: 7, Seq: 1007, Source: 1}.Frame(c, 2, late)
			return f
		},
		"(life 1)": func(f [][]byte) [][]byte {
			f[2] = probe.Label{Group: 7, Seq: 1007, Life: 1}.Frame(c, 2, late)
			return f
		},
		"to group 1008 ": func(f [][]byte) [][]byte { f[2] = probe.Label{Group: 8, Seq: 1008}.Frame(c, 2, late); return f },
	} {
		var frames [][]byte
		for i := range c.Frames {
			frames = append(frames, label.Frame(c, i, late))
		}
		check := probe.NewCheck(c, 0, 1007)
		for _, f := range damage(frames) {
			check.Frame(f)
		}
		if got := check.Flaw(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("flaw %q, want %q", got, want)
		}
		if want == "" && check.Late != late {
			t.Errorf("the source was late in %v, want %v", check.Late, late)
		}
	}
}

func TestATrackIsHeldToItsOwnBitrate(t *testing.T) {
	c := &plan.Channel{Sources: make([]*plan.Source, 1), Channels: &scenario.Channels{
		Tracks: []string{"video", "audio"}, Bitrate: 4e6, Bitrates: map[string]scenario.Rate{"audio": 128e3}, Group: 2e9, Frames: 1, Keyframe: 1,
	}}
	for track, want := range []int{1_000_000, 32_000} {
		frame, check := probe.Label{Track: uint8(track)}.Frame(c, 0, record.Period{}), probe.NewCheck(c, track, 0)
		if check.Frame(frame); len(frame) != want || check.Flaw() != "" {
			t.Errorf("%s has %d bytes, want %d; flaw %q", c.Tracks[track], len(frame), want, check.Flaw())
		}
	}
	if size := c.PeriodSize(); size != 1_032_000 {
		t.Errorf("the judge allows for %d bytes a period", size)
	}
}
