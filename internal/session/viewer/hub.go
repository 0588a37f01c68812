// Package viewer sends spliced tracks to viewers.
//
// The core feeds one track for all its viewers. A subscription is a cursor into
// that track, and has no goroutine or queue of its own: when the track changes,
// its subscriptions wait for a turn, and each then sends whatever it still can
// within its budget. So a viewer that does not read holds up nobody, and falls
// behind by skipping groups.
//
// A viewer meets admission twice. Hub.Busy turns it away before its handshake if
// nothing would fit, and subscription.admit decides once its track's bitrate is known.
// Both ask package room.
//
// Locks nest in this order: Hub.mu, the core's lock, track.mu. The others are
// never held in a call to the core, and scheduler.mu comes before meter.mu.
package viewer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
)

// MaxSubscriptions limits the subscriptions, track requests and announce streams of one session.
const MaxSubscriptions = 256

// Options size a Hub. With the zero value it finds out for itself.
type Options struct {
	// Capacity is the most that viewers may be sent, in bit/s over TLS, room for a
	// dead neighbour's viewers included. Costlier transports count for more.
	// 0 leaves it to what the cores are measured to do.
	Capacity uint64
	// Egress is the rate of the network towards viewers, in bit/s. Sends are
	// paced to it, and admission keeps within it. A lower rate is found by itself.
	Egress uint64
	// Lull, if set, is called when a period's main burst ends. It must not block.
	Lull func()
	// CPU, if set, returns the CPU time that the process has used.
	CPU func() time.Duration
	// Forwarded, if set with CPU, returns the bytes that have gone to other relays.
	Forwarded func() uint64
	// Horizon, if set, returns the age past which the relay has no memory for groups.
	Horizon func() time.Duration
	// Memory, if set with Held and Collect, is the bytes that the process may use.
	Memory int64
	// Held returns those that it held at the end of its last collection, and the number of that.
	Held func() (bytes, collection uint64)
	// Collect runs a collection.
	Collect func()
	// Crowded is the number of viewers from which they are advised to keep a spare. 0 means 500.
	Crowded int
	// Refer, if set, names the relays near this one. See site.Site.Refer.
	Refer func(newcomer bool) (lite.Referral, bool)
}

// Stats describes a Hub. Counts of groups are summed over viewers.
type Stats struct {
	Viewers       int // sessions with a subscription
	Spares        int // idle sessions that other relays' viewers keep
	Subscriptions int
	Tracks        int
	Headroom      float64       // share of the room that is free, that for movers included
	Window        time.Duration // the longest that a whole group has lately waited for its turn
	CoreUse       float64       // share of the cores that was lately busy, handshakes aside
	MemoryUse     float64       // share of Options.Memory that is held
	MoveUse       float64       // see room.Room.MoveUse
	Destinations  float64       // see room.Room.Destinations
	Pace          float64       // that sends are held to, in bit/s; 0 if none
	Jam           time.Duration // the longest that the network has lately delayed every viewer

	Groups  uint64 // sent whole
	Bytes   uint64
	Stale   uint64 // skipped or reset for a viewer's budget
	Cut     uint64 // reset in stream delivery because the source failed
	Skipped uint64 // that no source supplied in time and some viewer went without, counted once
	Refused uint64 // subscriptions and handshakes refused as overload
}

type trackKey struct{ channel, name string }

// Hub holds the tracks that a relay's viewers watch.
type Hub struct {
	side           atomic.Pointer[side]
	split          atomic.Bool // see SetSplit
	doubts, proofs *rate.Limiter
	provenCut      atomic.Pointer[side] // the last beyond which a source has found a relay

	edge      port.Edge
	directory *Directory
	scheduler *scheduler
	meter     *meter
	memory    memory
	pauses    pauses
	spares    spares
	horizon   func() time.Duration
	crowded   int64
	refer     func(newcomer bool) (lite.Referral, bool)
	stop      context.CancelFunc
	cores     int
	hop       uint64
	started   time.Time // zero of the clock in notices

	ranks                              atomic.Uint64
	viewers, subscriptions, streaming  atomic.Int64
	cutOff                             atomic.Int64 // subscriptions that had groups, and whose track is now cut off
	groups, bytes, stale, cut, refused atomic.Uint64
	skipped                            atomic.Uint64

	mu       sync.Mutex
	tracks   map[trackKey]*track
	unproven unproven
	closed   bool
}

