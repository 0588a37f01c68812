package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

const never = -time.Hour

// catalogName is that of the state track which every channel has, after those of the scenario.
const catalogName = "catalog.json"

// channel is what a channel's sources and viewers share.
type channel struct {
	*world
	spec    *plan.Channel
	period  time.Duration
	frames  int      // in a group
	names   []string // of its tracks
	catalog int      // the index of the last
	sources []*source
	// endings holds what was known of each group that a source finished, by its last frame.
	endings  map[stamp]record.Note
	lastWord status.Take // the latest take that any relay has confirmed
}

func (w *world) addChannels() {
	for _, spec := range w.plan.Channels {
		w.channels = append(w.channels, &channel{
			world: w, spec: spec, period: spec.Group, frames: spec.Frames,
			names: append(slices.Clone(spec.Tracks), catalogName), catalog: len(spec.Tracks), endings: map[stamp]record.Note{},
		})
	}
	for _, spec := range w.plan.Sources {
		c := w.channels[spec.Channel.Index]
		s := &source{
			channel: c, Source: spec, host: w.relays[spec.Relays[0]], begins: spec.Nominal(0, 0), tracks: make([]sourceTrack, len(c.names)),
			sent: &record.Sent{Down: make([]record.Periods, len(c.names)), Ambiguous: make([]record.Periods, len(c.names)), Ends: map[record.TrackGroup]time.Duration{}},
		}
		c.sources, w.sources = append(c.sources, s), append(w.sources, s)
		w.result.Simulation.Sources = append(w.result.Simulation.Sources, s.sent)
	}
}

func (c *channel) frameTime(frame int) time.Duration {
	return c.period * time.Duration(frame) / time.Duration(c.frames)
}

// stamp is what a frame says about itself. Its source is an index in the plan.
type stamp struct{ source, life, track, frame int }

