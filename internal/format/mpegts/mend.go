package mpegts

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Mend copies a feed until it ends, for an ffmpeg that would keep its losses to itself. At a jump in a counter, ffmpeg drops the picture
// that it is collecting, even a whole one before a splice. Nor does its MP4 tell a picture that was lost from one that was never made.
//
// Where the counter of an H.264 or H.265 stream jumps, Mend hides the jump if the picture before is whole, and adds a fmp4.BreakUnit.
// It also adds one where another counter jumps across a pause in the pictures. It follows each cue with an empty one.
// Otherwise it changes only those streams' counters, and leaves out what lies between packets, and media that comes twice.
// Of several programmes it copies the one given, or refuses if that is 0.
func Mend(out io.Writer, in io.Reader, programme int, log *slog.Logger) error {
	m := mender{w: bufio.NewWriter(out), log: log, tables: tables{want: programme}, streams: map[int]*stream{}, others: map[int]*count{}, seen: map[int]*repeats{}, cues: map[int]*chaser{}}
	var f framer
	for buffer := make([]byte, 16<<10); ; {
		n, stop := in.Read(buffer)
		err := cmp.Or(f.push(buffer[:n], m.packet), m.w.Flush())
		switch {
		case err != nil:
			return err
		case errors.Is(stop, io.EOF):
			return cmp.Or(f.end(), m.tables.refusal())
		case stop != nil:
			return fmt.Errorf("reading the feed: %w", stop)
		}
	}
}

// analysis is how long the manual has ffmpeg look for streams. It leaves out those that begin later.
const analysis = 2500 * time.Millisecond

type mender struct {
	w       *bufio.Writer
	log     *slog.Logger
	n       int // packets so far
	streams map[int]*stream
	others  map[int]*count
	seen    map[int]*repeats
	cues    map[int]*chaser

	tables tables
	listed []Stream
	began  time.Time // when the first PES packet came
}

func (m *mender) packet(p *packet, before skipped) error {
	if before.packets() > 0 {
		for pid, s := range m.streams {
			s.skip(before, pid)
		}
	}
	pid := p.pid()
	if wanted, err := m.follow(p); !wanted {
		return err
	}
	if m.n++; m.seen[pid] == nil && p.startsPES() {
		m.seen[pid] = new(repeats)
		m.reportLate(pid)
	}
	if r := m.seen[pid]; r != nil && p.hasPayload() && (m.others[pid] != nil && p.copies(&m.others[pid].last) || r.has(p)) {
		return nil
	}
	if m.streams[pid] == nil && p.opensPicture() {
		m.streams[pid] = &stream{out: p.counter() - 1}
	}
	if s := m.streams[pid]; s != nil {
		s.pass(m.w, p, m.n)
		return nil
	}
	if c := m.cues[pid]; c != nil {
		c.pass(m.w, p)
	} else {
		p.write(m.w)
	}
	if m.others[pid] == nil {
		m.others[pid] = new(count)
	}
	previous := m.others[pid].at
	if jumped := pid != paddingPID && m.others[pid].jumps(p, m.n); jumped || pid == tablePID {
		for _, s := range m.streams {
			s.other(p, jumped)
			s.doubted = s.doubted || jumped && s.pausedAt > previous && !p.discontinuity()
		}
	}
	return nil
}

// follow reads the tables, and reports whether a packet is to be copied.
func (m *mender) follow(p *packet) (bool, error) {
	t, pid := &m.tables, p.pid()
	t.push(p)
	streams, ok, err := t.changed()
	if err != nil {
		return false, err
	}
	if ok {
		m.report(streams)
		m.cues = chasers(streams, m.cues)
	}
	if t.want == 0 && len(t.mapPIDs) <= 1 {
		return true, nil
	}
	return t.chosen != 0 && (pid == tablePID || pid == t.mapPIDs[t.chosen] || slices.ContainsFunc(m.listed, func(s Stream) bool { return s.PID == pid })), nil
}

const nativeAdvice = "have ffmpeg write MPEG-TS, or give the feed straight to hitless publish --input"

// report logs the streams that ffmpeg's MP4 will lack.
func (m *mender) report(streams []Stream) {
	for _, s := range streams {
		switch {
		case slices.Contains(m.listed, s):
		case s.Kind == Cues:
			m.log.Warn("an MP4 from ffmpeg will lack the feed's cues", "stream", s, "advice", nativeAdvice)
		case s.Kind != Video && s.Kind != Audio:
			m.log.Warn("an MP4 from ffmpeg will lack a stream that is neither video nor audio", "stream", s)
		}
	}
	m.listed = streams
}

// reportLate takes a stream's first PES packet.
func (m *mender) reportLate(pid int) {
	if m.began.IsZero() {
		m.began = time.Now()
	}
	for _, s := range m.listed {
		if s.PID == pid && s.Kind == Audio && time.Since(m.began) > analysis {
			m.log.Warn("a stream of sound has begun late, so ffmpeg leaves it out until it is started again", "stream", s, "advice", nativeAdvice)
		}
	}
}

// stream is a PID that has carried H.264 or H.265.
type stream struct {
	continuity
	out      byte // the latest counter that was written
	pictures bool // it still carries them
	broken   bool // the start of the picture that is coming has been lost

	time, step uint32 // of the latest picture, and since the one before

	// Its counter hides a loss of a multiple of 16 packets. That looks like a pause, unless another PID lost some too.
	pausedAt int  // the place in the feed of the latest picture that came after a pause, with no jump
	doubted  bool // another counter has jumped across that pause
}

// wholeBefore reports whether the picture in hand is whole, though the counter jumps at p. It is if it
// ends in stuffing, or at a splice whose first picture is on time.
func (s *stream) wholeBefore(p *packet) bool {
	at, timed := p.decodeTime()
	return s.pictures && (s.ended() || s.splicedAt(p) && timed && at-s.time <= s.step+s.step/2)
}

// pass takes the packet at place n in the feed.
func (s *stream) pass(w *bufio.Writer, p *packet, n int) {
	if !s.brings(p) {
		if !p.hasPayload() {
			p.counted(s.out).write(w)
		}
		return
	}
	jumped := s.lostBefore(p)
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
		if s.time, s.step = at, at-s.time; jumped || s.broken || !s.counted {
			s.step = 0 // it may span lost pictures
		}
	}
	if s.advance(p, jumped); p.starts() {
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
