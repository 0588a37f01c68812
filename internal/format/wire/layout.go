package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// kind is a message's first byte.
type kind uint8

const (
	kindHello kind = iota + 1
	kindGoodbye
	kindTerms
	kindHeartbeat
	kindIdle
	kindAdvert
	kindSubscribe
	kindUpdate
	kindUnsubscribe
	kindProgress
	kindBegin
	kindEnd
	kindAbort
	kindLarge
	kindPiece
	kindFence
	_ // unused
	_ // unused
	kindSite
	kindMark
	_ // unused
	kindProbe
	kindReceipt
	kindCertificate

	// frameBit marks a Frame. Unless it is packed, the byte's low idBits are those of its feed's ID.
	frameBit = 0x80
	idBits   = 6
)

const (
	maxBody         = 8 << 10             // bytes in the body of any kind without a limit of its own
	maxEncodedFrame = media.MaxFrame + 16 // a payload after two QUIC varints
)

var zeros [MaxPiece]byte

// limit returns the most bytes in the body of a message of this kind.
func (k kind) limit() uint64 {
	switch k {
	case kindAdvert, kindSite, kindCertificate:
		return MaxAdvert
	case kindPiece, kindIdle:
		return MaxPiece
	default:
		return maxBody
	}
}

// Append appends the encoding of m to b. Times are sent relative to epoch.
func Append(b []byte, m Message, epoch time.Time) []byte {
	if f, ok := m.(Frame); ok {
		return appendFrame(b, f)
	}
	c := coder{buf: append(b, 0), epoch: epoch}
	k := c.write(m)
	c.buf[len(b)] = byte(k)
	var size [binary.MaxVarintLen32]byte
	n := binary.PutUvarint(size[:], uint64(len(c.buf)-len(b)-1))
	return slices.Insert(c.buf, len(b)+1, size[:n]...)
}

func appendFrame(b []byte, f Frame) []byte {
	b = append(b, frameBit|byte(f.ID%(1<<idBits)))
	b = binary.AppendUvarint(b, uint64(f.ID>>idBits))
	return append(append(b, byte(f.Tag)), f.Data...)
}

func (c *coder) write(m Message) kind {
	switch m := m.(type) {
	case Hello:
		return m.code(c)
	case Goodbye:
		return m.code(c)
	case Terms:
		return m.code(c)
	case Heartbeat:
		return m.code(c)
	case Idle:
		return m.code(c)
	case Fence:
		return m.code(c)
	case Probe:
		return m.code(c)
	case Receipt:
		return m.code(c)
	case Certificate:
		return m.code(c)
	case Site:
		return m.code(c)
	case Advert:
		return m.code(c)
	case Subscribe:
		return m.code(c)
	case Update:
		return m.code(c)
	case Unsubscribe:
		return m.code(c)
	case Progress:
		return m.code(c)
	case Begin:
		return m.code(c)
	case End:
		return m.code(c)
	case Abort:
		return m.code(c)
	case Mark:
		return m.code(c)
	case Large:
		return m.code(c)
	case Piece:
		return m.code(c)
	default:
		panic(fmt.Sprintf("wire: %T has no encoding", m))
	}
}

// readers has an entry for every kind.
var readers = [...]func(*coder) Message{
	kindHello:       read((*Hello).code),
	kindGoodbye:     read((*Goodbye).code),
	kindTerms:       read((*Terms).code),
	kindHeartbeat:   read((*Heartbeat).code),
	kindIdle:        read((*Idle).code),
	kindFence:       read((*Fence).code),
	kindProbe:       read((*Probe).code),
	kindReceipt:     read((*Receipt).code),
	kindAdvert:      read((*Advert).code),
	kindCertificate: read((*Certificate).code),
	kindSite:        read((*Site).code),
	kindSubscribe:   read((*Subscribe).code),
	kindUpdate:      read((*Update).code),
	kindUnsubscribe: read((*Unsubscribe).code),
	kindProgress:    read((*Progress).code),
	kindBegin:       read((*Begin).code),
	kindEnd:         read((*End).code),
	kindAbort:       read((*Abort).code),
	kindMark:        read((*Mark).code),
	kindLarge:       read((*Large).code),
	kindPiece:       read((*Piece).code),
}

