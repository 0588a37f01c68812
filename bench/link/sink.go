package main

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// warmUp is left out of the measurement.
const warmUp = 6 * time.Second

type workload struct {
	live, frame       int
	burst, burstFrame int
	length            time.Duration
}

// A sink asks for feeds and times what comes.
type sink struct {
	mu            sync.Mutex
	live          wire.FeedID     // feeds below this are live
	delays        []time.Duration // of live frames, plus the offset between the clocks
	asked         time.Time       // for the present burst
	fetched       []time.Duration // its groups
	quiets, downs int
}

func (s *sink) receive(batch []wire.Message) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range batch {
		switch m := m.(type) {
		case wire.Frame:
			if _, payload, _ := m.Data.Split(); m.ID < s.live {
				s.delays = append(s.delays, now.Sub(epoch)-time.Duration(binary.BigEndian.Uint64(payload)))
			}
		case wire.End:
			if m.ID >= s.live {
				s.fetched = append(s.fetched, now.Sub(s.asked))
			}
		}
	}
}

func (s *sink) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// measure runs the workload and prints, in ms, the live frames' delay beyond
// the least, and each burst's times from the request to a whole group.
func (s *sink) measure(c carrier, w workload) {
	var next wire.FeedID
	ask := func(kind string, count, frame int) {
		for range count {
			c.send(wire.Subscribe{ID: next, Channel: kind, Track: strconv.Itoa(frame)})
			next++
		}
		c.flush()
	}
	s.locked(func() { s.live = wire.FeedID(w.live) })
	ask(liveFeed, w.live, w.frame)
	time.Sleep(warmUp)
	s.locked(func() { s.delays = s.delays[:0] })

	var bursts string
	for range 2 {
		s.locked(func() { s.asked, s.fetched = time.Now(), nil })
		ask(burstFeed, w.burst, w.burstFrame)
		time.Sleep(w.length / 2)
		s.locked(func() {
			if w.burst > 0 {
				bursts += fmt.Sprintf(" | burst %d/%d%s", len(s.fetched), w.burst, quantiles(s.fetched, 0, 50, 100))
			}
		})
	}
	s.locked(func() {
		fmt.Printf("live %d", len(s.delays))
		if len(s.delays) > 0 {
			fmt.Print(quantiles(s.delays, slices.Min(s.delays), 50, 99, 99.9, 100))
		}
		fmt.Printf("%s | quiet %d down %d\n", bursts, s.quiets, s.downs)
	})
}

func quantiles(values []time.Duration, base time.Duration, percents ...float64) (text string) {
	if len(values) == 0 {
		return ""
	}
	slices.Sort(values)
	for _, p := range percents {
		v := values[int(p/100*float64(len(values)-1))] - base
		text += fmt.Sprintf(" p%g=%.0f", p, v.Seconds()*1000)
	}
	return text
}
