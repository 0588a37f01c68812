package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The types of message.
const (
	typeChunkSize    = 1
	typeAbort        = 2
	typeAck          = 3
	typeUserControl  = 4
	typeAckWindow    = 5
	typeBandwidth    = 6
	typeAudio        = 8
	typeVideo        = 9
	typeCommandAMF3  = 17
	typeCommand      = 20
	typeAggregate    = 22
	defaultChunkSize = 128
)

const (
	maxChunkStreams = 64
	// extended in a header's timestamp field says that four bytes follow with its value.
	extended = 0xFFFFFF
	// readStep is how far a buffer grows ahead of the bytes that have come.
	readStep = 64 << 10
	// maxSpare is the largest buffer that is used again, since its room is not counted.
	maxSpare = 256 << 10
)

type message struct {
	kind   uint8
	stream uint32
	time   uint32 // in milliseconds
	body   []byte
}

// A chunkStream holds what later chunks leave out of their headers, and the message in progress.
type chunkStream struct {
	message
	length   int
	field    uint32 // the last timestamp or delta that was stated
	extended bool
}

// A chunkReader puts interleaved chunks together into messages.
type chunkReader struct {
	in      *bufio.Reader
	size    int // of a chunk
	limit   int // on the bytes of unfinished messages
	pending int
	streams map[int]*chunkStream
	spare   []byte // the last message's body
}

func newChunkReader(in *bufio.Reader, limit int) *chunkReader {
	return &chunkReader{in: in, size: defaultChunkSize, limit: limit, streams: map[int]*chunkStream{}}
}

// next returns a message, whose body is good until the next call. It obeys those that control the chunking.
func (r *chunkReader) next() (message, error) {
	for {
		s, err := r.header()
		if err == nil {
			err = r.payload(s)
		}
		if err != nil {
			return message{}, err
		}
		if len(s.body) < s.length {
			continue
		}
		m := s.message
		if body := r.release(s); cap(body) <= maxSpare {
			r.spare = body
		}
		switch {
		case m.kind != typeChunkSize && m.kind != typeAbort:
			return m, nil
		case len(m.body) < 4:
			return message{}, errors.New("a control message is cut short")
		case m.kind == typeAbort:
			if other := r.streams[int(binary.BigEndian.Uint32(m.body)&0xFFFFFF)]; other != nil {
				r.release(other)
			}
		default:
			if r.size = int(binary.BigEndian.Uint32(m.body) & 0x7FFFFFFF); r.size == 0 {
				return message{}, errors.New("the chunk size is 0")
			}
		}
	}
}

func (r *chunkReader) release(s *chunkStream) (body []byte) {
	body, s.body = s.body, nil
	r.pending -= len(body)
	return body
}

func (r *chunkReader) take(n int) ([]byte, error) {
	b, err := r.in.Peek(n)
	if err == nil {
		_, err = r.in.Discard(n)
	}
	return b, err
}

func (r *chunkReader) header() (*chunkStream, error) {
	first, err := r.in.ReadByte()
	if err != nil {
		return nil, err
	}
	format, id := first>>6, int(first&63)
	if id < 2 {
		b, err := r.take(id + 1)
		if err != nil {
			return nil, err
		}
		id = 64 + int(b[0]) + id*256*int(b[len(b)-1])
	}
	s := r.streams[id]
	if s == nil {
		if len(r.streams) == maxChunkStreams {
			return nil, fmt.Errorf("there are over %d chunk streams", maxChunkStreams)
		}
		s = new(chunkStream)
		r.streams[id] = s
	}
	if format == 3 {
		if len(s.body) == 0 {
			s.time += s.field
		}
		return s, r.skipRepeatedTime(s)
	}
	b, err := r.take([]int{11, 7, 3}[format])
	if err != nil {
		return nil, err
	}
	r.release(s)
	s.field = uint24(b)
	if format < 2 {
		s.length, s.kind = int(uint24(b[3:])), b[6]
	}
	if format == 0 {
		s.stream, s.time = binary.LittleEndian.Uint32(b[7:]), 0
	}
	if s.extended = s.field == extended; s.extended {
		if b, err = r.take(4); err != nil {
			return nil, err
		}
		s.field = binary.BigEndian.Uint32(b)
	}
	s.time += s.field
	return s, nil
}

// skipRepeatedTime drops the extended timestamp that some senders repeat in a chunk with no header, and others don't.
func (r *chunkReader) skipRepeatedTime(s *chunkStream) error {
	if !s.extended {
		return nil
	}
	b, err := r.in.Peek(4)
	if err == nil && (binary.BigEndian.Uint32(b) == s.field || binary.BigEndian.Uint32(b) == s.time) {
		_, err = r.in.Discard(4)
	}
	return err
}

func (r *chunkReader) payload(s *chunkStream) error {
	if s.body == nil {
		s.body, r.spare = r.spare[:0], nil
	}
	left := min(r.size, s.length-len(s.body))
	if r.pending += left; r.pending > r.limit {
		return fmt.Errorf("unfinished messages have over %d bytes", r.limit)
	}
	for left > 0 {
		have, step := len(s.body), min(left, readStep)
		s.body = slices.Grow(s.body, step)[:have+step]
		if _, err := io.ReadFull(r.in, s.body[have:]); err != nil {
			return err
		}
		left -= step
	}
	return nil
}

// appendMessage appends m in chunks of the default size. Its time is 0.
func appendMessage(b []byte, m message) []byte {
	id, size := byte(2), len(m.body)
	if m.kind == typeCommand {
		id = 3
	}
	b = append(b, id, 0, 0, 0, byte(size>>16), byte(size>>8), byte(size), m.kind)
	b = binary.LittleEndian.AppendUint32(b, m.stream)
	for chunk := range slices.Chunk(m.body, defaultChunkSize) {
		b = append(append(b, chunk...), 3<<6|id)
	}
	return b[:len(b)-1]
}

func uint24(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
