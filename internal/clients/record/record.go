// Package record stores channels' groups, and reads them back for rewind and start-over.
//
// All that a recorder knows is in its store, so any number of them can share one: each saves what it gets, and serves what
// any has saved. layout.go has the format, and journal/recording.md the reasons.
package record

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/play"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/machine"
)

const (
	// MinKeep is the least that Config.Keep can be, other than 0.
	MinKeep = 10 * time.Second
	// lastWrites is how long a recorder that is stopping goes on saving what it has.
	lastWrites  = 5 * time.Second
	mostWaiting = 1 << 30 // bytes
)

// Config describes a recorder.
type Config struct {
	Store    store.Store
	Channels []string // see CheckChannel
	// Keep bounds the store by removing what is older. It is off (0) by default, since what it removes can't be had again. Set it
	// for a rewind window, or wherever the store could fill, which stops new groups being saved. See journal/recording.md.
	Keep time.Duration
	Log  *slog.Logger
}

// A Recorder is an hls.Recording.
type Recorder struct {
	Config
	channels map[string]*channel
	waiting  *semaphore.Weighted // bytes that have yet to be saved
	saving   sync.WaitGroup
	cache    cache
	metrics  metrics
}

// CheckChannel returns why a clean path can't be recorded, or nil.
func CheckChannel(name string) error {
	switch {
	case name == "" || name == formatKey:
		return fmt.Errorf("a recorded channel can't be named %q", name)
	case strings.Contains(name, "*"):
		return fmt.Errorf("%q is a pattern; name each channel", name)
	case len(escape(name)) > longestName:
		return fmt.Errorf("a recorded channel's name has at most %d bytes, where any but a letter, a digit, - or _ counts as three", longestName)
	}
	return nil
}

// Open checks the store, and makes it a recording if it is none yet.
func Open(ctx context.Context, cfg Config) (*Recorder, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	if err := adopt(ctx, cfg.Store); err != nil {
		return nil, err
	}
	r := &Recorder{Config: cfg, channels: map[string]*channel{}, waiting: semaphore.NewWeighted(min(mostWaiting, machine.Memory()/4)), metrics: newMetrics()}
	for _, name := range cfg.Channels {
		r.channels[name] = &channel{
			Recorder: r, name: name, log: cfg.Log.With("channel", name), counts: r.metrics.of(name),
			clock:  clock{machine: func() time.Time { return time.Now().Round(0) }},
			runs:   runLog{store: cfg.Store, folder: path.Join(escape(name), runsFolder)},
			tracks: map[string]*track{}, queue: make(chan arrival, queueLength),
		}
	}
	return r, nil
}

// Run records until ctx is done. It fails only if the relays refuse a channel from the start.
func (r *Recorder) Run(ctx context.Context, mesh client.Mesh) error {
	return r.run(ctx, func(ctx context.Context, c *channel) error { return c.watch(ctx, mesh) })
}

func (r *Recorder) run(ctx context.Context, feed func(context.Context, *channel) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	writes, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastWrites, stop) })
	for _, c := range r.channels {
		tasks.Go(func() error { defer close(c.queue); return feed(ctx, c) })
		tasks.Go(func() error { c.write(writes); return nil })
		if r.Keep > 0 {
			tasks.Go(func() error { c.keep(ctx); return nil })
		}
	}
	defer r.saving.Wait()
	return tasks.Wait()
}

func (c *channel) watch(ctx context.Context, mesh client.Mesh) error {
	mesh.Logger = c.log
	for pause := time.Second; ; pause = min(2*pause, 30*time.Second) {
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
		if err != nil {
			return err
		}
		// With the longest budget, a relay makes up for what a move or a stall has missed.
		player := play.Player{Watcher: w, Channel: c.name, Budget: media.MaxBudget, Age: client.AtOnce, Sink: c, Endless: true, Log: c.log}
		err = player.Run(ctx)
		w.Close()
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, client.ErrRefused) && len(c.tracks) == 0:
			return fmt.Errorf("%s: %w", c.name, err)
		}
		c.log.Error("cannot record the channel", "error", err, "retry", pause)
		if !sleep(ctx, pause) {
			return nil
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
