package ingest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/clients/transmux"
)

// maxBitrate bounds what one sender can make the process hold, which is a few seconds of its feed.
const maxBitrate, bitrateSpan = 200e6, 4 * time.Second

// ErrSenderGone ends a feed whose sender has hung up, fallen silent or been replaced. Another may come.
var ErrSenderGone = errors.New("the sender has gone")

var (
	errHungUp   = fmt.Errorf("%w: it hung up", ErrSenderGone)
	errReplaced = fmt.Errorf("%w: a newer connection has taken its place", ErrSenderGone)
	errTooFast  = fmt.Errorf("the sender is over the limit of %d Mbit/s", int(maxBitrate/1e6))
)

func gone(cause error) error { return fmt.Errorf("%w: %w", ErrSenderGone, cause) }

// A sender is an encoder's connection that has been let in.
type sender interface {
	// pump passes the media on until the connection ends, and counts it on the line.
	pump(*transmux.Feed, *line) error
	// close ends pump.
	close()
	// roundTrip is 0 if it is not known.
	roundTrip() time.Duration
}

// A line is what has come over a sender's connection.
type line struct {
	bytes atomic.Int64
	lost  atomic.Int64 // packets that SRT could not repair
	heard atomic.Int64 // when the latest bytes came, as a time since epoch
}

var epoch = time.Now()

func (l *line) count(bytes int) {
	l.bytes.Add(int64(bytes))
	l.heard.Store(int64(time.Since(epoch)))
}

// A feed is one sender's time on the air.
type feed struct {
	sender
	line   line
	counts transmux.Counts
	cause  atomic.Pointer[error]

	connected time.Time
	// secret is its token, and ousted that of the feed that it replaced.
	secret, ousted string
}

func newFeed(s sender) *feed { return &feed{sender: s, connected: time.Now()} }

// stop ends run at once, with that error.
func (f *feed) stop(cause error) {
	if f.cause.CompareAndSwap(nil, &cause) {
		f.close()
	}
}

// run publishes until the sender or the publisher stops. After ctx ends, it returns nil at the next group boundary.
// A timeout of 0 waits for ever for a silent sender.
func (f *feed) run(ctx context.Context, cfg transmux.Config, timeout time.Duration) error {
	done := make(chan struct{})
	defer close(done)
	_, cfg.Afresh = f.sender.(*rtmpSender)
	go f.watch(done, cfg, timeout)
	cfg.Counts = &f.counts
	err := transmux.Publish(ctx, cfg, func(out *transmux.Feed) error {
		err := f.pump(out, &f.line)
		if errors.Is(err, errReplaced) {
			f.stop(err) // whatever it sent, as a stray datagram may be all, the next sender is to be heard
		}
		return err
	})
	f.stop(err)
	return *f.cause.Load()
}

func (f *feed) watch(done <-chan struct{}, cfg transmux.Config, timeout time.Duration) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var last, credit int64 // in bytes
	unpairable := cfg.Afresh
	for heard := time.Now(); ; {
		select {
		case <-done:
			return
		case <-cfg.Publisher.Done():
			f.stop(cfg.Publisher.Err())
			return
		case <-ticker.C:
		}
		if unpairable && cfg.Publisher.Partner().Present {
			unpairable = false
			cfg.Log.Warn("the channel has another source, and RTMP senders count from their own starts, so a failover is unlikely to be hitless",
				"advice", "send a pair by SRT")
		}
		total := f.line.bytes.Load()
		if total > last {
			heard = time.Now()
		}
		credit, last = min(credit+maxBitrate/8-(total-last), 0), total
		switch {
		case float64(-credit) > maxBitrate/8*bitrateSpan.Seconds():
			f.stop(errTooFast)
		case timeout > 0 && time.Since(heard) > timeout:
			f.stop(gone(fmt.Errorf("it has sent nothing for %v", timeout)))
		}
	}
}
