package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/ingress"
	"github.com/hitless/hitless/internal/media"
)

// The tracks of the one channel.
const (
	channel = "news/one"

	video = iota - 1
	audio
	catalog
)

var trackNames = []string{video: "video", audio: "audio", catalog: "catalog.json"}

const (
	firstSeq    = 100_000 // the number of the group that begins when time does
	payloadSize = 256
	never       = -time.Hour
)

// stamp is what a frame says about itself, for the judge.
type stamp struct{ source, life, track, frame int }

func (s stamp) payload() []byte {
	b := make([]byte, 0, payloadSize)
	for _, v := range []int{s.source, s.life, s.track, s.frame} {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b[:payloadSize]
}

func stampOf(f media.Frame) stamp {
	_, b, _ := f.Split()
	field := func(i int) int { return int(binary.BigEndian.Uint32(b[4*i:])) }
	return stamp{field(0), field(1), field(2), field(3)}
}

// source is an encoder and its connection. Frames are counted from the start of
// time, and frame k is due at skew + k frame intervals.
type source struct {
	*world
	index     int
	name      string
	host      *relay
	cost      uint32
	skew      time.Duration
	wobble    time.Duration // the most that a frame is late by
	batch     int           // frames that it sends at a time
	unstamped bool          // its frames are stamped as they arrive, as lite-04's are
	declares  declaring

	// Faults.
	dead, offline, stalled, halved int
	lag                            time.Duration
	offset                         int // added to group numbers
	renumbered                     bool

	due       int // the latest frame that is due
	next      int // the next to encode
	oldest    int // that a new subscription may get
	stampZero int // the frame whose timestamp is 0

	conn        *ingress.Source
	life        int // counts connections
	hostLife    int
	connectedAt time.Duration
	tracks      [catalog + 1]sourceTrack
	exitedLife  int   // the last connection that it left cleanly
	knownLife   []int // by relay, the last connection that counted there, or at a relay in its reach
	lifeAtExit  int   // the same for the ingress of the latest source to leave cleanly, as it left
}

// sourceTrack is the state of one subscription.
type sourceTrack struct {
	publisher      publisher // outlives the subscription
	muted, omitted int
	pulled, open   bool
	seq            media.Seq      // of the open group
	next           int            // frame to send
	stamp          *time.Duration // of the latest frame that its ingress has read

	// For the judge.
	pulledAt   time.Duration
	onTimeAt   time.Duration         // when this subscription last had a frame on time
	unpaced    bool                  // without timestamps, it ran at half speed too soon, and has not caught up since
	failedAt   time.Duration         // when the track was last anything but healthy
	mutedAt    time.Duration         // or refused, last
	oldCountAt time.Duration         // when its ingress saw the count before this one stop, if that was on time
	sentUntil  map[int]time.Duration // by offset, when it last sent a frame of each count
	countedAt  []time.Duration       // by relay, when it last counted there
}

func (s *source) start() {
	s.due, s.knownLife = -1, make([]int, len(s.relays))
	for t := range s.tracks {
		s.tracks[t].sentUntil = map[int]time.Duration{}
		s.tracks[t].mutedAt, s.tracks[t].countedAt = never, slices.Repeat([]time.Duration{never}, len(s.relays))
	}
	s.startPublisher()
	s.After(s.skew, s.tick)
}

// tick runs once a frame interval.
func (s *source) tick() {
	s.due++
	wait := s.skew + s.frameTime(s.due+1) - s.Elapsed()
	if s.wobble > 0 {
		wait += s.Between(0, s.wobble)
	}
	s.After(wait, s.tick)
	if s.host.Life != s.hostLife || s.host.Node == nil {
		s.forgetConnection()
	}
	if s.dead > 0 || s.stalled > 0 {
		return
	}
	end := s.due + 1 - int(s.lag*time.Duration(s.frames)/s.period)
	if s.halved > 0 {
		end = min(end, s.next+s.due%2)
	}
	s.next = max(s.next, end)
	if s.conn == nil && s.offline == 0 && s.host.Working() {
		s.connect()
	}
	if (s.due+1)%s.batch == 0 {
		for _, t := range []int{video, audio} {
			s.handOver(t)
			s.pump(t)
		}
	}
}

func (s *source) connect() {
	s.life++
	s.hostLife, s.connectedAt = s.host.Life, s.Elapsed()
	s.host.Do(func() {
		var err error
		if s.conn, err = s.host.node.Sources.Attach(s.Now(), channel, s.name, s.cost, puller{s, s.life}); err != nil {
			s.breach("refused", "%s: %v", s.name, err)
			return
		}
		s.declare(video)
		s.declare(audio)
	})
}

// send passes something to the ingress, by way of its socket.
func (s *source) send(call func(conn *ingress.Source, now time.Time)) {
	if conn := s.conn; conn != nil && s.host.Life == s.hostLife {
		s.host.Do(func() { call(conn, s.Now()) })
	}
}

func (s *source) forgetConnection() {
	s.conn = nil
	for t := range s.tracks {
		s.tracks[t].pulled, s.tracks[t].open = false, false
	}
}

func (s *source) leave(clean bool) {
	if clean && s.conn != nil {
		s.exitedLife = s.life
		for _, o := range s.sources {
			o.lifeAtExit = o.knownLife[s.host.Index]
		}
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
	s.skipGroup(video)
	s.skipGroup(audio)
}

// cutShort ends the open groups where they are.
func (s *source) cutShort(finish bool) {
	for _, t := range []int{video, audio} {
		if k := &s.tracks[t]; finish && k.open && s.declares != asLibrary {
			s.shortened[stamp{s.index, s.life, t, k.next - 1}] = s.Elapsed() - k.pulledAt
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
		s.send(func(conn *ingress.Source, now time.Time) { how(conn, now, trackNames[t], seq) })
	}
}

func (s *source) refuse(t int) {
	s.tracks[t].pulled, s.tracks[t].open = false, false
	s.send(func(conn *ingress.Source, now time.Time) { conn.TrackOver(now, trackNames[t], false) })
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
		if s.unstamped && s.halved > 0 && s.Elapsed()-k.pulledAt < pacedAfter*s.period {
			k.unpaced = true
		}
		if (k.next+1)%s.frames == 0 {
			// Without timestamps, an ingress needs two periods on time to learn the length of groups.
			measured := !s.unstamped || k.onTimeAt-k.pulledAt > 2*s.period && !k.unpaced
			s.datable[stamp{s.index, s.life, t, k.next}] = measured && s.Elapsed()-k.onTimeAt < lateForGood ||
				k.publisher.datable[k.next/s.frames]
			s.closeGroup(t, (*ingress.Source).End)
		}
	}
}

// shownSkew is when the source's groups can be seen to begin. Without timestamps that
// is when their first frames are sent.
func (s *source) shownSkew() time.Duration {
	if s.unstamped {
		return s.skew + s.frameTime(s.batch-1) + s.wobble
	}
	return s.skew
}

func (s *source) numberOf(group int) int {
	if s.offset == 0 {
		return firstSeq + group
	}
	return s.offset + group
}

func (s *source) openGroup(t int, seq media.Seq) {
	s.tracks[t].open, s.tracks[t].seq = true, seq
	s.send(func(conn *ingress.Source, now time.Time) { conn.Begin(now, trackNames[t], seq) })
	s.stateBirth(t, seq)
}

// readTime is how long an ingress takes over each frame of a burst.
const readTime = 20 * time.Microsecond

func (s *source) sendFrame(t, frame int) {
	k := s.tracks[t] // as it is now, since the ingress may be paused
	at, seq, payload := (s.frameTime(frame) - s.frameTime(s.stampZero)), k.seq, stamp{s.index, s.life, t, frame}.payload()
	s.send(func(conn *ingress.Source, now time.Time) {
		if s.unstamped {
			at = max(s.Elapsed(), *k.stamp+readTime)
		}
		delta := at.Microseconds()
		if frame%s.frames > 0 {
			delta -= k.stamp.Microseconds()
		}
		*k.stamp = at
		conn.Frame(now, trackNames[t], seq, media.AppendFrame(nil, delta, payload))
	})
}

// subscribed answers a subscription, from the latest group on.
func (s *source) subscribed(t int) {
	k := &s.tracks[t]
	if k.omitted > 0 {
		s.refuse(t)
		return
	}
	k.pulled, k.open, k.unpaced, k.pulledAt, k.onTimeAt, k.stamp = true, false, false, s.Elapsed(), never, new(time.Duration)
	s.declare(t)
	s.send(func(conn *ingress.Source, _ time.Time) {
		conn.Info(trackNames[t], media.Info{Timescale: 1e6, Unstamped: s.unstamped})
	})
	if t == catalog {
		s.openGroup(t, 0)
		s.sendFrame(t, 0)
		s.closeGroup(t, (*ingress.Source).End)
		return
	}
	k.next = max(s.oldest, (s.sendable(t)-1)/s.frames*s.frames)
	if p := &k.publisher; s.declares == asLibrary && p.handed%s.frames == 0 {
		k.next = max(k.next, p.handed) // the library sends no group that is already whole
	}
	if s.stalled == 0 {
		s.pump(t)
	}
}

// healthy reports whether a track is there for the asking, and on time.
func (s *source) healthy(t int) bool {
	k := &s.tracks[t]
	return s.conn != nil && s.host.Life == s.hostLife && s.stalled+s.halved+k.muted+k.omitted == 0 && s.lag == 0 &&
		s.next == s.due+1 && s.oldest <= s.next && (!k.pulled || k.next <= s.next)
}

// puller takes the ingress's requests to one connection of a source.
type puller struct {
	source *source
	life   int
}

func (p puller) later(track string, do func(t int)) {
	p.source.After(time.Millisecond, func() {
		if p.source.life == p.life && p.source.conn != nil {
			do(slices.Index(trackNames, track))
		}
	})
}

func (p puller) Pull(track string) { p.later(track, p.source.subscribed) }

func (p puller) Release(track string) {
	p.later(track, func(t int) { p.source.tracks[t].pulled, p.source.tracks[t].open = false, false })
}

func (p puller) Replaced() {}
