package tsout

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"
)

const (
	packetSize, packetBits, payloadSize = astits.MpegTsPacketSize, 8 * packetSize, packetSize - 4

	// ETSI TR 101 290 allows 40 ms between PCRs, 500 ms between tables, and 2 s between service descriptions.
	pcrEvery, tablesEvery, serviceEvery = 30 * ms, 100 * ms, second
	// idleEvery spaces the empty packets of a stream that has nothing to send, so that its PID is not missed.
	idleEvery = second / 2
	// A decoder has 512 bytes for each stream's packets. Those of sound drain at leakRate, and the tables' at half of it.
	leakRate, burstBits = 2_000_000, 2.5 * packetBits
)

// A unit is a PES packet or a section.
type unit struct {
	entry            // what the programme's map must say of it
	data             []byte
	raw              bool // data is the packets' payload as it stands
	key              bool
	from             int64 // when it may be sent
	dts, pts, length int64
	after            *stream // if set, it goes sooner once that stream has begun what is shown at dts
}

func (u unit) bits() int64 {
	const headers = 21
	return int64(len(u.data)+headers+payloadSize-1) / payloadSize * packetBits
}

// A stream is one PID.
type stream struct {
	entry
	pid   uint16
	queue []unit
	rate  int64 // the most bits a second that it is sent at,
	extra int64 // and more for a picture, which must make up for its waits behind the sound

	packer   *packer
	packets  []byte // the rest of the first unit, once that has begun
	counter  byte   // of the last packet
	dts, pts int64  // of the last unit to begin
	credit   float64
	sent     int64 // when its last packet was
	goesOn   bool  // a packet has told receivers that its counter, and any PCR, do not follow what they had before
}

// A multiplex fills one packet after another, and its clock counts them. So every PCR is exact.
type multiplex struct {
	name           string
	rate, nextRate int64 // a new rate starts at a PCR
	now, part      int64 // part is in 1/rate of a tick
	streams        []*stream
	tables

	pcrDue                 int64
	packets, padding, late int64
}

var paddingPacket = append([]byte{0x47, 0x1f, 0xff, 0x10}, bytes.Repeat([]byte{0xff}, payloadSize)...)

func newStream(pid uint16, e entry, rate int64) *stream {
	return &stream{pid: pid, entry: e, rate: rate, counter: 0xf, dts: never, pts: never, packer: newPacker(pid)}
}

// add lists a stream. The first carries the PCR.
func (m *multiplex) add(pid uint16, e entry) *stream {
	s := newStream(pid, e, leakRate)
	m.streams, m.changed, s.sent = append(m.streams, s), true, m.now
	return s
}

func (m *multiplex) begin(now int64) {
	m.now, m.pcrDue = now, now
	m.beginTables()
	for _, s := range m.streams {
		s.sent = now
	}
}

// leap moves the clock past a time in which nothing could be sent. A unit that has begun is still finished, since half of one would be shown damaged.
func (m *multiplex) leap(by int64) {
	m.now, m.pcrDue, m.streams[0].goesOn = m.now+by, m.now+by, false
}

// late reports whether a unit can no longer be sent in time.
func (s *stream) late(u unit, now int64) bool {
	if s.pid == picturePID {
		return u.dts < now+pictureLead/2
	}
	return max(u.dts, u.pts) < now+soundLead/2
}

// dropLate leaves out what is late and has not begun, and reports whether anything was. Pictures go on at a keyframe.
func (s *stream) dropLate(now int64) (dropped bool) {
	begun, broken := min(len(s.packets), 1), false
	s.queue = slices.Concat(s.queue[:begun], slices.DeleteFunc(s.queue[begun:], func(u unit) bool {
		broken = s.late(u, now) || broken && s.pid == picturePID && !u.key
		dropped = dropped || broken
		return broken
	}))
	return dropped
}

// next appends a packet.
func (m *multiplex) next(b []byte) []byte {
	const packetTime = packetBits * second
	m.queueTables()
	if m.now+packetTime/m.rate >= m.pcrDue {
		const pcrByte = 10 // the PCR is the time of this one
		m.part, m.rate, m.pcrDue = m.part*m.nextRate/m.rate, m.nextRate, m.now+pcrEvery
		pcr := (m.part + pcrByte*8*second) * 300 / m.rate
		b = m.streams[0].empty(b, m.now, &astits.ClockReference{Base: (m.now + pcr/300) & timeMask, Extension: pcr % 300})
	} else {
		b = m.payload(b)
	}
	m.packets++
	m.part += packetTime
	m.now, m.part = m.now+m.part/m.rate, m.part%m.rate
	return b
}

// payload appends a packet of a table, or else of the unit that is due first. Pictures have time, so they come last.
func (m *multiplex) payload(b []byte) []byte {
	for _, s := range m.psi {
		if !s.goesOn {
			return s.empty(b, m.now, nil)
		} else if s.ready(m.now) {
			return s.take(b, m.now)
		}
	}
	var best, idle *stream
	for _, s := range m.streams {
		if !s.ready(m.now) || !s.goesOn {
			if m.now-s.sent > idleEvery || !s.goesOn {
				idle = s
			}
		} else if best == nil || best.pid == picturePID || s.pid != picturePID && s.queue[0].dts < best.queue[0].dts {
			best = s
		}
	}
	switch {
	case idle != nil:
		return idle.empty(b, m.now, nil)
	case best == nil:
	case best.queue[0].entry != best.entry:
		best.entry, m.changed = best.queue[0].entry, true
	case m.mapWaits() && best.packets == nil: // a new format follows its map
	default:
		if u := best.queue[0]; len(best.packets) == packetSize && m.now > u.dts && !u.raw {
			m.late++
		}
		return best.take(b, m.now)
	}
	m.padding++
	return append(b, paddingPacket...)
}

func (s *stream) allowed(now int64) float64 {
	return min(s.credit+float64(now-s.sent)*float64(s.rate+s.extra)/second, burstBits)
}

func (s *stream) ready(now int64) bool {
	if len(s.queue) == 0 {
		return false
	}
	u := &s.queue[0]
	return (u.from <= now || u.after != nil && u.after.reached(u.dts)) && s.allowed(now) >= packetBits
}

func (s *stream) reached(at int64) bool { return max(s.pts-at, at-s.pts) < ms || s.dts >= at }

func (s *stream) take(b []byte, now int64) []byte {
	if s.packets == nil {
		s.packets, s.dts, s.pts = s.packer.pack(s.queue[0]), s.queue[0].dts, s.queue[0].pts
	}
	s.credit, s.sent, s.counter = s.allowed(now)-packetBits, now, (s.counter+1)&0xf
	s.packets[3] = s.packets[3]&0xf0 | s.counter
	b = append(b, s.packets[:packetSize]...)
	if s.packets = s.packets[packetSize:]; len(s.packets) == 0 {
		s.queue[0] = unit{}
		s.packets, s.queue = nil, s.queue[1:]
	}
	return b
}

// empty appends a packet with no payload, which the counter does not count.
func (s *stream) empty(b []byte, now int64, pcr *astits.ClockReference) []byte {
	s.credit, s.sent = s.allowed(now), now
	b, s.goesOn = s.packer.appendEmpty(b, s.counter, pcr, !s.goesOn), true
	return b
}