func read[M Message](code func(*M, *coder) kind) func(*coder) Message {
	return func(c *coder) Message {
		var m M
		code(&m, c)
		return m
	}
}

func (m *Hello) code(c *coder) kind {
	number64(c, &m.Oldest)
	number64(c, &m.Newest)
	number64(c, &m.Process)
	number64(c, &m.Link)
	number(c, &m.Lane, math.MaxInt32)
	number(c, &m.Lanes, math.MaxInt32)
	c.duration(&m.Clock, time.Microsecond)
	c.rest(new([]byte))
	return kindHello
}

func (m *Goodbye) code(c *coder) kind {
	octet(c, &m.Reason)
	c.text(&m.Text, MaxGoodbye)
	return kindGoodbye
}

func (m *Terms) code(c *coder) kind {
	c.flags(&m.Named)
	number(c, &m.Cost, math.MaxUint32)
	return kindTerms
}

func (m *Heartbeat) code(c *coder) kind {
	c.flags(&m.Deaf, &m.Wide)
	c.duration(&m.Clock, time.Microsecond)
	c.duration(&m.Transit, time.Microsecond)
	return kindHeartbeat
}

func (m *Idle) code(c *coder) kind {
	padding := zeros[:m.Padding]
	c.rest(&padding)
	m.Padding = len(padding)
	return kindIdle
}

func (m *Fence) code(c *coder) kind {
	number64(c, &m.Count)
	return kindFence
}

func (m *Probe) code(c *coder) kind {
	c.instant(&m.Due)
	return kindProbe
}

func (m *Receipt) code(c *coder) kind {
	number(c, &m.Lane, math.MaxInt32)
	c.duration(&m.Wait, time.Microsecond)
	return kindReceipt
}

func (m *Site) code(c *coder) kind {
	if c.rest(&m.Data); c.reading {
		m.Data = bytes.Clone(m.Data)
	}
	return kindSite
}

func (m *Certificate) code(c *coder) kind {
	if c.rest(&m.Proof); c.reading {
		m.Proof = bytes.Clone(m.Proof)
	}
	return kindCertificate
}

func (m *Advert) code(c *coder) kind {
	c.rest(&m.Data)
	if c.reading {
		m.Data = bytes.Clone(m.Data)
	}
	return kindAdvert
}

func (m *Subscribe) code(c *coder) kind {
	number64(c, &m.ID)
	c.text(&m.Channel, media.MaxPath)
	c.text(&m.Source, media.MaxName)
	c.text(&m.Track, media.MaxName)
	c.texts(&m.Hops, MaxHops, media.MaxName)
	m.Want.code(c)
	return kindSubscribe
}

func (m *Update) code(c *coder) kind {
	number64(c, &m.ID)
	m.Want.code(c)
	return kindUpdate
}

func (m *Unsubscribe) code(c *coder) kind {
	number64(c, &m.ID)
	return kindUnsubscribe
}

func (w *Want) code(c *coder) {
	c.flags(&w.Carry, &w.Stray, &w.Timed, &w.Spare, &w.Forgoes, &w.Measured)
	c.duration(&w.Keep, time.Millisecond)
	c.duration(&w.Lag, time.Millisecond)
	number64(c, &w.From)
	number(c, &w.Skip, media.MaxGroupFrames)
	number64(c, &w.Life)
	queued := w.Behind != "" || w.Margin != 0
	if c.optional(w.Need != 0 || w.Omit != Range{} || queued) {
		c.duration(&w.Need, time.Millisecond)
		number64(c, &w.Omit.First)
		number(c, &w.Omit.Count, MaxOmitted)
	}
	if c.optional(queued) {
		c.text(&w.Behind, 2*media.MaxName+1)
		c.duration(&w.Margin, time.Millisecond)
	}
}

