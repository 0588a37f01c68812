// Package hubtest runs a viewer.Hub in virtual time, for the tests of the packages that serve viewers.
package hubtest

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// The usual track.
const (
	Period    = 2 * time.Second
	Frames    = 10
	FrameSize = 75_000
	Bitrate   = 8 * Frames * FrameSize / 2
)

// Rig is a Hub in virtual time, between a fake core and fake sessions.
type Rig struct {
	*testing.T
	Hub       *viewer.Hub
	Directory *viewer.Directory
	Start     time.Time
	clients   []*Client
	Uplink    uplink
	Lulls     *atomic.Int64
	Runnable  atomic.Int64 // stands in for the runtime's run queue, which follows no virtual clock
	// TurnTime, a Duration, is how long the cores take for a turn that writes frames.
	TurnTime atomic.Int64
	// Movers makes every client one, so that they can fill a port beyond the limit for newcomers.
	// From, if set, is the address of the clients who connect from now on.
	From   netip.Addr
	Movers bool

	Mu           sync.Mutex
	Sinks        map[string]contract.Sink
	Watches      int
	ShortBudgets []time.Duration
	Budgets      [2]time.Duration // the least and the largest that the core was last told of
}

// Run calls f with a Rig, and then checks that its Hub has let go of everything.
func Run(t *testing.T, opts viewer.Options, f func(*Rig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &Rig{T: t, Directory: viewer.NewDirectory(), Start: time.Now(), Sinks: map[string]contract.Sink{}}
		opts.Runnable = func() int { return int(r.Runnable.Load()) }
		opts.Yield = func() {
			runtime.Gosched()
			time.Sleep(time.Duration(r.TurnTime.Load()))
		}
		r.Hub = viewer.NewHub(r, r.Directory, opts)
		f(r)
		for _, c := range r.clients {
			c.Close(0, "")
		}
		Sleep(time.Minute)
		if s := r.Hub.Stats(); s.Viewers != 0 || s.Subscriptions != 0 || s.Tracks != 0 || s.Headroom < 0.999999 {
			t.Errorf("left behind: %+v", s)
		}
		r.Hub.Close()
	})
}

// EgressFor returns the Egress that carries so much payload.
func EgressFor(rate float64) uint64 { return uint64(rate / 0.95) }

// Sleep lets d pass, and everything come to rest.
func Sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

type demand struct {
	*Rig
	track string
}

// Watch implements contract.Edge.
func (r *Rig) Watch(_, track string, _ time.Duration, sink contract.Sink) (contract.Demand, error) {
	r.Mu.Lock()
	defer r.Mu.Unlock()
	if _, live := sink.(contract.Attributor); !live {
		return nil, errors.New("no past is kept upstream")
	}
	if r.Sinks[track] != nil {
		r.Errorf("two sinks for %s", track)
	}
	r.Sinks[track] = sink
	r.Watches++
	return demand{r, track}, nil
}

// IsState implements contract.Edge.
func (*Rig) IsState(track string) bool { return track == "catalog.json" }

func (d demand) Set(_ int, least, budget time.Duration) {
	d.Mu.Lock()
	defer d.Mu.Unlock()
	d.Budgets = [2]time.Duration{least, budget}
}

func (d demand) SetShortBudgets(budgets []time.Duration) {
	d.Mu.Lock()
	defer d.Mu.Unlock()
	d.ShortBudgets = budgets
}

func (d demand) Close() {
	d.Mu.Lock()
	defer d.Mu.Unlock()
	delete(d.Sinks, d.track)
}

// Sink returns a track's sink, and keeps the track watched.
func (r *Rig) Sink(track string) contract.Sink { return r.SinkWith(track, 0) }

// SinkWith is sink for a track whose ingress knows the period.
func (r *Rig) SinkWith(track string, period time.Duration) contract.Sink {
	tap, err := r.Hub.Tracks.Tap("news", track, 0)
	if err != nil {
		r.Fatal(err)
	}
	keeper := r.Connect(0, false)
	context.AfterFunc(keeper.Ctx, tap.Close)
	r.Mu.Lock()
	defer r.Mu.Unlock()
	r.Sinks[track].Info(media.Info{Timescale: 1000, Timing: media.Timing{Period: period, Steady: period > 0}})
	return r.Sinks[track]
}

// Frame is each frame of the usual track.
var Frame = media.Frame(media.AppendFrame(nil, Period.Milliseconds()/Frames, make([]byte, FrameSize)))

// Open plays the first n frames of a group, in real time.
func Open(sink contract.Sink, seq media.Seq, n int) *media.Group {
	g := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}
	sink.Open(seq, g.Born)
	Extend(sink, g, n, Period/Frames)
	return g
}

// Extend plays n more frames of the open group.
func Extend(sink contract.Sink, g *media.Group, n int, interval time.Duration) {
	for range n {
		Sleep(interval)
		g.Frames, g.Size = append(g.Frames, Frame), g.Size+len(Frame)
		sink.Append(Frame)
	}
}

// Play plays the groups from first to last. Group n of a track that starts at 0 is whole at 2n+2 s.
func Play(sink contract.Sink, first, last media.Seq) {
	for seq := first; seq <= last; seq++ {
		sink.Deliver(Open(sink, seq, Frames))
		synctest.Wait()
	}
}
