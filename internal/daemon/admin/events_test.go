package admin

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

func sourceOf(channel, name, ingress string, stalled bool) status.Route {
	record := health.Record{Tracks: []health.Track{{Name: "video", Video: true, Stalled: stalled}}}
	return status.Route{Channel: channel, Source: name, Hops: []string{"edge", ingress}, Record: record.Encode()}
}

func TestAnOutageIsToldFromItsCauseToItsEnd(t *testing.T) {
	var log strings.Builder
	start, history := time.Now(), NewHistory(slog.New(slog.NewTextHandler(&log, nil)))
	o := observer{server: server{process: func() Process { return Process{} }}, history: history}
	look := func(second int, condition string, lostRelays []string, routes ...status.Route) {
		o.relay = fakeRelay{
			routes: append(routes, sourceOf("sport", "main", "lon", second == 20)), topology: route.Topology{Lost: lostRelays},
			tracks: []status.Track{{Channel: "news", Track: "video", Condition: condition, Viewers: 3}},
		}
		o.look(start.Add(time.Duration(second) * time.Second))
	}
	main, backup := sourceOf("news", "main", "lon", false), sourceOf("news", "backup", "fra", false)
	look(0, "flowing", nil, main, backup)
	look(10, "flowing", []string{"fra"}, main)
	look(20, "flowing", []string{"fra"}, sourceOf("news", "main", "lon", true))
	look(23, "unavailable", []string{"fra"}, sourceOf("news", "main", "lon", true))
	look(34, "flowing", []string{"fra"}, main)
	NewSwitches(slog.New(slog.DiscardHandler), history).Record(status.Switch{
		At: start.Add(40 * time.Second), Channel: "news", Track: "video", From: main, To: backup, Cause: "silent", Group: 7, Hit: 80 * time.Millisecond,
	})
	look(50, "ended", []string{"fra"})

	var got []string
	for _, e := range history.since(start.Add(time.Second), "news") {
		got = append(got, fmt.Sprint(e.At.Sub(start), " ", e.Text))
	}
	if diff := cmp.Diff([]string{
		"10s Relay fra is unreachable.",
		"10s Source backup at fra has gone.",
		"20s Source main at lon has stalled on video.",
		"20s The channel is off the air. No source is sending.",
		"23s Viewers here get nothing of video: unavailable.",
		"34s Source main at lon is sending again, after 14s.",
		"34s The channel is back on the air, after 14s.",
		"34s Viewers here get video again, after 11s.",
		"40s Here video changed from source main to backup, as nothing came. Group 7 was 80ms late.",
		"50s Source main at lon has gone.",
	}, got); diff != "" {
		t.Error(diff)
	}
	if !strings.Contains(log.String(), "channel=news event=source_stalled") || !strings.Contains(log.String(), "channel=news event=on_air") {
		t.Errorf("the log is:\n%s", &log)
	}
}

func TestHistoryIsBoundedAndOneChannelPushesOutOnlyItself(t *testing.T) {
	h, now := NewHistory(slog.New(slog.DiscardHandler)), time.Now()
	h.add(report.Event{At: now, Channel: "quiet"})
	for range 2 * eventsInAll {
		h.add(report.Event{At: now, Channel: "flapping"})
	}
	if quiet, all := len(h.since(now, "quiet")), len(h.since(now, "")); quiet != 1 || all != eventsOfOne+1 {
		t.Errorf("%d events of the quiet channel, and %d in all", quiet, all)
	}
	for i := range 2 * eventsInAll {
		h.add(report.Event{At: now.Add(time.Duration(i)), Channel: fmt.Sprint(i)})
	}
	if all := h.since(now, ""); len(all) > eventsInAll || len(h.byChannel) > eventsInAll || all[len(all)-1].Channel != fmt.Sprint(2*eventsInAll-1) {
		t.Errorf("%d events of %d channels", len(all), len(h.byChannel))
	}
}

func TestSeriesOfChannelsAreBoundedAndHideNoRisk(t *testing.T) {
	var relay fakeRelay
	for i := range maxSeries + 10 {
		relay.routes = append(relay.routes, sourceOf(fmt.Sprint(i), "main", "lon", i == 7))
	}
	_, body := get(t, relay, "/metrics")
	for _, want := range []string{`channel_risk{channel="7",risk="off_air"} 1`, `source_up{channel="7",source="main"} 0`, `source_up{channel="0",source="main"} 1`, `channel_risk{channel="",risk="no_standby"} 1`} {
		if !strings.Contains(body, "\nhitless_"+want+"\n") {
			t.Errorf("no %s", want)
		}
	}
	if risks, sources := strings.Count(body, "\nhitless_channel_risk{"), strings.Count(body, "\nhitless_source_up{"); risks > maxSeries+len(report.Risks) || sources > maxSeries {
		t.Errorf("%d and %d series", risks, sources)
	}
}

// A relay does this twice a second.
func BenchmarkLookingAtEightHundredChannels(b *testing.B) {
	var relay fakeRelay
	for i := range 1600 {
		relay.routes = append(relay.routes, sourceOf(fmt.Sprint(i/2), fmt.Sprint(i%2), "lon", false))
	}
	o := observer{server: server{relay: relay, process: func() Process { return Process{} }}, history: NewHistory(slog.New(slog.DiscardHandler))}
	for b.Loop() {
		o.look(time.Now())
	}
}

type listedRelay struct {
	fakeRelay
	listings int
}

func (r *listedRelay) Routes(channel string) []status.Route {
	r.listings++
	return r.fakeRelay.Routes(channel)
}

func TestChannelsAreListedOnlyAfterAChange(t *testing.T) {
	relay := &listedRelay{fakeRelay: fakeRelay{routes: []status.Route{sourceOf("news", "main", "lon", false)}}}
	o := observer{server: server{relay: relay, process: func() Process { return Process{} }}, history: NewHistory(slog.New(slog.DiscardHandler))}
	for i, change := range []func(){
		func() {},
		func() { relay.routes[0] = sourceOf("news", "main", "lon", true) },
		func() { relay.routes[0] = sourceOf("news", "main", "fra", true) },
		func() { relay.tracks = []status.Track{{Channel: "news", Track: "video", Condition: "cut_off"}} },
		func() { relay.tracks[0].Condition = "flowing" },
		func() { relay.lost = []string{"films", "sport"} },
	} {
		change()
		for range 3 {
			o.look(time.Now())
		}
		if relay.listings != i+1 {
			t.Fatalf("%d listings after %d changes", relay.listings, i)
		}
	}
}
