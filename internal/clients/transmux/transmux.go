// Package transmux publishes what an encoder sends, as MPEG-TS or as access units, without decoding it.
// It has no queue: each picture is published within the call that shows its end, or once that is overdue.
package transmux

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
)

// Config says where a feed goes. Publisher and Log are required.
type Config struct {
	Publisher *client.Publisher
	// Catalog is the Publisher's, if it has one already.
	Catalog *grouping.CatalogTrack
	// Group is about how long a group lasts.
	Group     time.Duration
	FrameRate grouping.FrameRate
	// Afresh says that the feed's times count from its connection, as RTMP's do.
	Afresh bool
	// Program is the number of MPEG-TS's programme. If it is 0, the feed must have just one.
	Program int
	// Cues keeps the sender's cues for its next connection. It is optional.
	Cues   grouping.SenderCues
	Counts *Counts
	Log    *slog.Logger
}

// Counts are a feed's running totals, which any goroutine may read.
type Counts struct {
	grouping.Counts
	Bytes    atomic.Int64 // that have come
	Pictures atomic.Int64 // that have come whole
	Losses   atomic.Int64 // signs of loss: the transport's reports, and jumps in MPEG-TS's counters
	LeftOut  atomic.Int64 // streams that are not carried at present
}

// Publish calls read, which gives the Feed its input until that ends or one of the Feed's methods fails, and returns that error.
//
// Publish returns nil if read does, which says that the encoder has finished, or at the first group boundary
// after ctx is done. The caller then closes the Publisher, and after any error aborts it.
func Publish(ctx context.Context, cfg Config, read func(*Feed) error) (err error) {
	if cfg.Counts == nil {
		cfg.Counts = new(Counts)
	}
	source, err := grouping.NewSource(ctx, grouping.Config{
		Publisher: cfg.Publisher, Catalog: cfg.Catalog, Group: cfg.Group, FrameRate: cfg.FrameRate,
		Afresh: cfg.Afresh, Cues: cfg.Cues, Counts: &cfg.Counts.Counts, Log: cfg.Log,
	})
	if err != nil {
		return err
	}
	defer source.Close()
	f := newFeed(cfg, source)
	defer func() { // after a panic too
		f.mu.Lock()
		defer f.mu.Unlock()
		f.stopTimers()
	}()
	defer f.survive(&err)
	if err = f.end(read(f)); errors.Is(err, grouping.ErrStopped) {
		return nil
	}
	return err
}
