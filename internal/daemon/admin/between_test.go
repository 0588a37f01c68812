package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/pattern"
)

func TestAChannelBetweenProgrammesShowsWhatDecidesTheNextAndRaisesNoAlarm(t *testing.T) {
	entry := lineup.Entry{Manual: true, Sources: []lineup.Source{{Name: "main", Relays: []string{"a"}}, {Name: "backup", Relays: []string{"b"}}}}
	own := lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.MustParse("*"), Entry: entry})
	taken := status.Take{Channel: "c", Source: "backup", Holder: "ann", Relay: "a", Version: 7}
	released := status.Take{Channel: "c", Holder: "ann", Relay: "a", Version: 8}
	slate := []status.Route{{Channel: "c", Source: "slate", Slate: true, Hops: []string{"a"}}}
	for name, c := range map[string]struct {
		relay fakeRelay
		want  string
	}{
		"a take":                 {fakeRelay{take: taken, finished: []string{"c"}}, "c [] ended: Source backup was taken by ann at a."},
		"a take, after restarts": {fakeRelay{take: taken}, "c []: Source backup was taken by ann at a."},
		"a take that has ended":  {fakeRelay{take: released}, ""},
		"a manual failover": {
			fakeRelay{take: released, failures: []status.Failure{{Channel: "c", Source: "main", Under: 8, Place: 1}}},
			"c []: The channel failed over from source main and does not go back, as its failback is manual.",
		},
		"one that a take has ended": {fakeRelay{take: released, failures: []status.Failure{{Channel: "c", Source: "main", Under: 7, Place: 1}}}, ""},
		"a slate":                   {fakeRelay{routes: slate, finished: []string{"c"}}, "c [] ended: "},
		"a take, and lost sources":  {fakeRelay{take: taken, lost: []string{"c"}}, "c [off_air missing_source]: Source backup was taken by ann at a."},
	} {
		s := &server{relay: c.relay, process: func() Process { return Process{Lineup: own} }}
		got := ""
		for _, channel := range s.report(query{limit: 10}).Channels {
			got += fmt.Sprint(channel.Name, " ", channel.Risks, map[bool]string{true: " ended"}[channel.Ended], ": ", channel.Choice)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAStandingTakeHasAGauge(t *testing.T) {
	const want = `hitless_take_timestamp_seconds{channel="c",source="backup"} 12345`
	if _, body := get(t, fakeRelay{take: status.Take{Channel: "c", Source: "backup", Holder: "ann", Version: 12_345_000}}, "/metrics"); !strings.Contains(body, want) {
		t.Errorf("the metrics lack %s", want)
	}
}
