package core_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/ingress"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/sim/simnet"
	"github.com/hitless/hitless/internal/status"
	"github.com/hitless/hitless/internal/wire"
)

const (
	period    = 2 * time.Second
	frames    = 60
	frameTime = period / frames
	firstSeq  = 100_000
	track     = "video"
	// packedAt is the relay with the active sources of half the channels.
	packedAt = 2
)

// world is a mesh of cores with many channels, in virtual time. Package sim
// judges the promises on one channel; this counts what hundreds cost together.
type world struct {
	*simnet.Net
	sources  []*source
	packed   []*source // the active ones at packedAt
	viewers  []*viewer
	crossing *crossings
}

type shape struct {
	regions, relays, channels int
	watched                   float64 // the share of the channels that each relay has viewers of
}

func newWorld(t *testing.T, size shape, seed uint64) *world {
	w := &world{Net: simnet.New(simnet.Regions(size.regions, size.relays), rand.New(rand.NewPCG(seed, 0))), crossing: newCrossings()}
	w.TickEvery, w.Sent = core.TickEvery, w.crossing.see
	w.Boot = func(h *simnet.Host) simnet.Node {
		return relay{core.New(core.Config{
			Name: h.Name, Incarnation: w.Rand.Uint64(), Send: h.Send, Directory: noDirectory{}, OnSwitch: func(status.Switch) {},
		})}
	}
	w.Around = func(h *simnet.Host, step func()) {
		step()
		nodeOf(h).Settle(w.Now())
	}
	w.Refused = func(h *simnet.Host, peer string, err error) { t.Errorf("%s from %s: %v", h.Name, peer, err) }
	for _, h := range w.Hosts {
		h.Start()
	}
	for i := range size.channels {
		main, backup := w.addChannel(size, i)
		for _, h := range w.Hosts {
			if w.Rand.Float64() < size.watched {
				w.addViewer(t, h, main, backup)
			}
		}
	}
	return w
}

// addChannel packs every other channel on a few relays, with staggered groups. The rest
// are aligned, and spread over the relays that are neither those nor gateways.
func (w *world) addChannel(size shape, i int) (main, backup *source) {
	at := func(region, relay int) *simnet.Host { return w.Hosts[region%size.regions*size.relays+relay] }
	main = &source{world: w, channel: fmt.Sprint("tv/", i), name: "main", start: period}
	backup = &source{world: w, channel: main.channel, name: "backup", cost: 100}
	if i%2 == 0 {
		main.start += period * time.Duration(i) / time.Duration(size.channels)
		main.host, backup.host = at(0, packedAt), at(1+i/2%2, packedAt)
		w.packed = append(w.packed, main)
	} else {
		region, others := w.Rand.IntN(size.regions), size.relays-packedAt-1
		main.host, backup.host = at(region, packedAt+1+w.Rand.IntN(others)), at(region+1, packedAt+1+w.Rand.IntN(others))
	}
	backup.start = main.start + w.Between(-200*time.Millisecond, 200*time.Millisecond)
	for _, s := range []*source{main, backup} {
		w.sources = append(w.sources, s)
		w.After(s.start, s.tick)
	}
	return main, backup
}

type relay struct{ *core.Node }

func (r relay) LinkQuiet(_ time.Time, peer string, quiet bool) { r.Feeds.LinkQuiet(peer, quiet) }

func nodeOf(h *simnet.Host) *core.Node { return h.Node.(relay).Node }

// source is an encoder and its connection. Frame k is due k frame times after start.
type source struct {
	world         *world
	host          *simnet.Host
	channel, name string
	cost          uint32
	start         time.Duration

	dead  bool
	speed func(due, made int) int // how many frames it has made by now; nil for all that are due

	due, made, sent int
	conn            *ingress.Source
	hostLife        int
	pulled          bool
	pulls           int
}

func (s *source) tick() {
	s.due++
	s.world.After(s.start+period*time.Duration(s.due)/frames-s.world.Elapsed(), s.tick)
	if s.speed == nil {
		s.made = s.due
	} else {
		s.made = s.speed(s.due, s.made)
	}
	if s.host.Node == nil || s.host.Life != s.hostLife {
		s.conn, s.pulled, s.hostLife = nil, false, s.host.Life
	}
	if !s.dead && s.host.Working() {
		s.host.Do(s.send)
	}
}

func (s *source) send() {
	now := s.world.Now()
	if s.conn == nil {
		s.conn, _ = nodeOf(s.host).Sources.Attach(now, s.channel, s.name, s.cost, s)
	}
	for ; s.pulled && s.sent < s.made; s.sent++ {
		seq, delta := media.Seq(firstSeq+s.sent/frames), int64(1)
		if s.sent%frames == 0 {
			s.conn.Begin(now, track, seq)
			delta = int64(s.sent)
		}
		s.conn.Frame(now, track, seq, media.AppendFrame(nil, delta, []byte{0}))
		if (s.sent+1)%frames == 0 {
			s.conn.End(now, track, seq)
		}
	}
}

