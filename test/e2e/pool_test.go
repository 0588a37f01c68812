package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// operatePool starts the gateways a and b, whose file has the pool edge-*.
func operatePool(t *testing.T) *operated {
	o := operate(t, "revoked-relays: []", "a,b")
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.NewReplacer("relays:\n", "relays:\n  edge-*: {site: London, capacity: 8Mbit}\n", "[a,b]", "[edge-*, a, b]").Replace(string(file)))
	for _, gateway := range []string{"a", "b"} {
		o.awaitLog(gateway, "reloaded")
	}
	return o
}

// join starts edges of the pool, with no edit anywhere.
func (o *operated) join(from, to int) {
	for i := from; i <= to; i++ {
		name := fmt.Sprint("edge-", i)
		o.run("certs", name)
		r, err := o.Add(name)
		o.check(err)
		r.Args = []string{"relay", "--config", o.file, "--name", name, "--listen", r.Addr, "--admin", r.AdminAddr, "--public-address", r.Addr}
		o.Restart(name)
	}
}

func TestAPoolGrowsUnderARisingCrowdAndShrinksAgain(t *testing.T) {
	o := operatePool(t)
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(token, "a"))
	o.join(1, 3)
	o.WaitRoutes("edge-3", "news", 1)
	// Viewers list the edges that there are, as a name would.
	arrive := func(t *testing.T, n, firstEdge, edges int) (crowd []*follower) {
		var names []string
		for i := range edges {
			names = append(names, fmt.Sprint("edge-", 1+(firstEdge-1+i)%edges))
		}
		o := *o
		for o.t = t; len(crowd) < n; {
			crowd = append(crowd, o.follow("news", o.reach(token, names...)))
		}
		return crowd
	}
	playOn := func(t *testing.T, crowd []*follower) {
		crowd[0].playsOn(6)
		for _, f := range crowd {
			meshtest.Eventually(t, f.hasPlayed)
			f.playsOn(0)
		}
		// Groups of 0.5 s are handed over 0.9 s after their end, and a player has a margin of 1 s.
		if worst := worstLateness(crowd...); worst > 1900*time.Millisecond {
			t.Errorf("a viewer froze: a group came %v after its end", worst)
		}
	}
	regulars := arrive(t, 6, 1, 3)
	playOn(t, regulars)

	parent := t
	t.Run("the match", func(t *testing.T) {
		var fans []*follower
		for edge := 4; edge <= 12; edge += 3 {
			o.join(edge, edge+2)
			regulars = append(regulars, arrive(parent, 1, edge, edge+2)...)
			fans = append(fans, arrive(t, 8, edge, edge+2)...)
			fans[len(fans)-1].playsOn(4)
		}
		playOn(t, fans)
		o.awaitText("a", "/metrics", `hitless_relays{state="up"} 14`)
	})

	for edge := 12; edge > 3; edge-- {
		o.Relay(fmt.Sprint("edge-", edge)).Signal(syscall.SIGTERM)
	}
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 5`)
	o.awaitText("a", "/metrics", `hitless_relays{state="draining"} 0`)
	playOn(t, regulars)
	metrics, err := o.Relay("a").Admin().Get(t.Context(), "/metrics")
	o.check(err)
	for line := range strings.Lines(string(metrics)) {
		missing := strings.Contains(line, `state="unreachable"`) || strings.HasPrefix(line, "hitless_differing_mesh_files")
		if zero := strings.HasSuffix(line, " 0\n"); missing && !zero || strings.HasPrefix(line, "hitless_link_up") && zero {
			t.Errorf("edges that have left raise an alarm: %s", line)
		}
	}
}

func (f *follower) hasPlayed() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.groups == 0 {
		return errors.Join(f.err, errors.New("a viewer has had no group"))
	}
	return nil
}

func TestAPoolsEdgeOnlyServesViewersAndCanBeRevoked(t *testing.T) {
	o := operatePool(t)
	source, viewer := o.run("token", "--publish", "news"), o.run("token", "--watch", "news")
	main := o.publish("news", "main", 0, o.reach(source, "a"))
	o.join(1, 3)
	o.WaitRoutes("edge-1", "news", 1)
	watcher := o.follow("news", o.reach(viewer, "edge-1"))
	watcher.playsOn(2)

	intruder := o.publish("news", "backup", 0, o.reach(source, "edge-1"))
	meshtest.Eventually(t, func() error {
		if err := intruder.Err(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "pool") {
			return fmt.Errorf("a source at a pool's edge has the error %w", err)
		}
		return nil
	})
	take := o.Command("take", "--admin", o.Relay("edge-1").AdminAddr, "--token", o.run("token", "--operate", "news"), "news", "main")
	if out, err := take.CombinedOutput(); err == nil || !strings.Contains(string(out), "pool") {
		t.Errorf("a take at a pool's edge gave %v: %s", err, out)
	}

	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.Replace(string(file), "revoked-relays: []", "revoked-relays: [edge-2]", 1))
	o.awaitText("edge-2", "/status", "bad certificate")
	o.Relay("edge-3").Kill()
	o.awaitText("edge-1", "/metrics", `hitless_relays{state="up"} 3`)

	watcher.playsOn(2)
	o.check(main.Close(t.Context()))
	if _, err := watcher.awaitError(); !strings.Contains(err.Error(), "ended") {
		t.Errorf("with one edge revoked and one dead, the channel finished and its viewer %v", err)
	}
}
