// Package record stores channels' groups, and reads them back for rewind and start-over.
//
// All that a recorder knows is in its store, so any number of them can share one: each saves what it gets, and serves what
// any has saved. layout.go has the format, and journal/recording.md the reasons.
package record

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/machine/allot"
)

const (
	// MinKeep is the least that Config.Keep can be, other than 0.
	MinKeep = 10 * time.Second
	// lastWrites is how long a recorder that is stopping goes on saving what it has.
	lastWrites              = 5 * time.Second
	mostWaiting, mostCached = 1 << 30, 1 << 29 // bytes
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
	metrics  metrics
	unnamed  counts // of the channels that it only serves, which are not shown
	cache    cache
	// The store is the one that was opened while it has this id under that key.
	pinned string
	id     []byte
	away   atomic.Pointer[error]

	waiting *allot.Pool // bytes that have yet to be saved
	// The store's calls are shared out, so that viewers leave the writers theirs.
	writes, pageReads, groupReads *semaphore.Weighted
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
	r := &Recorder{
		Config: cfg, channels: map[string]*channel{}, metrics: newMetrics(), unnamed: newMetrics().of(""), cache: cache{room: min(mostCached, machine.Memory()/8)},
		waiting: allot.NewPool(min(mostWaiting, machine.Memory()/4)), pinned: idKey,
		writes: semaphore.NewWeighted(writesOfAll), pageReads: semaphore.NewWeighted(store.MostCalls / 8), groupReads: semaphore.NewWeighted(store.MostCalls / 2),
	}
	var err error
	if r.id, err = identify(ctx, cfg.Store); err != nil { // one that is full or read-only can still be served
		cfg.Log.Warn("cannot give the store an id, so another recording in its place would pass for it", "error", err)
		r.pinned, r.id = formatKey, []byte(formatLine)
	}
	cfg.Store.Pin(r.pinned, r.id)
	for _, name := range cfg.Channels {
		r.channels[name] = r.newChannel(name, r.metrics.of(name))
	}
	return r, nil
}

// Run records until ctx is done. It fails only if the relays refuse every channel from the start, or with
// store.ErrMounted, after which the store should be opened anew.
func (r *Recorder) Run(ctx context.Context, mesh client.Mesh) error {
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var refusals atomic.Int64
	err := r.run(watching, func(ctx context.Context, c *channel) error {
		var once sync.Once
		return c.watch(ctx, mesh, func(err error) {
			once.Do(func() {
				if refusals.Add(1) == int64(len(r.channels)) {
					stop(err)
				}
			})
		})
	})
	if err == nil && ctx.Err() == nil {
		return context.Cause(watching)
	}
	return err
}

func (r *Recorder) run(ctx context.Context, feed func(context.Context, *channel) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	writes, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastWrites, stop) })
	tasks.Go(func() error { return r.mind(ctx) })
	for _, c := range r.channels {
		tasks.Go(func() error { defer c.backlog.close(); return feed(ctx, c) })
		tasks.Go(func() error { c.write(writes); return nil })
		if r.Keep > 0 {
			tasks.Go(func() error { c.keep(ctx); return nil })
		}
	}
	return tasks.Wait()
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
