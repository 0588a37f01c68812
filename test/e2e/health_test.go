package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/daemon/report"
)

var pairs = flag.Int("pairs", 6, "channels in the test of sources' health")

var meshTraffic = regexp.MustCompile(`(?m)^hitless_(route|health)_updates_total.*$`)

func TestAnyRelayKnowsWhichUnwatchedChannelsHaveAWorkingStandby(t *testing.T) {
	const period = 2 * time.Second
	o := operate(t, "", "a,transit b,transit transit,edge")
	token := o.run("token", "--publish", "/")
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	encode := func(ctx context.Context, channel int, relay string) {
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: o.reach(token, relay), Channel: fmt.Sprint("tv/", channel), Source: relay})
		o.check(err)
		t.Cleanup(p.Abort)
		track, err := p.AddTrack(client.TrackConfig{Name: synthetic.Track, Period: period})
		o.check(err)
		// The publisher stays connected when this returns, as it does when an encoder hangs.
		running.Go(func() { _ = synthetic.Source{Name: relay, Group: period, Frames: 10, Bitrate: 50_000}.Run(ctx, track) })
	}
	untilHung, hang := context.WithCancel(t.Context())
	defer hang()
	for channel := range *pairs {
		encode(t.Context(), channel, "a")
		encode([]context.Context{untilHung, t.Context()}[channel%2], channel, "b")
	}
	edge := o.Relay("edge").Admin()
	await := func(stalled int) report.Report {
		var r report.Report
		meshtest.Eventually(t, func() (err error) {
			r, err = edge.Status(t.Context(), "", *pairs)
			if n := r.Totals; err == nil && (n.Sources["working"] != 2**pairs-stalled || n.Sources["stalled"] != stalled || n.AtRisk != stalled) {
				err = fmt.Errorf("want %d stalled, and the rest working: %+v", stalled, n)
			}
			return err
		})
		return r
	}
	traffic := func() string {
		metrics, err := edge.Get(t.Context(), "/metrics")
		o.check(err)
		return strings.Join(meshTraffic.FindAllString(string(metrics), -1), "\n")
	}
	await(0)
	meshtest.Eventually(t, func() error {
		before := traffic()
		if time.Sleep(2 * period); traffic() != before {
			return fmt.Errorf("the mesh doesn't come to rest:\n%s", before)
		}
		return nil
	})

	hang()
	hung := (*pairs + 1) / 2
	time.Sleep(time.Until(time.Now().Truncate(period).Add(period))) // they finish the group
	began := time.Now()
	r := await(hung)
	t.Logf("the edge knew of %d hung standbys in %d channels after %v", hung, *pairs, time.Since(began).Round(time.Millisecond))
	if c := r.Channels[0]; c.Name != "tv/0" || fmt.Sprint(c.Risks, c.Reasons) != "[no_standby] [b has stalled on video.]" {
		t.Errorf("the most urgent is %+v", c)
	}
}

func TestThePublicPortTellsOfReadinessAndNothingElse(t *testing.T) {
	o := operate(t, "", "a,b")
	web := http.Client{Transport: &http.Transport{TLSClientConfig: o.reach("").TLS, DisableKeepAlives: true}}
	expect := func(path, want string) error {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+o.Relay("a").Addr+path, nil)
		o.check(err)
		resp, err := web.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); !strings.HasPrefix(fmt.Sprint(resp.StatusCode, " ", string(body)), want) {
			return fmt.Errorf("%s gives %s %q, not %s", path, resp.Status, body, want)
		}
		return nil
	}
	o.check(expect("/readyz", "200 ready"))
	for _, path := range []string{"/status", "/metrics", "/routes", "/debug/pprof/"} {
		o.check(expect(path, "404"))
	}

	// A source that has nowhere else to go keeps the relay draining.
	o.publish("news", "main", 0, o.reach(o.run("token", "--publish", "news"), "a"))
	o.WaitRoutes("b", "news", 1)
	o.Relay("a").Signal(syscall.SIGTERM)
	meshtest.Eventually(t, func() error { return expect("/readyz", "503 not ready") })
}

func TestAChannelWhoseSourcesHaveHadNoInputIsOffTheAir(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "in-edge")
	idle, encoder, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	defer encoder.Close()
	for _, source := range []string{"main", "standby"} {
		publish := m.Command("publish", "--relay", m.Relay("in").URL(), "--source", source, "tv")
		publish.Stdin = idle
		m.Exec(source, publish)
	}
	meshtest.Eventually(t, func() error {
		r, err := m.Relay("edge").Admin().Status(t.Context(), "", 1)
		if err == nil && (r.Totals.Sources["stalled"] != 2 || r.Totals.Risks[report.OffAir] != 1) {
			err = fmt.Errorf("the totals are %+v", r.Totals)
		}
		return err
	})
}
