package admin

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/pattern"
)

func TestAChannelIsHeldToItsEntry(t *testing.T) {
	pair := lineup.Entry{
		Sources: []lineup.Source{{Name: "main", Relays: []string{"a"}}, {Name: "backup", Relays: []string{"a", "b"}}},
		Tracks:  []lineup.Track{{Name: "audio", Kind: lineup.Audio}, {Name: "german", Kind: lineup.Audio}, {Name: "scores", Kind: lineup.Events}},
	}
	lone := lineup.Entry{Sources: pair.Sources[:1], Tracks: pair.Tracks}
	audio, german := health.Track{Name: "audio"}, health.Track{Name: "german"}
	source := func(name string, entry lineup.Entry, tracks ...health.Track) status.Route {
		return status.Route{Channel: "c", Source: name, Hops: []string{"a"}, Record: health.Record{Tracks: tracks, Entry: entry}.Encode()}
	}
	well := []status.Route{source("main", pair, audio, german), source("backup", pair, audio, german)}
	kept := func(track string) []status.Track {
		return []status.Track{{Channel: "c", Track: track, Condition: "unavailable", Viewers: 1, Taps: 1}}
	}
	own := lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.MustParse("c"), Entry: pair}, lineup.Rule{Match: pattern.MustParse("*"), Entry: pair})
	for name, c := range map[string]struct {
		relay         fakeRelay
		risks, reason string
	}{
		"a sound pair":              {fakeRelay{routes: well}, "", ""},
		"a standby that never came": {fakeRelay{routes: well[:1]}, "no_standby missing_source", "Source backup is not connected at a or b."},
		"no source ever came":       {fakeRelay{ready: true}, "off_air missing_source", "No source is connected"},
		"its sources finished":      {fakeRelay{ready: true, finished: []string{"c"}}, "missing_source", "Source main is not connected at a."},
		"the relay is starting":     {fakeRelay{}, "missing_source", "Source main is not connected at a."},
		"meant to be alone": {fakeRelay{
			routes: []status.Route{source("main", lone, audio, german)},
			tracks: []status.Track{{Channel: "c", Track: "audio", Condition: "flowing", Viewers: 1, NoStandby: true}},
		}, "", ""},
		"dropped while connected":      {fakeRelay{routes: []status.Route{source("main", lone, audio, german), source("backup", lone, audio, german)}}, "mismatched", "no longer lists source backup at a"},
		"a listed track is not sent":   {fakeRelay{routes: []status.Route{source("main", pair, audio), source("backup", pair, audio)}}, "off_air silent_track", "No source is sending german."},
		"restarting, with no track":    {fakeRelay{routes: []status.Route{source("main", pair), source("backup", pair)}}, "off_air", "No source is sending."},
		"under another name":           {fakeRelay{routes: []status.Route{source("main", lone, audio, health.Track{Name: "audio1", Supplies: "german"})}}, "", ""},
		"its format has changed":       {fakeRelay{routes: []status.Route{source("main", lone, german, health.Track{Name: "audio", Misfit: "has 6 channels"})}}, "mismatched", "audio of main has 6 channels"},
		"HLS keeps a removed track":    {fakeRelay{routes: well, tracks: kept("french")}, "", ""},
		"HLS lacks one that is listed": {fakeRelay{routes: well, tracks: kept("audio")}, "off_air", ""},
	} {
		w := httptest.NewRecorder()
		Handler(c.relay, func() Process { return Process{Lineup: own} }, NewSwitches(slog.New(slog.DiscardHandler), NewHistory(slog.Default())), Controls{}).
			ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/status", nil))
		var r report.Report
		if err := json.Unmarshal(w.Body.Bytes(), &r); err != nil || len(r.Channels) != 1 {
			t.Fatalf("%s: %v: %s", name, err, w.Body)
		}
		got := r.Channels[0]
		if reasons := strings.Join(got.Reasons, " "); fmt.Sprint(got.Risks) != "["+c.risks+"]" || !strings.Contains(reasons, c.reason) || c.reason == "" && reasons != "" {
			t.Errorf("%s: %v %q", name, got.Risks, reasons)
		}
	}
}