// NewHub returns a Hub that takes tracks from edge, and announces what directory lists.
func NewHub(edge port.Edge, directory *Directory, opts Options) *Hub {
	cores := runtime.GOMAXPROCS(0)
	meter := &meter{room: room.New(room.Config{Cores: cores, Capacity: float64(opts.Capacity), Egress: float64(opts.Egress)}, time.Now())}
	ctx, stop := context.WithCancel(context.Background())
	h := &Hub{
		doubts:    rate.NewLimiter(doubtsPerSecond, doubtBurst),
		proofs:    rate.NewLimiter(provenPerSecond, provenBurst),
		stop:      stop,
		edge:      edge,
		directory: directory,
		scheduler: newScheduler(cores, meter, opts.Lull),
		meter:     meter,
		memory:    memory{limit: float64(opts.Memory), held: opts.Held, collect: opts.Collect},
		cores:     cores,
		horizon:   opts.Horizon,
		refer:     opts.Refer,
		crowded:   int64(cmp.Or(opts.Crowded, defaultCrowded)),
		hop:       1 + rand.Uint64N(1<<52),
		started:   time.Now(),
		tracks:    make(map[trackKey]*track),
		unproven:  unproven{byChannel: map[string][]*track{}, known: map[string]struct{}{}},
	}
	if opts.CPU != nil {
		h.pauses.cpu, h.pauses.used, h.pauses.at = opts.CPU, opts.CPU(), time.Now()
		go meter.read(ctx, h.pauses.used, opts.CPU, opts.Forwarded)
		go h.watchPauses(ctx)
	}
	return h
}

// Hop is this relay's id in moq-lite announcements.
func (h *Hub) Hop() uint64 { return h.hop }

// Epoch returns the zero of the clock in notices.
func (h *Hub) Epoch() time.Time { return h.started }

// Stats returns the Hub's present figures.
func (h *Hub) Stats() Stats {
	h.mu.Lock()
	tracks := len(h.tracks)
	h.mu.Unlock()
	var f room.Figures
	var destinations float64
	h.meter.locked(func(r *room.Room, now time.Time) { f, destinations = r.Figures(now), r.Destinations() })
	// Newcomers are refused at about four fifths of the room by the other measures, and so by this one.
	const newcomersShare = 0.8
	moveUse := h.moveUse()
	return Stats{
		Viewers: int(h.viewers.Load()), Subscriptions: int(h.subscriptions.Load()), Tracks: tracks, Spares: h.spares.count(),
		Headroom: min(h.left(true), max(1-newcomersShare*moveUse, 0)), MoveUse: moveUse, Destinations: destinations,
		MemoryUse: h.memory.used(), Window: f.Window, CoreUse: f.CoreUse, Pace: f.Port, Jam: f.Jam,
		Groups: h.groups.Load(), Bytes: h.bytes.Load(),
		Stale: h.stale.Load(), Cut: h.cut.Load(), Skipped: h.skipped.Load(), Refused: h.refused.Load(),
	}
}

// Close lets go of every track. Close the sessions first.
func (h *Hub) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	h.stop()
	for _, t := range h.tracks {
		h.drop(t)
	}
}

// batchInterval is how long stream delivery gathers frames. A write costs about
// 20 µs whatever its size; this keeps that to a tenth of the cores.
func (h *Hub) batchInterval() time.Duration {
	return min(time.Duration(h.streaming.Load())*200*time.Microsecond/time.Duration(h.cores), 200*time.Millisecond)
}