func (m *Progress) code(c *coder) kind {
	number64(c, &m.ID)
	number(c, &m.State, Broken)
	restarted, beats, process := m.Leeway != 0, m.Beat != Beat{} || !m.AsOf.IsZero(), m.Process != 0
	held := m.Held != 0
	c.flags(&m.Doubt, &m.Whole, &m.Steady, &m.Ordered, &m.Unstamped, &restarted, &m.Stray, &beats, &m.Measured, &process, &m.Feed.OwnClock, &held, &m.Opening, &m.Lossy)
	number64(c, &m.Life)
	octet(c, &m.Priority)
	number64(c, &m.Timescale)
	number64(c, &m.Head)
	c.instant(&m.Born)
	c.duration(&m.Period, time.Microsecond)
	c.duration(&m.Lag, time.Millisecond)
	c.duration(&m.Gap, time.Millisecond)
	if restarted {
		c.duration(&m.Leeway, time.Millisecond)
	}
	if process {
		number64(c, &m.Process)
	}
	if held {
		c.duration(&m.Held, time.Millisecond)
	}
	if beats {
		m.Beat.code(c)
		dated := !m.AsOf.IsZero()
		if c.flags(&dated); dated {
			c.instant(&m.AsOf)
		}
	}
	lengths := m.Ended != Length{} || m.Feed.Stated
	backlog := lengths || m.Backlog != Backlog{} || m.Silent || m.Paired || m.Awaited || m.Unheard || m.Established || m.Rests || m.Cover != 0 || m.Stride != 0
	if c.optional(m.Basis != media.Guessed || m.Slip != 0 || backlog) {
		number(c, &m.Basis, media.Events)
		c.duration(&m.Slip, time.Millisecond)
	}
	if c.optional(backlog) {
		c.duration(&m.Backlog.Wait, time.Millisecond)
		number(c, &m.Backlog.Link, MaxHops)
		c.flags(&m.Backlog.Shed, &m.Backlog.Blind, &m.Silent, &m.Paired, &m.Awaited, &m.Unheard, &m.Established, &m.Rests)
	}
	if c.optional(lengths || m.Cover != 0 || m.Stride != 0) {
		c.duration(&m.Cover, time.Microsecond)
	}
	if c.optional(lengths || m.Stride != 0) {
		number(c, &m.Stride, media.MaxStride)
	}
	if c.optional(lengths) {
		m.Ended.code(c, m.Head)
	}
	if m.Feed.Stated = c.optional(m.Feed.Stated); m.Feed.Stated {
		c.duration(&m.Feed.At, time.Millisecond)
		c.duration(&m.Feed.Shift, time.Millisecond)
	}
	if c.reading && m.Life != 0 && m.Timescale == 0 {
		c.fail("a track's timescale is 0")
	}
	return kindProgress
}

// code gives the group by how far it is behind the head.
func (l *Length) code(c *coder, head media.Seq) {
	if number(c, &l.Frames, media.MaxGroupFrames); l.Frames > 0 {
		behind := head - l.Seq
		number64(c, &behind)
		l.Seq = head - behind
		c.duration(&l.Reach, time.Millisecond)
	}
}

func (m *Begin) code(c *coder) kind {
	number64(c, &m.ID)
	number64(c, &m.Seq)
	number64(c, &m.Life)
	c.instant(&m.Born)
	number(c, &m.Skip, media.MaxGroupFrames)
	return kindBegin
}

func (m *End) code(c *coder) kind {
	number64(c, &m.ID)
	octet(c, &m.Tag)
	c.flags(&m.Short)
	number(c, &m.Frames, media.MaxGroupFrames)
	c.instant(&m.Born)
	return kindEnd
}

func (m *Abort) code(c *coder) kind {
	number64(c, &m.ID)
	octet(c, &m.Tag)
	return kindAbort
}

func (m *Mark) code(c *coder) kind {
	number64(c, &m.ID)
	octet(c, &m.Tag)
	c.instant(&m.Due)
	number(c, &m.Size, math.MaxInt32)
	return kindMark
}

func (m *Large) code(c *coder) kind {
	number64(c, &m.ID)
	octet(c, &m.Tag)
	number(c, &m.Size, maxEncodedFrame)
	return kindLarge
}

func (m *Piece) code(c *coder) kind {
	c.rest(&m.Data)
	return kindPiece
}
