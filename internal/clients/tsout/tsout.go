// Package tsout sends a channel as one MPEG-TS programme, in real time and at a constant rate.
//
// The multiplex has a clock of its own, which counts its packets and never steps. Groups are placed on that clock
// by their age, and wait there. So nothing that happens to the channel reaches the PCR, the tables or the counters.
// See journal/mpegts-out.md.
package tsout

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/media"
)

// The limits of a programme's rate, in bits a second.
const (
	MinRate = 200_000
	MaxRate = 200_000_000
)

const (
	// Times are in ticks of MPEG's 90 kHz.
	second = elementary.Rate
	ms     = second / 1000
	never  = -1 << 62

	datagramSize = 7 * packetSize
	// liveBurst is the most that a decoder is sent at once.
	liveBurst = 500 * time.Millisecond
	warnEvery = 10 * time.Second
)

func ticks(d time.Duration) int64 { return d.Microseconds() * ms / 1000 }

// Config describes a programme.
type Config struct {
	Name   string        // of the service
	Tracks []string      // a picture in place of the first, and sounds in place of all
	Budget time.Duration // the greatest age of a group
	Rate   int64         // 0 is as much as has been needed so far
	Log    *slog.Logger
}

// A Programme is a play.Sink.
type Programme struct {
	cfg Config
	to  Destination

	mu        sync.Mutex
	mux       multiplex
	times     timeline
	due       float64   // the ticks that are owed to the destination,
	paced     time.Time // as of then; zero until the first group
	tracks    map[string]*track
	opening   []arrival // the groups that have come before the programme began
	picture   *track
	sounds    int
	cues      cues
	subtitles subtitles
	warned    map[string]time.Time
	dropped   map[string]int64 // groups, by reason
}

// New returns a programme that has no tracks yet.
func New(cfg Config, to Destination) *Programme {
	p := &Programme{cfg: cfg, to: to, tracks: map[string]*track{}, warned: map[string]time.Time{}, dropped: map[string]int64{}}
	p.mux.name, p.mux.rate = cfg.Name, max(cfg.Rate, MinRate)
	p.mux.nextRate = p.mux.rate
	return p
}

// Run sends the programme while watch feeds it. If watch returns nil, what is waiting is sent first.
func (p *Programme) Run(ctx context.Context, watch func(context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	ended := make(chan struct{})
	tasks.Go(func() error {
		err := watch(ctx)
		if err == nil {
			close(ended)
		}
		return err
	})
	tasks.Go(func() error { return p.pace(ctx, ended) })
	return tasks.Wait()
}

func (p *Programme) pace(ctx context.Context, ended <-chan struct{}) error {
	tick := time.NewTicker(p.to.pace().every)
	defer tick.Stop()
	var packets []byte
	for over := false; ended != nil || !over; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ended:
			ended = nil
		case <-tick.C:
		}
		if packets, over = p.owed(packets[:0]); len(packets) == 0 {
			continue
		}
		if err := p.to.send(packets); err != nil {
			return fmt.Errorf("writing the output: %w", err)
		}
	}
	return nil
}

// owed appends the datagrams that are due, and reports whether the last picture's time has passed at the receivers.
func (p *Programme) owed(b []byte) (_ []byte, over bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.begin(); p.paced.IsZero() {
		return b, len(p.opening) == 0
	}
	p.catchUp()
	if lost := p.lost(); lost > 0 {
		p.warn("the output was held up; leaving out what is too late", "for", duration(int64(p.due)))
		p.mux.leap(lost)
		p.due -= float64(lost)
		p.dropLate(p.mux.now)
	}
	for p.due > 0 {
		before := p.mux.now
		for range datagramSize / packetSize {
			b = p.mux.next(b)
		}
		p.due -= float64(p.mux.now - before)
	}
	return b, p.mux.now > p.times.end+pictureLead+ticks(p.to.pace().held)
}

// catchUp returns the multiplex's time at this moment.
func (p *Programme) catchUp() int64 {
	now := time.Now()
	p.due, p.paced = p.due+now.Sub(p.paced).Seconds()*second*(1+p.times.haste), now
	return p.mux.now + int64(p.due)
}

// lost returns how much of what is owed is more than the destination can take at once.
func (p *Programme) lost() int64 { return int64(p.due) - ticks(p.to.pace().burst) }

func (p *Programme) dropLate(now int64) {
	for _, s := range p.mux.streams {
		if s.dropLate(now) {
			p.dropped[tooLate]++
			clear(p.subtitles.showing)
		}
	}
}

// wanted returns when something of this age should be decoded. The oldest that the library delivers is just in time.
func (p *Programme) wanted(age time.Duration) int64 {
	return p.catchUp() + ticks(p.cfg.Budget-age) + pictureLead
}

func (p *Programme) warn(message string, args ...any) {
	if now := time.Now(); now.Sub(p.warned[message]) >= warnEvery {
		p.warned[message] = now
		p.cfg.Log.Warn(message, args...)
	}
}

func duration(t int64) time.Duration { return media.TimeOf(t, second).Round(time.Millisecond) }