func (s stamp) payload(size int) []byte {
	b := make([]byte, 0, size)
	for _, v := range []int{s.source, s.life, s.track, s.frame} {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b[:size]
}

func stampOf(f media.Frame) stamp {
	_, b, _ := f.Split()
	if string(b[4:8]) == stampBox {
		b = b[8:]
	}
	field := func(i int) int { return int(binary.BigEndian.Uint32(b[4*i:])) }
	return stamp{field(0), field(1), field(2), field(3)}
}

// source is an encoder and its connection. Frames are counted from the start of
// time, and frame k is due k frame intervals after it begins.
type source struct {
	*channel
	*plan.Source
	host   *relay
	begins time.Duration
	sent   *record.Sent

	// Faults.
	dead, offline, stalled int
	slowed                 []*plan.Fault
	lag                    time.Duration
	offset                 int // the number of group 0, once it has been renumbered

	due       int // the latest frame that is due
	next      int // the next to encode
	oldest    int // that a new subscription may get
	stampZero int // the frame whose timestamp is 0

	conn     *ingress.Source
	life     int // counts connections
	hostLife int
	tracks   []sourceTrack
	events   eventSource
	paired   bool // a relay has told its library of a partner
}

// sourceTrack is the state of one subscription.
type sourceTrack struct {
	publisher      publisher // outlives the subscription
	muted, omitted int
	pulled, open   bool
	idle, awaited  bool           // it had no group when it was asked, and has sent none; it was seen to run until its first
	seq            media.Seq      // of the open group
	next           int            // frame to send
	stamp          *time.Duration // of the latest frame that its ingress has read

	// For the record.
	pulls      int
	cuts       int // groups that it has finished early
	pulledAt   time.Duration
	onTimeAt   time.Duration         // when this subscription last had a frame on time
	unpaced    bool                  // without timestamps, it ran at half speed too soon, and has not caught up since
	failedAt   time.Duration         // when the track was last anything but healthy
	oldCountAt time.Duration         // when its ingress saw the count before this one stop, if that was on time
	sentUntil  map[int]time.Duration // by offset, when it last sent a frame of each count
}

func (s *source) start() {
	// A source that is ahead of the scenario's clock has missed the start of its first group.
	for s.due = -1; s.begins+s.frameTime(s.due+1) < 0; s.due++ {
		s.oldest, s.next = s.frames, s.frames
	}
	for t := range s.tracks {
		s.tracks[t].sentUntil = map[int]time.Duration{}
	}
	s.startPublisher()
	s.After(s.begins+s.frameTime(s.due+1), s.tick)
}

// tick runs once a frame interval.
func (s *source) tick() {
	s.due++
	wait := s.begins + s.frameTime(s.due+1) - s.Elapsed()
	if s.Jitter > 0 {
		wait += s.Between(0, s.Jitter)
	}
	s.After(wait, s.tick)
	if s.host.Life != s.hostLife || s.host.Node == nil {
		s.forgetConnection()
	}
	if s.dead > 0 || s.stalled > 0 {
		return
	}
	end := s.due + 1 - int(s.lag*time.Duration(s.frames)/s.period)
	for _, f := range s.slowed {
		end = min(end, s.next+int(float64(s.due+1)*float64(f.Speed))-int(float64(s.due)*float64(f.Speed)))
	}
	s.next = max(s.next, end)
	if s.conn == nil && s.offline == 0 && s.host.Working() {
		s.connect()
	}
	s.hearOfPartner()
	defer s.makeEvents()
	if (s.due+1)%s.Batch == 0 {
		for t := range s.catalog {
			s.handOver(t)
			s.pump(t)
		}
	}
}

func (s *source) connect() {
	s.life++
	s.hostLife, s.sent.Connects = s.host.Life, append(s.sent.Connects, s.Elapsed())
	s.host.Do(func() {
		var err error
		if s.conn, err = s.host.node.Sources.Attach(s.Now(), s.spec.Path, s.Name, uint32(s.Cost), puller{s, s.life, s.paired}); err != nil {
			s.breach("refused", "%s: %v", s.Name, err)
			return
		}
		for t := range s.catalog {
			s.declare(t)
		}
	})
}

// send passes something to the ingress, by way of its socket.
func (s *source) send(call func(conn *ingress.Source, now time.Time)) {
	if conn := s.conn; conn != nil && s.host.Life == s.hostLife {
		s.host.Do(func() { call(conn, s.Now()) })
	}
}

func (s *source) forgetConnection() {
	s.conn, s.events.pulled = nil, nil
	for t := range s.tracks {
		s.tracks[t].pulled, s.tracks[t].open = false, false
	}
}

func (s *source) leave(clean bool) {
	if clean && s.conn != nil {
		s.sent.Exits = append(s.sent.Exits, s.Elapsed())
	}
	s.send(func(conn *ingress.Source, now time.Time) { conn.Leave(now, clean) })
	s.forgetConnection()
}

func (s *source) kill() {
	s.dead++
	s.leave(false)
}

func (s *source) revive() {
	s.dead--
	s.jump()
	s.stampZero = s.next
	s.startPublisher()
}

func (s *source) groupAfter(frame int) int { return (frame + s.frames - 1) / s.frames * s.frames }

// jump drops everything before the next group that is due.
func (s *source) jump() {
	s.next = s.groupAfter(max(s.next, s.due+1))
	s.oldest = s.next
	for t := range s.catalog {
		s.skipGroup(t)
	}
}

// cutShort ends the open groups where they are.
func (s *source) cutShort(finish bool) {
	for t := range s.catalog {
		if k := &s.tracks[t]; finish && k.open && !s.usesLibrary() {
			// A source that lacks one frame again and again may have a count that varies, and one that is always short a wrong one.
			lacking := s.URL && k.cuts < 2 && (k.cuts == 0 || k.next%s.frames != s.frames-1)
			k.cuts++
			sent := k.next % s.frames
			short := sent > 1 && s.frameTime(s.frames-sent) >= maxSkew || s.Elapsed()-k.pulledAt >= usualAfter*s.period
			s.endings[stamp{s.Index, s.life, t, k.next - 1}] = record.Note{Short: short, Lacking: lacking, Undated: true}
			s.closeGroup(t, (*ingress.Source).End)
		}
		s.skipGroup(t)
	}
	s.oldest = s.groupAfter(s.next)
}

func (s *source) skipGroup(t int) {
	s.closeGroup(t, (*ingress.Source).Abort)
	k := &s.tracks[t]
	k.next, k.publisher.handed = s.groupAfter(s.next), s.groupAfter(s.next)
}

func (s *source) closeGroup(t int, how func(*ingress.Source, time.Time, string, media.Seq)) {
	if k := &s.tracks[t]; k.open {
		seq := k.seq
		k.open = false
		s.send(func(conn *ingress.Source, now time.Time) { how(conn, now, s.names[t], seq) })
	}
}

func (s *source) refuse(t int) {
	s.tracks[t].pulled, s.tracks[t].open = false, false
	s.send(func(conn *ingress.Source, now time.Time) { conn.TrackOver(now, s.names[t], false) })
}

// pump sends what a subscription lacks.
func (s *source) pump(t int) {
	k := &s.tracks[t]
	for ; k.pulled && k.muted == 0 && k.next < s.sendable(t); k.next++ {
		if k.next%s.frames == 0 {
			s.openGroup(t, media.Seq(s.numberOf(k.next/s.frames)))
		}
		s.sendFrame(t, k.next)
		k.sentUntil[s.offset] = s.Elapsed()
		if k.next == s.due {
			k.onTimeAt, k.unpaced = s.Elapsed(), false
		}
		if s.Unstamped && len(s.slowed) > 0 && s.Elapsed()-k.pulledAt < pacedAfter*s.period {
			k.unpaced = true
		}
		if (k.next+1)%s.frames == 0 {
			// Without timestamps, an ingress needs two periods on time to learn the length of groups.
			measured := !s.Unstamped || k.onTimeAt-k.pulledAt > 2*s.period && !k.unpaced
			dated := measured && s.Elapsed()-k.onTimeAt < lateForGood ||
				k.publisher.datable[k.next/s.frames]
			s.endings[stamp{s.Index, s.life, t, k.next}] = record.Note{Undated: !dated}
			if id := (record.TrackGroup{Track: t, Group: k.next / s.frames}); s.sent.Ends[id] == 0 {
				s.sent.Ends[id] = s.Elapsed()
			}
			s.closeGroup(t, (*ingress.Source).End)
		}
	}
}

// shownSkew is when the source's groups can be seen to begin. Without timestamps that
// is when their first frames are sent.
func (s *source) shownSkew() time.Duration {
	if s.Unstamped {
		return s.begins + s.frameTime(s.Batch-1) + s.Jitter
	}
	return s.begins
}

func (s *source) numberOf(group int) int {
	if s.offset == 0 {
		return plan.FirstSeq + group
	}
	return s.offset + group
}

// idleShows is how long an ingress takes to see, by its pings, that a source runs and has no group.
const idleShows = 400 * time.Millisecond

func (s *source) openGroup(t int, seq media.Seq) {
	k := &s.tracks[t]
	if k.open, k.seq = true, seq; k.idle {
		k.idle, k.awaited = false, s.Elapsed()-k.pulledAt >= idleShows && s.host.Working()
	}
	s.send(func(conn *ingress.Source, now time.Time) { conn.Begin(now, s.names[t], seq) })
	s.stateBirth(t, seq)
}

// readTime is how long an ingress takes over each frame of a burst.
const readTime = 20 * time.Microsecond

func (s *source) sendFrame(t, frame int) {
	k := s.tracks[t] // as it is now, since the ingress may be paused
	at, seq, payload := (s.frameTime(frame) - s.frameTime(s.stampZero)), k.seq, stamp{s.Index, s.life, t, frame}.payload(s.spec.FrameSize(0, frame%s.frames))
	if frame%s.frames == 0 {
		payload = s.withLook(t, frame/s.frames, payload)
	}
	s.send(func(conn *ingress.Source, now time.Time) {
		if s.Unstamped {
			at = max(s.Elapsed(), *k.stamp+readTime)
		}
		delta := at.Microseconds()
		if frame%s.frames > 0 {
			delta -= k.stamp.Microseconds()
		}
		*k.stamp = at
		conn.Frame(now, s.names[t], seq, media.AppendFrame(nil, delta, payload))
	})
}

// subscribed answers a subscription, from the latest group on.
func (s *source) subscribed(t int) {
	k := &s.tracks[t]
	if k.omitted > 0 {
		s.refuse(t)
		return
	}
	k.pulls++
	k.pulled, k.open, k.unpaced, k.pulledAt, k.onTimeAt, k.stamp = true, false, false, s.Elapsed(), never, new(time.Duration)
	s.declare(t)
	s.send(func(conn *ingress.Source, _ time.Time) {
		conn.Info(s.names[t], media.Info{Timescale: 1e6, Unstamped: s.Unstamped})
	})
	if t == s.catalog {
		s.openGroup(t, 0)
		s.sendFrame(t, 0)
		s.closeGroup(t, (*ingress.Source).End)
		return
	}
	k.next = max(s.oldest, (s.sendable(t)-1)/s.frames*s.frames)
	if p := &k.publisher; s.usesLibrary() && p.handed%s.frames == 0 {
		k.next = max(k.next, p.handed) // the library sends no group that is already whole
	}
	if k.idle, k.awaited = s.stalled == 0 && (k.muted > 0 || k.next >= s.sendable(t)), false; s.stalled == 0 {
		s.pump(t)
	}
}

// healthy reports whether a track is there for the asking, and on time.
func (s *source) healthy(t int) bool {
	k := &s.tracks[t]
	return s.conn != nil && s.host.Life == s.hostLife && s.stalled+len(s.slowed)+k.muted+k.omitted == 0 && s.lag == 0 &&
		s.next == s.due+1 && s.oldest <= s.next && (!k.pulled || k.next <= s.next)
}

// puller takes the ingress's requests to one connection of a source.
type puller struct {
	source *source
	life   int
	paired bool // as it said when it connected
}

func (p puller) later(track string, do func(t int), doEvents func(track string)) {
	p.source.After(time.Millisecond, func() {
		switch {
		case p.source.life != p.life || p.source.conn == nil:
		case p.source.holdsEvents(track):
			doEvents(track)
		default:
			do(slices.Index(p.source.names, track))
		}
	})
}

func (p puller) Pull(track string) { p.later(track, p.source.subscribed, p.source.pullEvents) }

func (p puller) Release(track string) {
	p.later(track, func(t int) { p.source.tracks[t].pulled, p.source.tracks[t].open = false, false }, p.source.releaseEvents)
}

// Awaited implements contract.Awaiter.
func (p puller) Awaited(track string) bool {
	return p.source.life == p.life && p.source.tracks[slices.Index(p.source.names, track)].awaited
}

func (p puller) Replaced() {}
