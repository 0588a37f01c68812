package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/manual"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
)

type fakeRelay struct {
	ready, draining bool
	routes          []status.Route
	tracks          []status.Track
	lost, finished  []string
	lostSources     int // all of the first lost channel
	take            status.Take
	failures        []status.Failure
	players         int // of each channel that has a track
	topology        route.Topology
	switches        []status.Switch
}

func (f fakeRelay) Ready() bool               { return f.ready }
func (f fakeRelay) Draining() bool            { return f.draining }
func (f fakeRelay) Tracks() []status.Track    { return f.tracks }
func (f fakeRelay) Switches() []status.Switch { return f.switches }
func (f fakeRelay) LostChannels() []string    { return f.lost }
func (f fakeRelay) LostSources() int          { return f.lostSources }
func (fakeRelay) Counters() status.Counters   { return status.Counters{} }
func (f fakeRelay) Topology() route.Topology  { return f.topology }
func (fakeRelay) RouteStats() route.Stats     { return route.Stats{} }
func (fakeRelay) Dissenters() []string        { return nil }
func (fakeRelay) Conflicts() []string         { return nil }
func (fakeRelay) Viewers() viewer.Stats       { return viewer.Stats{} }
func (fakeRelay) Expiring() []auth.Expiry     { return []auth.Expiry{{ID: "soon"}, {ID: "soon"}} }
func (fakeRelay) Sessions() session.Stats     { return session.Stats{} }
func (fakeRelay) Links() []link.Status        { return []link.Status{{Peer: "b", Up: true}, {Peer: "b"}} }
func (f fakeRelay) Audiences() map[string]status.Audience {
	all := map[string]status.Audience{}
	for _, t := range f.tracks {
		all[t.Channel] = status.Audience{MoQ: max(all[t.Channel].MoQ, t.Viewers), HLS: f.players}
	}
	return all
}

func (f fakeRelay) TakeOf(string) status.Take { return f.take }

func (f fakeRelay) Choices() status.Choices {
	return status.Choices{Takes: []status.Take{f.take}, Failures: f.failures}
}

func (f fakeRelay) LostSourcesOf(channels []string) int {
	if len(f.lost) > 0 && slices.Contains(channels, f.lost[0]) {
		return f.lostSources
	}
	return 0
}

func (f fakeRelay) Digest() status.Digest { return facts{routes: f.routes, tracks: f.tracks}.digest() }

func (f fakeRelay) Unsupplied(channels []string) []string {
	return slices.DeleteFunc(channels, func(name string) bool {
		return slices.ContainsFunc(f.Routes(name), func(r status.Route) bool { return !r.Slate }) || slices.Contains(f.finished, name)
	})
}

func (f fakeRelay) Routes(channel string) []status.Route {
	return slices.DeleteFunc(slices.Clone(f.routes), func(r status.Route) bool { return channel != "" && r.Channel != channel })
}

// get fetches a page, with headers given as name, value.
func get(t *testing.T, relay Relay, path string, headers ...string) (int, string) {
	process := Process{Name: "a", Sites: map[string]string{"a": "x", "b": "y"}, MeshExpiry: time.Now()}
	server := httptest.NewServer(Handler(relay, func() Process { return process }, NewSwitches(slog.Default(), NewHistory(slog.Default())), Controls{}))
	defer server.Close()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := server.Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(body)
}

func TestReadyOnlyBetweenCatchingUpAndDraining(t *testing.T) {
	for want, relay := range map[string]fakeRelay{"503 starting": {}, "200 ready": {ready: true}, "503 draining": {draining: true}} {
		if code, body := get(t, relay, "/readyz"); fmt.Sprint(code, " ", body) != want+"\n" {
			t.Errorf("got %d %s; want %s", code, body, want)
		}
		if code, _ := get(t, relay, "/healthz"); code != http.StatusOK {
			t.Errorf("/healthz is %d while %s", code, want)
		}
	}
}

