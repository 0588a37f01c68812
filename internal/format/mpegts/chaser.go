package mpegts

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
)

// chaser follows each cue with one that says nothing. The filter with which the manual has ffmpeg
// keep its times rising holds each packet of a stream until the next, and the next cue may be an hour away.
type chaser struct {
	sections sections
	added    byte // packets, by which the counter is raised
	due      bool
}

// chasers returns one for each PID of cues, and keeps those that there were.
func chasers(streams []Stream, old map[int]*chaser) map[int]*chaser {
	all := map[int]*chaser{}
	for _, s := range streams {
		if s.Kind == Cues {
			all[s.PID] = cmp.Or(old[s.PID], new(chaser))
		}
	}
	return all
}

// pass takes a packet of the cues' PID.
func (c *chaser) pass(w *bufio.Writer, p *packet) {
	p.counted(p.counter() + c.added).write(w)
	if !p.hasPayload() || p.damaged() {
		return
	}
	if c.sections.push(p, func([]byte) { c.due = true }); c.due && !c.sections.inside {
		c.added, c.due = c.added+1, false
		nullCue(p.pid()).counted(p.counter() + c.added).write(w)
	}
}

// nullCue returns a packet with SCTE-35's splice_null.
func nullCue(pid int) packet {
	section := []byte("\xfc\x30\x11\x00\x00\x00\x00\x00\x00\x00\xff\xf0\x00\x00\x00\x00")
	p := packet(bytes.Repeat([]byte{0xff}, packetSize))
	n := copy(p[:], []byte{syncByte, startFlag | byte(pid>>8), byte(pid), payloadFlag, 0})
	copy(p[n:], binary.BigEndian.AppendUint32(section, CRC(section)))
	return p
}
