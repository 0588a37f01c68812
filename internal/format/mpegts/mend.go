// Package mpegts passes on what MPEG-TS's continuity counters know of a feed's losses, which ffmpeg would keep to itself.
//
// At a jump in a counter, ffmpeg drops the picture that it is collecting, even a whole one before a
// splice. Nor does its MP4 tell a picture that was lost from one that was never made.
package mpegts

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Mend copies a feed until it ends. Where the counter of an H.264 or H.265 stream jumps, it hides the jump if
// the picture before is whole, and adds a fmp4.BreakUnit. It also adds one where another counter jumps across
// a pause in the pictures. Otherwise it changes only those streams' counters,
// and leaves out what lies between packets, and media that comes twice.
func Mend(out io.Writer, in io.Reader) error {
	w := bufio.NewWriter(out)
	r := reader{in: bufio.NewReader(in), beforeWait: w.Flush}
	streams, others, seen := map[int]*stream{}, map[int]count{}, map[int]*repeats{}
	for n := 1; ; n++ {
		p, err := r.next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if seen[p.pid()] == nil && p.startsPES() {
			seen[p.pid()] = &repeats{contents: map[uint64]int{}}
		}
		if r := seen[p.pid()]; r != nil && p.hasPayload() && !p.damaged() && r.has(p) {
			continue
		}
		if streams[p.pid()] == nil && p.opensPicture() {
			streams[p.pid()] = &stream{in: p.counter() - 1, out: p.counter() - 1}
		}
		if s := streams[p.pid()]; s != nil {
			s.pass(w, p, n)
			continue
		}
		p.write(w)
		if !p.hasPayload() || p.damaged() || p.pid() == paddingPID {
			continue
		}
		before := others[p.pid()]
		others[p.pid()] = count{at: n, counter: p.counter(), counts: p.follows(before.counter)}
		if before.counts && !p.follows(before.counter) {
			for _, s := range streams {
				s.tableJumped = s.tableJumped || p.pid() == tablePID
				s.doubted = s.doubted || s.pausedAt > before.at && !p.discontinuity()
			}
		}
	}
}

// count follows the counter of a PID without pictures, such as sound or a table.
type count struct {
	at      int // its latest packet's place in the feed
	counter byte
	counts  bool // its last step was right, which some muxers' never is
}

// stream is a PID that has carried H.264 or H.265.
type stream struct {
	in, out  byte   // the latest counter that was read, and that was written
	last     packet // with a payload
	pictures bool   // it still carries them
	loose    bool   // it has had stuffing within a picture, so stuffing shows no end
	broken   bool   // the start of the picture that is coming has been lost

	time, step  uint32 // of the latest picture, and since the one before
	tableJumped bool   // since its last packet

	// Its counter hides a loss of a multiple of 16 packets. That looks like a pause, unless another PID lost some too.
	pausedAt int  // the place in the feed of the latest picture that came after a pause, with no jump
	doubted  bool // another counter has jumped across that pause
}

// wholeBefore reports whether the picture in hand is whole, though the counter jumps at p. It is if it
// ends in stuffing, or at a splice: there the tables' counter jumps too, in less time than lies between two tables.
func (s *stream) wholeBefore(p packet) bool {
	at, timed := p.decodeTime()
	return s.pictures && (s.last.stuffed() && !s.loose || s.tableJumped && timed && at-s.time <= s.step+s.step/2)
}

// pass takes the packet at place n in the feed.
func (s *stream) pass(w *bufio.Writer, p packet, n int) {
	switch {
	case p.damaged(), p == s.last && p.hasPayload(): // a packet may be sent twice
		return
	case !p.hasPayload():
		if p.discontinuity() {
			s.in = p.counter()
		}
		p.counted(s.out).write(w)
		return
	}
	jumped := !p.follows(s.in) && !p.discontinuity()
	s.loose = s.loose || !jumped && !p.starts() && s.last.stuffed()
	if jumped && !s.broken {
		s.broken = s.pictures
		if !s.wholeBefore(p) {
			s.out++ // ffmpeg must see this jump, and drop what it has in hand
		}
		if s.pictures {
			s.out++
			breakPacket(p.pid()).counted(s.out).write(w)
		}
	}
	if at, timed := p.decodeTime(); timed {
		if s.doubted && !jumped && !s.broken && s.pictures {
			s.out++
			breakPacket(p.pid()).counted(s.out).write(w)
		}
		if s.doubted = false; !jumped && !s.broken && !p.discontinuity() && s.step > 0 && at-s.time > s.step+s.step/2 {
			s.pausedAt = n
		}
		if s.time, s.step = at, at-s.time; jumped || s.broken || s.last == (packet{}) {
			s.step = 0 // it may span lost pictures
		}
	}
	if s.in, s.last, s.tableJumped = p.counter(), p, false; p.starts() {
		s.broken, s.pictures = false, p.opensPicture()
	}
	if !s.broken {
		s.out++
		p.counted(s.out).write(w)
	}
}

// breakPacket has no time and no delimiter, so ffmpeg adds its unit to the last picture that it has kept.
func breakPacket(pid int) packet {
	pes := append([]byte{0, 0, 1, firstVideoID, 0, 0, 0x80, 0, 0, 0, 0, 1}, fmp4.BreakUnit...)
	stuffing := packetSize - headerSize - 2 - len(pes)
	head := []byte{syncByte, startFlag | byte(pid>>8), byte(pid), fieldFlag | payloadFlag, byte(1 + stuffing), 0}
	return packet(bytes.Join([][]byte{head, bytes.Repeat([]byte{0xff}, stuffing), pes}, nil))
}