func troubled() fakeRelay {
	f := fakeRelay{topology: route.Topology{Relays: []route.Relay{{Name: "a"}}}}
	for i, channel := range strings.Fields("fine fine idle idle lone shared shared stalled stalled") {
		f.routes = append(f.routes, status.Route{Channel: channel, Source: fmt.Sprint("s", i)})
	}
	f.tracks = []status.Track{
		{Channel: "fine", Condition: "flowing", Viewers: 9},
		{Channel: "over", Condition: "ended", Viewers: 1, NoStandby: true},
		{Channel: "dark", Condition: "unavailable", Viewers: 1, NoStandby: true},
		{Channel: "shared", Condition: "flowing", Viewers: 1, SharedPath: true},
		{Channel: "stalled", Track: "audio", Condition: "flowing", Viewers: 2},
		{Channel: "stalled", Track: "video", Condition: "flowing", Viewers: 2, NoStandby: true, Misaligned: true},
	}
	return f
}

func TestChannelsAtRiskComeFirst(t *testing.T) {
	_, body := get(t, troubled(), "/status?limit=5")
	var r report.Report
	if err := json.Unmarshal([]byte(body), &r); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, c := range r.Channels {
		got = append(got, fmt.Sprint(c.Name, c.Risks))
	}
	want := []string{"dark[off_air]", "stalled[no_standby misaligned]", "lone[no_standby]", "shared[shared_path]", "fine[]"}
	if diff := cmp.Diff(want, got); diff != "" || r.Matching != 7 || r.Totals.AtRisk != 4 || len(r.Problems) != 1 {
		t.Errorf("%s%+v", diff, r)
	}
}

func TestMetricsCountRisksAndNameTheirChannels(t *testing.T) {
	_, body := get(t, troubled(), "/metrics")
	for _, want := range []string{
		"channels_no_standby 2", "channels_shared_path 1", "channels_off_air 1", "channels_misaligned 1",
		`relays{state="unreachable"} 1`, `link_up{peer="b"} 1`, `switches_total{cause="silent"} 0`,
		`channel_risk{channel="dark",risk="off_air"} 1`, `channel_risk{channel="stalled",risk="misaligned"} 1`,
	} {
		if !strings.Contains(body, "\nhitless_"+want+"\n") {
			t.Errorf("no %s", want)
		}
	}
}

func TestAlertsAndManualAgreeWithMetrics(t *testing.T) {
	relay := troubled()
	relay.take = status.Take{Channel: "fine", Source: "s1", Holder: "ann", Version: 1}
	_, metrics := get(t, relay, "/metrics")
	read := func(path string) string {
		data, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	manual.Check(t, "../../../docs/metrics.md", "metrics", manual.Metrics(metrics))
	alerts, runbook := read("packaging/alerts.yaml"), read("docs/runbook.md")
	for _, c := range []struct{ pattern, in, also, problem string }{
		{`(hitless_\w+)`, alerts, metrics + " hitless_record_failing", "an alert uses %s, which is no metric"},
		{`alert: (\w+)`, alerts, runbook, "the runbook lacks the alert %s"},
	} {
		for _, m := range regexp.MustCompile(c.pattern).FindAllStringSubmatch(c.in, -1) {
			if !regexp.MustCompile(`\b` + m[1] + `\b`).MatchString(c.also) {
				t.Errorf(c.problem, m[1])
			}
		}
	}
}

func TestAWebPageCannotReadLoopbackUnderItsOwnName(t *testing.T) {
	for host, want := range map[string]int{"localhost:1": 200, "[::1]:1": 200, "127.0.0.1": 200, "evil.example:1": 403} {
		if code, _ := get(t, fakeRelay{}, "/status", "Host", host, "User-Agent", "Mozilla/5.0"); code != want {
			t.Errorf("Host %s: %d", host, code)
		}
	}
}

func TestAWebPageGainsNothingByAnotherUserAgentAndStartsNoProfile(t *testing.T) {
	for request, want := range map[string]int{
		"/status Host evil.example User-Agent curl Accept-Encoding gzip,deflate": 403,
		"/status Host evil.example User-Agent curl Accept-Encoding identity":     403,
		"/metrics Host proxy.example User-Agent Prometheus":                      200,
		"/debug/pprof/trace Sec-Fetch-Site cross-site":                           403,
		"/debug/pprof/ Sec-Fetch-Site same-site Sec-Fetch-Mode navigate":         403,
		"/debug/pprof/ Sec-Fetch-Site same-origin Sec-Fetch-Mode navigate":       200,
		"/status Sec-Fetch-Site cross-site Sec-Fetch-Mode no-cors":               403,
		"/ Sec-Fetch-Site cross-site Sec-Fetch-Mode navigate":                    200,
	} {
		words := strings.Fields(request)
		if code, _ := get(t, fakeRelay{}, words[0], words[1:]...); code != want {
			t.Errorf("%s: %d", request, code)
		}
	}
}

// A machine's full name often resolves to loopback on that machine, and a tunnel ends there.
func TestCommandsReachLoopbackUnderAnyName(t *testing.T) {
	for _, headers := range [][]string{{"Host", "lon.example.com:4480"}, {"Host", "lon.example.com", "User-Agent", "curl/8", "Accept-Encoding", " "}} {
		for _, path := range []string{"/status", "/routes", "/debug/pprof/"} {
			if code, _ := get(t, fakeRelay{}, path, headers...); code != http.StatusOK {
				t.Errorf("%s %q: %d", path, headers, code)
			}
		}
	}
}

func TestAStormOfSwitchesIsSummarised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		s := NewSwitches(slog.New(slog.NewTextHandler(&out, nil)), NewHistory(slog.Default()))
		for i := range lineBurst + 1000 {
			s.Record(status.Switch{Channel: fmt.Sprint("c", i/2), Cause: "silent", Viewers: 3, Hit: time.Duration(i%500) * time.Millisecond})
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		s.Record(status.Switch{Channel: "later\nlevel=ERROR", Cause: "failback"})

		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		const summary = `switches=1000 channels=500 viewers=1500 cause.silent=1000 worst_hit_ms=499 worst_channel=c249`
		if len(lines) != lineBurst+2 || !strings.HasSuffix(lines[lineBurst], summary) || !strings.Contains(lines[lineBurst+1], "cause=failback") {
			t.Fatal(out.String())
		}
	})
}

