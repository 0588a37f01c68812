package main

import (
	"context"
	"encoding/binary"
	"strconv"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// The kinds of feed, sent as the channel's name. The track's name is the size of a frame.
const (
	liveFeed  = "live"
	burstFeed = "burst"
)

var epoch = time.Now()

// A source makes the feeds that one sink asks for.
type source struct {
	out carrier

	mu    sync.Mutex
	feeds []*feed
}

type feed struct {
	id     wire.FeedID
	size   int
	frames int
	next   time.Time
}

// startSource sends live feeds until ctx ends.
func startSource(ctx context.Context, out carrier) *source {
	s := &source{out: out}
	go func() {
		for range time.Tick(time.Millisecond) {
			if ctx.Err() != nil {
				return
			}
			s.step()
		}
	}()
	return s
}

func (s *source) step() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, f := range s.feeds {
		for ; f.next.Before(now); f.next = f.next.Add(frameInterval) {
			s.emit(f)
		}
	}
	s.out.flush()
}

func (s *source) request(batch []wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range batch {
		sub, ok := m.(wire.Subscribe)
		if !ok {
			continue
		}
		size, _ := strconv.Atoi(sub.Track)
		f := &feed{id: sub.ID, size: min(max(size, 8), 1<<20)}
		if sub.Channel == liveFeed {
			// Encoders' frames are spread evenly in time.
			f.next = time.Now().Add(time.Duration(sub.ID) * 7919 * time.Microsecond % frameInterval)
			s.feeds = append(s.feeds, f)
			continue
		}
		for range groupFrames {
			s.emit(f)
		}
	}
	s.out.flush()
}

// emit sends a feed's next frame, stamped with the time.
func (s *source) emit(f *feed) {
	seq := media.Seq(f.frames / groupFrames)
	if f.frames%groupFrames == 0 {
		s.out.send(wire.Begin{ID: f.id, Seq: seq, Life: 1, Born: time.Now()})
	}
	payload := make([]byte, f.size)
	binary.BigEndian.PutUint64(payload, uint64(time.Since(epoch)))
	s.out.send(wire.Frame{ID: f.id, Tag: wire.Tag(seq), Data: media.AppendFrame(nil, 0, payload)})
	if f.frames++; f.frames%groupFrames == 0 {
		s.out.send(wire.End{ID: f.id, Tag: wire.Tag(seq), Frames: groupFrames, Born: time.Now()})
	}
}
