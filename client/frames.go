package client

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/policy/move"
)

var errGroupTooLarge = errors.New("the group is over the limit of size")

// intake is how a group's bytes have come. It does not need the Watcher's lock.
type intake struct {
	bytes atomic.Int64
	last  moment
	pause moment // the longest

	mu     sync.Mutex
	frames []Frame // so far
}

func (in *intake) setFrames(frames []Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.frames = frames
}

func (in *intake) framesSoFar() []Frame {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clip(in.frames)
}

// begin counts a stream's header, and forgets an earlier copy.
func (in *intake) begin(now move.Time) {
	in.bytes.Store(1)
	in.last.swap(now)
	in.pause.swap(0)
}

// meter notes each read, because one large frame on a slow line can outlast a relay's grace.
type meter struct {
	stream io.Reader
	intake *intake
	epoch  epoch
	// beforeRead runs whenever all that has come is used up. Anything that took a lock for each frame would wait for its writes to memory.
	beforeRead func()
}

func (m *meter) Read(b []byte) (int, error) {
	m.beforeRead()
	n, err := m.stream.Read(b)
	if in := m.intake; n > 0 {
		now := m.epoch.now()
		if pause := now - in.last.swap(now); pause > in.pause.load() {
			in.pause.swap(pause)
		}
		in.bytes.Add(int64(n))
	}
	return n, err
}

// readAhead buffers spare each small frame three calls on its stream. Larger payloads bypass them.
var readAhead = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// readFrames adds the frames of a group to into, and returns an error unless it was finished.
func readFrames(from io.Reader, into *storage, keepBytes int) error {
	stream := readAhead.Get().(*bufio.Reader)
	defer readAhead.Put(stream)
	defer stream.Reset(nil)
	stream.Reset(from)
	reader := lite.NewReader(stream, lite.V05)
	var timestamp int64
	total := 0
	for {
		delta, size, err := reader.FrameHeader()
		if err != nil {
			if codeOf(err) == lite.CodeEnded && errors.Is(err, io.EOF) {
				err = nil
			}
			return err
		}
		if total += size; total > media.MaxGroup || len(into.frames) == media.MaxGroupFrames {
			return errGroupTooLarge
		}
		keep := size
		if keepBytes > 0 {
			keep = min(size, keepBytes)
		}
		payload := into.payload(keep)
		if err := fill(stream, payload); err != nil {
			return err
		}
		if err := discard(stream, size-keep); err != nil {
			return err
		}
		timestamp += delta
		into.frames = append(into.frames, Frame{Timestamp: timestamp, Payload: payload, Size: size})
	}
}

// fill reads all of b, which lies inside a frame.
func fill(stream io.Reader, b []byte) error {
	_, err := io.ReadFull(stream, b)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

var scratch = sync.Pool{New: func() any { return new([16 << 10]byte) }}

func discard(stream io.Reader, n int) (err error) {
	if n == 0 {
		return nil
	}
	b := scratch.Get().(*[16 << 10]byte)
	defer scratch.Put(b)
	for ; n > 0 && err == nil; n -= len(b) {
		err = fill(stream, b[:min(n, len(b))])
	}
	return err
}
