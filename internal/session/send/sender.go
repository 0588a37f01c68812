// Package send sends each viewer its groups, in turns.
//
// A Subscription is a cursor into a fanout.Track, and has no goroutine or queue of its own: when the
// track changes, its subscriptions wait for a turn, and each then sends whatever it still can within
// its budget. So a viewer that does not read holds up nobody, and falls behind by skipping groups.
//
// No lock of this package is held in a call to the core, and scheduler.mu comes before the Meter's.
package send

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Config describes a Sender.
type Config struct {
	Gate admit.Config
	// Tracks needs no NewAudience.
	Tracks fanout.Config
	// Lull, if set, is called when a period's main burst ends. It must not block.
	Lull func()
	// Runnable counts the goroutines that wait for a core.
	Runnable func() int
	// Yield waits behind them.
	Yield func()
	// HearsSite, if set, reports whether most neighbours are heard. It must not block.
	HearsSite func() bool
}

// Counts are summed over viewers.
type Counts struct {
	Groups uint64 // sent whole
	Bytes  uint64
	Stale  uint64 // skipped or reset for a viewer's budget
	Cut    uint64 // reset in stream delivery because the source failed
}

// Sender has what a relay's subscriptions share. It is the admit.Sends of its Gate.
type Sender struct {
	Gate   *admit.Gate
	Tracks *fanout.Hub

	scheduler *scheduler
	pauses    pauses
	cores     int
	runnable  func() int
	hearsSite func() bool
	mayHide   atomic.Pointer[func(channel string) bool] // see SetMayHide

	dismissing                atomic.Bool
	ranks                     atomic.Uint64
	subscriptions, streaming  atomic.Int64
	cutOff                    atomic.Int64
	groups, bytes, stale, cut atomic.Uint64
}

// NewSender returns a Sender, which measures its relay until ctx ends.
func NewSender(ctx context.Context, cfg Config) *Sender {
	s := &Sender{cores: cfg.Gate.Cores, runnable: cfg.Runnable, hearsSite: cfg.HearsSite}
	s.Gate = admit.NewGate(ctx, cfg.Gate, s)
	s.scheduler = &scheduler{maxRunners: s.cores, meter: s.Gate.Meter, lull: cfg.Lull, yield: cfg.Yield, started: time.Now()}
	context.AfterFunc(ctx, s.scheduler.close)
	cfg.Tracks.NewAudience = s.newAudience
	s.Tracks = fanout.NewHub(cfg.Tracks)
	if cpu := cfg.Gate.CPU; cpu != nil {
		s.pauses.cpu, s.pauses.used, s.pauses.at = cpu, cpu(), time.Now()
		go s.watchPauses(ctx)
	}
	if cfg.Gate.Egress == 0 {
		go s.watchLosses(ctx)
	}
	return s
}

// Counts returns what has become of the groups so far.
func (s *Sender) Counts() Counts {
	return Counts{Groups: s.groups.Load(), Bytes: s.bytes.Load(), Stale: s.stale.Load(), Cut: s.cut.Load()}
}

// Lag implements admit.Sends.
func (s *Sender) Lag() time.Duration { return s.scheduler.lag(time.Now()) }

// Runnable implements admit.Sends.
func (s *Sender) Runnable() int { return s.runnable() }

// Subscriptions implements admit.Sends.
func (s *Sender) Subscriptions() int64 { return s.subscriptions.Load() }

// CutOff implements admit.Sends.
func (s *Sender) CutOff() int64 { return s.cutOff.Load() }