func (s *source) kill() {
	if conn := s.conn; conn != nil {
		s.host.Do(func() { conn.Leave(s.world.Now(), false) })
	}
	s.dead, s.conn, s.pulled = true, nil, false
}

// end returns when a group's last frame is due.
func (s *source) end(seq media.Seq) time.Duration {
	return s.start + period*time.Duration(seq+1-firstSeq) - frameTime
}

func (s *source) Pull(name string) {
	if name != track {
		return
	}
	s.pulls++
	s.world.After(time.Millisecond, func() {
		s.host.Do(func() {
			if s.conn != nil {
				s.pulled, s.sent = true, (s.made-1)/frames*frames
				s.conn.Info(track, media.Info{Timescale: uint64(time.Second / frameTime)})
				s.send()
			}
		})
	})
}

func (s *source) Release(name string) { s.pulled = s.pulled && name != track }
func (s *source) Replaced()           {}

// viewer stands for all the viewers of one channel at one relay.
type viewer struct {
	host         *simnet.Host
	main, backup *source

	last             media.Seq
	source           string
	late             time.Duration // the last group
	skipped, changes int
	stale, refused   int
	usual, worst     time.Duration
}

func (w *world) addViewer(t *testing.T, h *simnet.Host, main, backup *source) {
	v := &viewer{host: h, main: main, backup: backup}
	w.viewers = append(w.viewers, v)
	w.After(w.Between(2*period, 4*period), func() {
		h.Do(func() {
			if _, err := nodeOf(h).Watch(w.Now(), main.channel, track, media.DefaultBudget, v); err != nil {
				t.Error(err)
			}
		})
	})
}

func (v *viewer) Deliver(g *media.Group) {
	if v.last != 0 {
		v.skipped += int(g.Seq - v.last - 1)
		if g.Source != v.source {
			v.changes++
		}
	}
	now := v.main.world.Elapsed()
	v.last, v.source, v.late = g.Seq, g.Source, now-max(v.main.end(g.Seq), v.backup.end(g.Seq))
	v.worst = max(v.worst, v.late)
	if now-min(v.main.end(g.Seq), v.backup.end(g.Seq))+period-frameTime > media.DefaultBudget {
		v.stale++
	}
}

// calibrate takes the time that groups now need from the main source as no part of a hit.
func (v *viewer) calibrate() {
	v.usual, v.worst, v.changes = v.late+max(v.backup.start-v.main.start, 0), 0, 0
}

func (v *viewer) hit() time.Duration { return max(v.worst-v.usual, 0) }

func (v *viewer) Signal(c port.Condition, _ string) {
	if c > port.CutOff {
		v.refused++
	}
}

func (*viewer) Info(media.Info)           {}
func (*viewer) Open(media.Seq, time.Time) {}
func (*viewer) Append(media.Frame)        {}
func (*viewer) Cut()                      {}

// crossings reads the links, and counts the frames that cross one again for the same source and hop list.
type crossings struct {
	feeds            map[feedEnd]*crossingFeed
	sent             map[crossingGroup]*int // one past the highest frame that has crossed
	frames, repeated int
}

type feedEnd struct {
	from, to *simnet.Host
	id       wire.FeedID
}

type crossingFeed struct {
	name string
	open map[wire.Tag]*cursor
}

type cursor struct {
	next int
	sent *int
}

type crossingGroup struct {
	feed string
	life wire.Life
	seq  media.Seq
}

func newCrossings() *crossings {
	return &crossings{feeds: map[feedEnd]*crossingFeed{}, sent: map[crossingGroup]*int{}}
}

func (c *crossings) see(from, to *simnet.Host, m wire.Message) {
	switch m := m.(type) {
	case wire.Subscribe:
		name := fmt.Sprintln(m.Channel, m.Source, from.Name, from.Life, strings.Join(m.Hops, " "), to.Life)
		c.feeds[feedEnd{to, from, m.ID}] = &crossingFeed{name, map[wire.Tag]*cursor{}}
	case wire.Begin:
		f := c.feeds[feedEnd{from, to, m.ID}]
		group := crossingGroup{f.name, m.Life, m.Seq}
		if c.sent[group] == nil {
			c.sent[group] = new(int)
		}
		f.open[wire.Tag(m.Seq)] = &cursor{m.Skip, c.sent[group]}
	case wire.Frame:
		at := c.feeds[feedEnd{from, to, m.ID}].open[m.Tag]
		if c.frames++; at.next < *at.sent {
			c.repeated++
		}
		at.next++
		*at.sent = max(*at.sent, at.next)
	}
}
