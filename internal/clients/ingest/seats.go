package ingest

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"
)

// An ingest that is short of cores loses packets of every feed, so it refuses a newcomer first. See journal/bugs/overloaded-ingest-drops-groups.md.

const (
	maxFeeds = 1000
	// fullShare of the cores leaves room for keyframes that come together, and for a relay's failure.
	fullShare = 0.7
	// usualCost is the cores that a feed of 6 Mbit/s takes by SRT, on cores that are busy. A newcomer counts for that at least, until its own load shows.
	// More than mostCost is likelier to be other work, such as strangers' handshakes.
	usualCost, mostCost = 0.015, 0.15
	loadEvery           = 2 * time.Second
	// seatKept is how long a sender that has gone can come back to a full ingest.
	seatKept = time.Minute
)

// seats decides whether there is room for another feed.
type seats struct {
	mu         sync.Mutex
	used, most float64 // cores, at the latest look
	looks      int
	of         map[sourceName]*seat
}

type seat struct {
	holders int // two, while one takes the other's place
	look    int // the last before it was taken
	left    time.Time
}

// watch takes the process's load until ctx ends.
func (s *seats) watch(ctx context.Context, read func() (used, most float64)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(loadEvery):
			s.note(read())
		}
	}
}

func (s *seats) note(used, most float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.of, func(_ sourceName, t *seat) bool { return t.holders == 0 && time.Since(t.left) > seatKept })
	s.used, s.most, s.looks = used, most, s.looks+1
}

// room returns why a sender can't be let in, if so.
func (s *seats) room(name sourceName) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lacks(name)
}

func (s *seats) lacks(name sourceName) error {
	var shown, unshown float64 // feeds, by whether they are in the load that was measured
	for _, t := range s.of {
		if t.holders > 0 && s.looks-t.look >= 2 {
			shown++
		} else if t.holders > 0 {
			unshown++
		}
	}
	cost := usualCost
	if shown > 0 {
		cost = min(max(cost, s.used/(shown+unshown)), mostCost)
	}
	switch needed := s.used + (unshown+1)*cost; {
	case s.of[name] != nil, shown+unshown == 0:
	case shown+unshown >= maxFeeds:
		return fmt.Errorf("this ingest has its %d feeds", maxFeeds)
	case needed > fullShare*s.most:
		return fmt.Errorf("this ingest is short of cores: another feed would need %.1f of the %.1f that it can have", needed, s.most)
	}
	return nil
}

// take is room, and keeps the seat until leave.
func (s *seats) take(name sourceName) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.lacks(name); err != nil {
		return err
	}
	if s.of[name] == nil {
		s.of[name] = new(seat)
	}
	t := s.of[name]
	if t.holders++; t.holders == 1 {
		t.look = s.looks
	}
	return nil
}

func (s *seats) leave(name sourceName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.of[name]
	t.holders, t.left = t.holders-1, time.Now()
}
