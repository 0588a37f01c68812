package promises

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
)

const (
	frameGap   = 40 * time.Millisecond
	heavyFrame = 2500 // 500 kbit/s
)

// afresh, as a source's first number, makes it count from 0 whenever it starts.
const afresh = 1 << 63

// channel says how a channel's sources behave.
type channel struct {
	name     string
	library  bool    // publish through the client package
	declares bool    // its period: in TrackConfig, or else in its URL
	legacy   bool    // lite-04, which has no timestamps
	stamp    clock   // of its frames; media time if nil
	shape    shape   // of its video groups; evenly full if nil
	first    uint64  // the number of slot 0
	audio    int     // frames in an audio group; 0 for no audio
	patient  bool    // a viewer with a long budget shares its tracks
	small    bool    // its frames are tiny, so that a crowd is cheap to serve
	heavy    bool    // its frames are all of heavyFrame bytes
	uplink   float64 // if set, its video has 3 Mbit/s, and each of its sources a line of so many times that
	fixed    bool    // its phase and skew are given, and not drawn by the seed
	scheme   string  // of its sources
	skew     Time    // of the backup
	phase    Time    // when slot 0 begins
}

// moment is when a frame is made, in each of the ways that a source could count.
type moment struct {
	media, inGroup, sent Time
	frames               int // before it, since slot 0
}

// A clock gives a frame's timestamp.
type clock func(moment) Time

func asSent(m moment) Time { return m.sent }

// A shape says how many frames a group has, how far apart, and how many are sent at a time.
type shape func(slot int) (frames int, gap Time, batch int)

// tracks gives the frames in a group, by track.
func (c *channel) tracks() map[string]int {
	if c.audio == 0 {
		return map[string]int{"video": 50}
	}
	return map[string]int{"video": 50, "audio": c.audio}
}

// outlet takes the groups of one track; *client.Track is one.
type outlet interface {
	Begin(seq uint64) error
	Write(timestamp int64, payload []byte) error
	Finish() error
	Abort()
}

// source is one Life. Its last fields are guarded by the world's lock.
type source struct {
	w       *world
	ch      *channel
	id      int
	life    *Life
	first   uint64
	cancel  context.CancelFunc
	encoder sync.WaitGroup
	catalog outlet
	hangUp  func(clean bool)
	redial  func() // breaks a stock source's connection; guarded by the world's lock

	stalled  map[string]bool // by track; "" is all
	lag      Time
	skipTo   Time // what was due before this is dropped
	stopAt   Time // no group that is due after this begins
	steadily Time
	shorten  bool // its next group of video is finished half way
}

func (w *world) startSource(ch *channel, life *Life, first uint64) *source {
	ctx, cancel := context.WithCancel(w.ctx)
	life.Channel, life.Span, life.Sent = ch.name, Span{w.now(), Forever}, map[string][]Sent{}
	life.Declared, life.NoClock = ch.declares, ch.legacy && !ch.declares
	if life.Name != "main" {
		life.Skew = ch.skew
	}
	s := &source{w: w, ch: ch, life: life, first: first, cancel: cancel,
		stalled: map[string]bool{}, skipTo: life.From - life.Resends, stopAt: Forever, steadily: life.From}
	w.locked(func() { s.id, w.rec.Lives = len(w.rec.Lives), append(w.rec.Lives, life) })
	cost := uint32(0)
	if life.Name != "main" {
		cost = 100
	}
	connect := s.publishStock
	if ch.library {
		connect = s.publishLibrary
	}
	add := connect(cost)
	s.catalog = add(Catalog)
	s.describe()
	for track, frames := range ch.tracks() {
		out := add(track)
		s.encoder.Go(func() { s.encode(ctx, track, frames, out) })
	}
	return s
}

// describe sends the source's next catalog.
func (s *source) describe() {
	var slot int
	s.w.locked(func() {
		slot = len(s.life.Sent[Catalog])
		s.life.Sent[Catalog] = append(s.life.Sent[Catalog], Sent{Slot: slot, Span: Span{s.w.now(), s.w.now()}})
	})
	s.w.must(s.catalog.Begin(uint64(slot)))
	s.w.must(s.catalog.Write(0, label{life: s.id, slot: slot, count: 1}.payload(Catalog, 200)))
	s.w.must(s.catalog.Finish())
}

func (s *source) url(relay string) string {
	return s.ch.scheme + "://" + s.w.mesh.Relay(relay).Addr + "/"
}

func (s *source) publishLibrary(cost uint32) func(string) outlet {
	relays := []string{s.url(s.life.Relay)}
	if s.life.Spare != "" {
		relays = append(relays, s.url(s.life.Spare))
	}
	if s.ch.uplink > 0 {
		relays = s.w.throughUplink(relays, s.ch.uplink)
	}
	p, err := client.NewPublisher(client.PublisherConfig{
		Mesh:    client.Mesh{Relays: relays, InOrder: len(relays) > 1, TLS: anyCertificate},
		Channel: s.ch.name, Source: s.life.Name, Cost: cost,
	})
	s.w.must(err)
	context.AfterFunc(s.w.ctx, p.Abort)
	s.hangUp = func(clean bool) {
		if clean {
			_ = p.Close(s.w.ctx) // if no relay was told, viewers get unavailable, which is allowed
		}
		p.Abort()
	}
	return func(name string) outlet {
		cfg := client.TrackConfig{Name: name}
		if s.ch.declares {
			cfg.Period = Time(s.ch.tracks()[name]) * frameGap
		}
		t, err := p.AddTrack(cfg)
		s.w.must(err)
		return t
	}
}