func TestTheAdminPortTakesNoChange(t *testing.T) {
	handler := Handler(fakeRelay{}, func() Process { return Process{} }, NewSwitches(slog.Default(), NewHistory(slog.Default())), Controls{})
	for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		for _, path := range []string{"/", "/readyz", "/routes", "/status", "/metrics", "/debug/pprof/profile"} {
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), method, "http://localhost"+path, nil))
			if w.Code != http.StatusMethodNotAllowed {
				t.Errorf("%s %s: %d", method, path, w.Code)
			}
		}
	}
}

func TestViewersAreCountedByChannelAndProtocolInFewSeries(t *testing.T) {
	relay := fakeRelay{players: 8}
	for i := range maxSeries {
		relay.tracks = append(relay.tracks, status.Track{Channel: fmt.Sprint("tv/", i), Condition: "flowing", Viewers: 1 + i/(maxSeries-1)})
	}
	_, body := get(t, relay, "/metrics")
	for _, want := range []string{`{channel="tv/3999",protocol="moq"} 2`, `{channel="tv/3999",protocol="hls"} 8`, `{channel="",protocol="hls"} 16000`} {
		if !strings.Contains(body, "hitless_channel_viewers"+want+"\n") {
			t.Errorf("no %s", want)
		}
	}
	if series := strings.Count(body, "hitless_channel_viewers{"); series > maxSeries+2 {
		t.Errorf("%d series", series)
	}
}

// unlinked is a relay that no peer lets in.
type unlinked struct{ fakeRelay }

func (unlinked) Links() []link.Status { return []link.Status{{Peer: "b"}} }

func TestAPoolsRelayWithNoLinkCallsNoChannelOffTheAir(t *testing.T) {
	dark := fakeRelay{ready: true, lost: []string{"news"}}
	for _, c := range []struct {
		relay        Relay
		pooled, says bool
	}{{unlinked{dark}, true, false}, {unlinked{dark}, false, true}, {dark, true, true}} {
		answer, process := httptest.NewRecorder(), func() Process { return Process{Name: "a", Pooled: c.pooled} }
		Handler(c.relay, process, NewSwitches(slog.Default(), NewHistory(slog.Default())), Controls{}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil))
		if says := strings.Contains(answer.Body.String(), `hitless_channel_risk{channel="news",risk="off_air"}`); says != c.says {
			t.Errorf("%T, pooled %v: off the air is %v", c.relay, c.pooled, says)
		}
	}
}
