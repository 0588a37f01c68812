// Package probe makes frames that say where they belong, and checks groups of them.
package probe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// Label is the start of every frame. All frames of a group carry the same one,
// followed by their own number, by when the source's process last ran late, and
// by noise that depends on all that.
type Label struct {
	Channel uint32
	Track   uint8
	Source  uint8  // its rank in the channel
	Life    uint16 // which of the source's connections
	Group   uint32 // the group's index
	Seq     uint32 // the low bits of the number that the source gave it
}

const (
	labelSize = 16
	lateUnit  = 10 * time.Millisecond
)

var noise = func() []byte {
	b := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it never fails
	return b
}()

// filler returns the piece of noise that a frame repeats after its label.
func (l Label) filler(frame int, late record.Period) []byte {
	return noise[(int(l.Source)*7919+int(l.Group)*613+frame*31+int((late.From+late.To)/lateUnit))%(len(noise)/2):]
}

// Frame returns the payload of the group's frame with that number.
func (l Label) Frame(c *plan.Channel, frame int, late record.Period) []byte {
	b := make([]byte, 0, c.FrameSizeIn(int(l.Track), int(l.Group), frame))
	b = binary.BigEndian.AppendUint32(b, l.Channel)
	b = append(b, l.Track, l.Source)
	b = binary.BigEndian.AppendUint16(b, l.Life)
	b = binary.BigEndian.AppendUint32(b, l.Group)
	b = binary.BigEndian.AppendUint32(b, l.Seq)
	b = binary.BigEndian.AppendUint16(b, uint16(frame))
	b = binary.BigEndian.AppendUint32(b, uint32(late.From/lateUnit))
	b = binary.BigEndian.AppendUint16(b, uint16(min((late.To-late.From)/lateUnit, math.MaxUint16)))
	for fill := l.filler(frame, parseLate(b)); len(b) < cap(b); {
		b = append(b, fill[:min(len(fill), cap(b)-len(b))]...)
	}
	return b
}

func parse(b []byte) Label {
	be := binary.BigEndian
	return Label{be.Uint32(b), b[4], b[5], be.Uint16(b[6:]), be.Uint32(b[8:]), be.Uint32(b[12:])}
}

func parseLate(b []byte) record.Period {
	from := time.Duration(binary.BigEndian.Uint32(b[labelSize+2:])) * lateUnit
	return record.Period{From: from, To: from + time.Duration(binary.BigEndian.Uint16(b[labelSize+6:]))*lateUnit}
}

// Check follows the frames of one group as they arrive.
type Check struct {
	Label Label // of the first frame
	// Late is when the source's process last ran late, by the latest frame. So viewers
	// learn that without a line to the sources.
	Late record.Period

	channel *plan.Channel
	track   int
	seq     uint64
	frames  int
	flaw    string
}

// NewCheck starts on a group that arrived with that number.
func NewCheck(c *plan.Channel, track int, seq uint64) Check {
	return Check{channel: c, track: track, seq: seq}
}

// Frame checks every byte of the next frame or, in CMAF, of the next few.
func (c *Check) Frame(b []byte) {
	if c.channel.CMAF {
		c.fragments(b)
	} else {
		c.frame(b)
	}
}

// Fail gives the group a flaw, unless it has one.
func (c *Check) Fail(flaw string) { c.flaw = cmp.Or(c.Flaw(), flaw) }

func (c *Check) frame(b []byte) {
	if c.flaw == "" {
		c.flaw = c.inspect(b)
	}
	c.frames++
}

func (c *Check) inspect(b []byte) string {
	if len(b) < plan.MinFrame {
		return fmt.Sprintf("frame %d has only %d bytes", c.frames, len(b))
	}
	l := parse(b)
	if int(l.Channel) != c.channel.Index || int(l.Track) != c.track || l.Seq != uint32(c.seq) || int(l.Source) >= len(c.channel.Sources) {
		return fmt.Sprintf("frame %d belongs to group %d of channel %d, track %d", c.frames, l.Seq, l.Channel, l.Track)
	}
	if c.frames == 0 {
		c.Label = l
	}
	if l != c.Label {
		return fmt.Sprintf("it mixes sources: frame %d is from source %d (life %d), frame 0 from source %d (life %d)",
			c.frames, l.Source, l.Life, c.Label.Source, c.Label.Life)
	}
	if n := int(binary.BigEndian.Uint16(b[labelSize:])); n != c.frames {
		return fmt.Sprintf("frame %d came in place of frame %d", n, c.frames)
	}
	c.Late = parseLate(b)
	intact := len(b) == c.channel.FrameSizeIn(c.track, int(l.Group), c.frames)
	for fill, rest := l.filler(c.frames, c.Late), b[plan.MinFrame:]; intact && len(rest) > 0; {
		n := min(len(fill), len(rest))
		intact, rest = bytes.Equal(rest[:n], fill[:n]), rest[n:]
	}
	if !intact {
		return fmt.Sprintf("frame %d was altered", c.frames)
	}
	return ""
}

// Flaw says what is wrong with the group if it ends here, or "" if it is whole.
func (c *Check) Flaw() string {
	if c.flaw == "" && c.frames != c.channel.Frames {
		return fmt.Sprintf("it has %d of %d frames", c.frames, c.channel.Frames)
	}
	return c.flaw
}
