package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/synthetic"
)

// operated is a mesh set up as an operator would: from an empty directory, with
// one file, certificates and tokens.
type operated struct {
	*meshtest.Mesh
	t    *testing.T
	dir  auth.Mesh
	file string
}

// operate starts the relays that links name. A link is "a,b" or "a,b:COST".
func operate(t *testing.T, defaults, links string) *operated {
	t.Parallel()
	return operateAlone(t, defaults, links)
}

// operateAlone is operate for a test that must not share its cores.
func operateAlone(t *testing.T, defaults, links string) *operated {
	o := &operated{Mesh: meshtest.New(t, ""), t: t, dir: auth.Mesh(t.TempDir())}
	o.file = o.dir.Path("mesh.yaml")
	o.run("init", "first=localhost")
	o.describe(defaults, links)
	o.run("certs")
	o.StartAll()
	return o
}

// describe writes the mesh file.
func (o *operated) describe(defaults, links string) {
	var names []string
	linkLines := "links:\n"
	for _, link := range strings.Fields(links) {
		ends, cost, _ := strings.Cut(link+":1", ":")
		cost, _, _ = strings.Cut(cost, ":")
		linkLines += fmt.Sprintf("  - {between: [%s], cost: %s}\n", ends, cost)
		names = append(names, strings.Split(ends, ",")...)
	}
	slices.Sort(names)
	text := "defaults: {" + defaults + "}\nrelays:\n"
	for _, name := range slices.Compact(names) {
		r, err := o.Add(name)
		o.check(err)
		r.Args = []string{"relay", "--config", o.file, "--name", name, "--log-level", "debug"}
		text += fmt.Sprintf("  %s: {address: %q, listen: %[2]q, admin: %q}\n", name, r.Addr, r.AdminAddr)
	}
	o.check(os.WriteFile(o.file, []byte(text+linkLines), 0o600))
}

func (o *operated) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// run runs a command in the mesh's directory, and returns its output.
func (o *operated) run(args ...string) string {
	o.t.Helper()
	var stderr strings.Builder
	cmd := o.Command(args...)
	cmd.Dir, cmd.Stderr = filepath.Dir(o.file), &stderr
	out, err := cmd.Output()
	if err != nil {
		o.t.Fatalf("hitless %v: %v\n%s%s", args, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

// reach says how to reach some relays, in order, with a token.
func (o *operated) reach(token string, relays ...string) client.Mesh {
	roots, err := auth.LoadRoots(o.dir.Path(auth.CAFile))
	o.check(err)
	m := client.Mesh{Token: token, TLS: &tls.Config{RootCAs: roots}, InOrder: true}
	for _, name := range relays {
		m.Relays = append(m.Relays, "tls://"+o.Relay(name).Addr)
	}
	return m
}

// publish runs a synthetic source of half-second groups until the test ends.
func (o *operated) publish(channel, name string, cost uint32, mesh client.Mesh) *client.Publisher {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: channel, Source: name, Cost: cost})
	o.check(err)
	track, err := p.AddTrack(client.TrackConfig{Name: synthetic.Track})
	o.check(err)
	var running sync.WaitGroup
	running.Go(func() {
		// It ends with the test or the publisher, whose error the test can read.
		_ = synthetic.Source{Name: name, Group: 500 * time.Millisecond, Frames: 15, Bitrate: 500_000}.Run(o.t.Context(), track)
	})
	o.t.Cleanup(func() { running.Wait(); p.Abort() })
	return p
}

// follower is a viewer that tolerates no gap, repeat, damage or signal.
type follower struct {
	t *testing.T

	mu     sync.Mutex
	groups int
	last   *client.Group
	worst  time.Duration // the greatest lateness
	err    error
	faulty bool // one group may be skipped, once
}

func (o *operated) follow(channel string, mesh client.Mesh) *follower {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	o.check(err)
	sub, err := w.Subscribe(channel, synthetic.Track, client.SubscribeOptions{})
	o.check(err)
	f := &follower{t: o.t}
	var running sync.WaitGroup
	running.Go(func() {
		for f.take(sub.Next(o.t.Context())) {
		}
	})
	o.t.Cleanup(func() { running.Wait(); w.Close() })
	return f
}

func (f *follower) take(event client.Event, err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	g, ok := event.(*client.Group)
	if !ok {
		f.err = errors.Join(err, fmt.Errorf("got %+v after %d groups", event, f.groups))
		return false
	}
	var payloads [][]byte
	for _, frame := range g.Frames {
		payloads = append(payloads, frame.Payload)
	}
	if _, f.err = synthetic.CheckGroup(g.Seq, payloads); f.err != nil {
		return false
	}
	if f.faulty && g.Seq == f.last.Seq+2 {
		f.faulty = false
	} else if f.last != nil && g.Seq != f.last.Seq+1 {
		f.err = fmt.Errorf("group %d from %s at %s came after %d from %s at %s", g.Seq, g.Source, g.Relay, f.last.Seq, f.last.Source, f.last.Relay)
		return false
	}
	// The groups of a join come from the cache.
	if f.groups++; f.groups > 3 {
		f.worst = max(f.worst, time.Since(time.UnixMicro(g.Frames[len(g.Frames)-1].Timestamp)))
	}
	f.last = g
	return true
}

// through does a fault to a viewer who is playing. It may cost one group.
func (f *follower) through(fault func()) {
	f.t.Helper()
	allow := func(skip bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.faulty = skip
	}
	allow(true)
	fault()
	f.playsOn(3)
	allow(false)
}

// playsOn waits for n more groups, and returns the last.
func (f *follower) playsOn(n int) *client.Group {
	f.t.Helper()
	ctx, target := meshtest.Context(f.t), -1
	for {
		f.mu.Lock()
		groups, last, err := f.groups, f.last, errors.Join(f.err, context.Cause(ctx))
		f.mu.Unlock()
		if err != nil {
			f.t.Fatal(err)
		}
		if target < 0 {
			target = groups + n
		}
		if groups >= target {
			return last
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func worstLateness(viewers ...*follower) (worst time.Duration) {
	for _, f := range viewers {
		f.mu.Lock()
		worst = max(worst, f.worst)
		f.mu.Unlock()
	}
	return worst
}

// awaitError waits until the viewer has stopped, and returns why.
func (f *follower) awaitError() (groups int, err error) {
	f.t.Helper()
	meshtest.Eventually(f.t, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if groups, err = f.groups, f.err; err == nil {
			return errors.New("the viewer is still playing")
		}
		return nil
	})
	return groups, err
}

// awaitText waits until a relay's admin page holds some text.
func (o *operated) awaitText(relay, page, text string) {
	o.t.Helper()
	meshtest.Eventually(o.t, func() error {
		body, err := o.Relay(relay).Admin().Get(o.t.Context(), page)
		if err == nil && !strings.Contains(string(body), text) {
			err = fmt.Errorf("%s at %s lacks %s:\n%.3000s", page, relay, text, body)
		}
		return err
	})
}

// awaitLog waits until a relay has logged some text.
func (o *operated) awaitLog(relay, text string) {
	o.t.Helper()
	meshtest.Eventually(o.t, func() error {
		if !strings.Contains(o.Relay(relay).Log(), text) {
			return fmt.Errorf("%s has not logged %q", relay, text)
		}
		return nil
	})
}
