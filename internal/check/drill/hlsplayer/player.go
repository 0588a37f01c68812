// Package hlsplayer is a model of hls.js and Shaka. It makes their requests over real HTTP, follows
// content steering, and keeps a playhead, but decodes nothing. It takes one picture and one sound, in whole segments or in parts.
// test/interop/hls-model.test.ts holds it to the real players. See journal/hls-viewers.md.
package hlsplayer

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// Player plays a channel, and reports what it sees. It makes one of those calls at a time for each track.
type Player struct {
	Client *http.Client
	Profile
	// Listed has each media playlist that has come.
	Listed func(Listing)
	// Fetched has each segment. Its bytes are good only during the call.
	Fetched func(Segment)
	// Played has each number that the playhead will reach, once every track has its segment.
	Played func(Turn)
	// Begun has what the parts of one more amount to, if any, when Play ends.
	Begun func(Turn)
}

// Listing is what a media playlist said.
type Listing struct {
	Track, Host string
	Asked       time.Time
	// Newest is the last number that is no gap, if Any is.
	Newest uint64
	Any    bool
	Outage bool // it ends in a gap
	// Flaw says how it broke the rules of playlists, if it did.
	Flaw string
}

// Segment is a media segment that has come.
type Segment struct {
	Track, Host string
	Number      uint64
	// Name is where the bytes were found, after any redirect, at whichever host. It is empty if no cache may keep them.
	Name  string
	Bytes []byte
}

// Turn is when the playhead passes the start of a segment. It stands still wherever that is after the end of the one before.
type Turn struct {
	Number uint64
	At     time.Time
	Lasts  time.Duration
	// Came is when the last track had it or, if that was in parts, when it would have had to come whole to play as they do.
	Came time.Time
}

// ErrEnded says that the playlists have ended.
var ErrEnded = errors.New("the playlist has ended")

// load is one load of the index.
type load struct {
	*Player
	stop context.CancelCauseFunc

	mu       sync.Mutex
	changed  chan struct{} // closed and replaced at each change
	pathways []*pathway    // by priority
	tracks   []*track      // the picture first
	holdBack time.Duration // that the index states, or 0
	head     playhead
	trouble  trouble
}

// Play loads an index, and plays until ctx is done, the playlists end, or the player gives up. It says which.
func (p *Player) Play(ctx context.Context, index string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	l := &load{Player: p, stop: stop, changed: make(chan struct{}), head: playhead{keepsDelay: p.shaka}}
	if err := l.readIndex(ctx, index); err != nil {
		return err
	}
	var reloading, fetching sync.WaitGroup
	for _, t := range l.tracks {
		reloading.Go(func() { l.reload(ctx, t) })
		fetching.Go(func() { l.fetch(ctx, t) })
	}
	fetching.Wait()
	stop(ErrEnded)
	reloading.Wait()
	if turn := l.begun(); turn.Lasts > 0 {
		p.Begun(turn)
	}
	return context.Cause(ctx)
}

// begun returns what every track has of the segment after the last turn.
func (l *load) begun() (turn Turn) {
	for i, t := range l.tracks {
		own := Turn{Came: t.parts.ready, Lasts: t.parts.reach}
		if whole := l.head.buffered[i]; len(whole) > 0 {
			own = whole[0]
		}
		if i == 0 || own.Lasts < turn.Lasts {
			turn.Lasts = own.Lasts
		}
		turn.Came = later(turn.Came, own.Came)
	}
	return turn
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// update makes a change, and wakes those who wait for one.
func (l *load) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

// await calls ready with the lock held, until it holds. It reports false if ctx ends first.
func (l *load) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		l.mu.Lock()
		ok, changed := ready(), l.changed
		l.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
