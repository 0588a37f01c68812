package demo

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/clients/synthetic"
)

const (
	viewersAnEdge = 5
	viewerCount   = 2 * viewersAnEdge
	recallWithin  = 5 // groups
	// maxUsual caps the lateness that counts as usual, and so is no part of a hit.
	maxUsual = 150 * time.Millisecond
)

// checker returns the source of a group, if the group is whole.
type checker func(*client.Group) (source string, err error)

func checkSynthetic(g *client.Group) (string, error) { return synthetic.CheckGroup(g.Seq, payloads(g)) }

func checkVideo(g *client.Group) (string, error) {
	if len(g.Frames) != videoFrames {
		return "", fmt.Errorf("group %d of the video has %d pictures of %d", g.Seq, len(g.Frames), videoFrames)
	}
	return g.Source, nil
}

func payloads(g *client.Group) [][]byte {
	out := make([][]byte, len(g.Frames))
	for i, f := range g.Frames {
		out[i] = f.Payload
	}
	return out
}

// audience is the viewers of one channel. It judges by what they get, and prints a line for
// each group once all of them have it or have passed it.
type audience struct {
	channel string
	check   checker
	out     io.Writer
	edges   map[string]string // names by URL
	stop    context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	last      [viewerCount]uint64 // each viewer's latest group; 0 before the first
	pending   map[uint64]*line
	printed   int
	from      string // the sources of the latest line
	atEdge1   int    // the viewers there, in the latest line
	recalling bool   // see recall
	usual     time.Duration
	settled   bool
	tally     tally
	err       error
}

type tally struct {
	skipped int
	hit     time.Duration
}

func (t tally) plus(other tally) tally {
	return tally{t.skipped + other.skipped, max(t.hit, other.hit)}
}

// line is what the viewers got of one group.
type line struct {
	viewers int
	sources map[string]bool
	edges   map[string]int
	late    time.Duration // the worst
}

// gather starts viewers on both edges. Each falls back on the other edge.
func gather(channel string, check checker, out io.Writer, a, b *localmesh.Relay) *audience {
	ctx, stop := context.WithCancel(context.Background())
	aud := &audience{channel: channel, check: check, out: out, edges: map[string]string{a.URL(): a.Name, b.URL(): b.Name}, stop: stop, pending: map[uint64]*line{}}
	for i := range viewerCount {
		a, b = b, a
		relays := []string{a.URL(), b.URL()}
		aud.running.Go(func() {
			var err error
			for err == nil {
				err = aud.watch(ctx, i, relays)
			}
			aud.fail(err)
		})
	}
	return aud
}

func (a *audience) leave() {
	a.stop()
	a.running.Wait()
}

// recall brings edge1's viewers back to it. Those who have left it would stay away, and its crash would then show nothing.
func (a *audience) recall(ctx context.Context) error {
	for range recallWithin {
		if !a.setRecalling(true) {
			return nil
		}
		if err := a.await(ctx, 1); err != nil {
			return err
		}
	}
	a.setRecalling(false)
	return nil
}

func (a *audience) setRecalling(wanted bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.recalling = wanted && a.atEdge1 < viewersAnEdge
	return a.recalling
}

func (a *audience) fail(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err == nil {
		a.err = err
	}
}

// watch plays one viewer. It returns nil if the viewer is to start again at its first relay.
func (a *audience) watch(ctx context.Context, viewer int, relays []string) error {
	state := func() (last uint64, recalled bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.last[viewer], a.recalling
	}
	had, _ := state()
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: relays, InOrder: true}})
	if err != nil {
		return err
	}
	defer w.Close()
	sub, err := w.Subscribe(a.channel, synthetic.Track, client.SubscribeOptions{})
	if err != nil {
		return err
	}
	for {
		event, err := sub.Next(ctx)
		if err != nil {
			return err
		}
		g, ok := event.(*client.Group)
		if !ok || g.Seq <= had { // one who starts again begins with the cache
			continue
		}
		had = 0
		if err := a.receive(viewer, g, g.Arrived); err != nil {
			return fmt.Errorf("viewer %d of %s: %w", viewer, a.channel, err)
		}
		if _, recalled := state(); recalled && g.Relay != relays[0] {
			return nil
		}
	}
}

func (a *audience) receive(viewer int, g *client.Group, at time.Time) error {
	source, err := a.check(g)
	if err != nil {
		return err
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	last := a.last[viewer]
	if g.Seq <= last {
		return fmt.Errorf("group %d came after %d", g.Seq, last)
	}
	if a.last[viewer] = g.Seq; last == 0 {
		return nil // a joiner's first group comes from the cache, so it says nothing about lateness
	}
	a.tally.skipped += int(g.Seq - last - 1)
	l := a.pending[g.Seq]
	if l == nil {
		l = &line{sources: map[string]bool{}, edges: map[string]int{}}
		a.pending[g.Seq] = l
	}
	l.viewers++
	l.sources[source] = true
	l.edges[a.edges[g.Relay]]++
	made := float64(g.Frames[len(g.Frames)-1].Timestamp) / float64(g.Timescale) // both channels are on Unix time
	l.late = max(l.late, at.Sub(time.UnixMicro(int64(made*1e6))))
	for _, seq := range slices.Sorted(maps.Keys(a.pending)) {
		if seq <= slices.Min(a.last[:]) {
			a.print(seq, a.pending[seq])
			delete(a.pending, seq)
		}
	}
	return nil
}

func (a *audience) print(seq uint64, l *line) {
	if !a.settled {
		if l.viewers < viewerCount {
			return // some were still joining
		}
		if a.printed == 0 && l.sources[standby] {
			return // a joiner takes the first whole group from either source, and the failback has yet to come
		}
		if a.printed == 0 || l.late < a.usual {
			a.usual = min(l.late, maxUsual)
		}
	}
	hit := max(0, l.late-a.usual)
	a.tally.hit = max(a.tally.hit, hit)
	a.printed++
	a.atEdge1 = l.edges["edge1"]
	a.from = strings.Join(slices.Sorted(maps.Keys(l.sources)), "+")
	fmt.Fprintf(a.out, "  group %d  from %-6s  %2d of %d viewers (edge1 %d, edge2 %2d)  hit %6s\n",
		seq, a.from, l.viewers, viewerCount, l.edges["edge1"], l.edges["edge2"], millis(hit))
}

// settle watches a few groups, to learn the usual lateness.
func (a *audience) settle(ctx context.Context) error {
	err := a.await(ctx, groupsAFault)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settled, a.tally.hit = true, 0
	return err
}

// await returns when n more groups have been printed.
func (a *audience) await(ctx context.Context, n int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	progress := func() (int, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.printed, a.err
	}
	start, _ := progress()
	for {
		if printed, err := progress(); err != nil || printed >= start+n {
			return err
		}
		if sleep(ctx, 20*time.Millisecond) != nil {
			return fmt.Errorf("the viewers of %s have stopped getting groups", a.channel)
		}
	}
}

// sources names the sources of the viewers' latest group, with + between them.
func (a *audience) sources() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.from
}

// takeTally returns the tally since the last call.
func (a *audience) takeTally() tally {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := a.tally
	a.tally = tally{}
	return t
}