// encode makes one track's groups. An outlet fails only once its source has stopped.
func (s *source) encode(ctx context.Context, track string, frames int, out outlet) {
	skew, first := s.life.Skew, s.first
	for slot := 0; ctx.Err() == nil; slot++ {
		begins := s.ch.phase + Time(slot*frames)*frameGap
		count, gap, batch := frames, frameGap, 1
		if track == "video" && s.ch.shape != nil {
			count, gap, batch = s.ch.shape(slot)
		}
		sent := Sent{Slot: slot, Due: begins, Covers: gap}
		for i := range count {
			due := begins + skew + Time(i-i%batch+batch-1)*gap
			if !s.await(ctx, track, begins+skew, due) {
				out.Abort()
				break
			}
			now, size := s.w.now(), 200+slot*i%1500
			if s.ch.small {
				size = 64
			}
			if i == 0 {
				if first == afresh {
					first = -uint64(slot)
				}
				sent.Seq, sent.From, size = first+uint64(slot), now, 200*frames
				_ = out.Begin(sent.Seq)
			}
			if s.ch.heavy {
				size = heavyFrame
			} else if s.ch.uplink > 0 {
				size = broadcastFrame
			}
			stamp := Time(sent.Seq)*Time(frames)*frameGap + Time(i)*gap
			if s.ch.stamp != nil {
				stamp = s.ch.stamp(moment{stamp, Time(i) * gap, now - s.life.From, slot*frames + i})
			}
			_ = out.Write(stamp.Microseconds(), label{s.id, slot, i, count}.payload(track, size))
			if track == "video" && i == count/2 && s.cutsShort() {
				if s.ch.library && s.ch.declares {
					out.Abort() // it has declared that it finishes only whole groups
				} else {
					_ = out.Finish()
				}
				break
			}
			if i == count-1 {
				s.w.locked(func() {
					sent.To, sent.Steadily = now, s.steadily
					s.life.Sent[track] = append(s.life.Sent[track], sent)
				})
				_ = out.Finish()
			}
		}
		var stop bool
		s.w.locked(func() { stop = begins+skew+Time(frames)*frameGap > s.stopAt })
		if stop {
			return
		}
	}
}

func (s *source) cutsShort() (cuts bool) {
	s.w.locked(func() { cuts, s.shorten = s.shorten, false })
	return cuts
}

// await waits for a frame's turn, and reports whether its group is still wanted.
func (s *source) await(ctx context.Context, track string, begins, due Time) bool {
	for {
		var wait Time
		var dropped bool
		s.w.locked(func() {
			wait, dropped = due+s.lag-s.w.now(), begins < s.skipTo
			if s.stalled[""] || s.stalled[track] {
				wait = frameGap
			}
		})
		if dropped || wait <= 0 {
			return !dropped && ctx.Err() == nil
		}
		if !sleep(ctx, min(wait, frameGap)) {
			return false
		}
	}
}

// disturb changes the source's pace.
func (s *source) disturb(change func()) {
	s.w.locked(func() { change(); s.steadily = s.w.now() })
}

func (s *source) stall()      { s.disturb(func() { s.stalled[""] = true }) }
func (s *source) stallVideo() { s.disturb(func() { s.stalled["video"] = true }) }
func (s *source) short()      { s.disturb(func() { s.shorten = true }) }
func (s *source) backlog()    { s.disturb(func() { clear(s.stalled); s.lag = 0 }) }
func (s *source) jump()       { s.disturb(func() { clear(s.stalled); s.lag, s.skipTo = 0, s.w.now() }) }

// lag stalls a source for d, after which it keeps pace that much later.
func lag(d Time) func(*source) {
	return func(s *source) { s.w.locked(func() { s.lag, s.steadily = s.lag+d, s.w.now()+d }) }
}

// reconnect breaks a stock source's connection, while its encoder goes on.
func (s *source) reconnect() {
	var redial func()
	s.disturb(func() { redial = s.redial })
	if redial != nil {
		redial()
	}
}

func (s *source) kill() {
	s.w.locked(func() { s.life.To = s.w.now() })
	s.cancel()
	s.hangUp(false)
}

// finish ends cleanly after the groups in progress.
func (s *source) finish() {
	s.w.locked(func() { s.stopAt = s.w.now() })
	s.w.tasks.Go(func() {
		s.encoder.Wait()
		s.w.locked(func() { s.life.To, s.life.Clean = s.w.now(), true })
		s.hangUp(true)
	})
}
