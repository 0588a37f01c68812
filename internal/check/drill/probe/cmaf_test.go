package probe_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestDamageIsFoundInASegment(t *testing.T) {
	c := &plan.Channel{Channels: &scenario.Channels{Bitrate: 4e5, Group: 2e9, Frames: 4, Keyframe: 8}, Sources: make([]*plan.Source, 2), CMAF: true}
	fragment := func(source uint8, frames ...int) []byte {
		var samples []fmp4.Sample
		for _, frame := range frames {
			data := probe.Label{Group: 7, Seq: 1007, Source: source}.Frame(c, frame, record.Period{})
			samples = append(samples, fmp4.Sample{Track: probe.Header(c, "audio"), Duration: 1, Data: data})
		}
		b, _ := fmp4.Fragment(1, samples...)
		return b
	}
	whole := slices.Concat(fragment(0, 0), fragment(0, 1), fragment(0, 2, 3))
	for want, segment := range map[string][]byte{
		"":              whole,
		"cut short":     whole[:len(whole)-1],
		"2 of 4 frames": fragment(0, 0, 1),
		"mixes sources": slices.Concat(fragment(0, 0, 1), fragment(1, 2, 3)),
		"was altered":   append(slices.Clone(whole[:len(whole)-1]), ^whole[len(whole)-1]),
	} {
		check := probe.NewCheck(c, 0, 1007)
		if check.Frame(segment); !strings.Contains(check.Flaw(), want) || (want == "") != (check.Flaw() == "") || probe.IsSilence(c, "audio", segment) {
			t.Errorf("got %q, want %q", check.Flaw(), want)
		}
	}

	quiet, _ := probe.Header(c, "audio").SilentFrame(nil)
	sample := fmp4.Sample{Track: probe.Header(c, "audio"), Duration: 1, Data: quiet}
	silence, _ := fmp4.Fragment(1, sample, sample)
	if !probe.IsSilence(c, "audio", silence) || probe.IsSilence(c, "audio", slices.Concat(silence, whole)) || probe.IsSilence(c, "video", silence) {
		t.Error("only sound that is all silent frames is silence")
	}
}
