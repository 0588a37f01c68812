package client

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// streamWait is how long a group's stream may trail the next group's, as it does
	// when its first packet is lost or this process is busy.
	streamWait = time.Second
	// maxFlights bounds the groups that one relay may have under way for a track.
	maxFlights = 2048
)

var errGroupTooLarge = errors.New("the group is over the limit of size")

// flight is a group on its way. Its frames and its notices come on different
// streams, in any order. It belongs to the Watcher's lock.
type flight struct {
	seq  uint64
	seen time.Time

	// A group that is cut may be sent again, and the goroutines of the two streams
	// may run in either order. Whichever is finished counts.
	attempts []transport.RecvStream // those still being read
	shown    transport.RecvStream   // the one that frames came from
	frames   []Frame
	finished bool

	dated   bool          // a notice has set born
	born    time.Duration // on the relay's clock
	vouched bool          // the notice for the whole group has set the rest
	count   uint64
	source  string
	state   bool
}

// flight returns the flight of group seq, or nil if there is no room for it.
func (l *leg) flight(seq uint64, now time.Time) *flight {
	i, found := slices.BinarySearchFunc(l.flights, seq, func(f *flight, seq uint64) int { return cmp.Compare(f.seq, seq) })
	if !found {
		if len(l.flights) >= maxFlights {
			return nil
		}
		l.flights = slices.Insert(l.flights, i, &flight{seq: seq, seen: now})
	}
	return l.flights[i]
}

func isVouched(f *flight) bool { return f.vouched }

// drop forgets a flight, and stops its streams.
func (l *leg) drop(f *flight) {
	l.sub.withdraw(f)
	for _, stream := range f.attempts {
		stream.Stop(cancelled)
	}
	l.flights = without(l.flights, f)
}

// settle hands whole groups to the subscription, in order, and returns when to
// look again.
func (l *leg) settle(now time.Time) time.Time {
	s := l.sub
	for len(l.flights) > 0 && l.conn.clock.known() {
		f := l.flights[0]
		born := l.conn.clock.earliest.Add(f.born)
		if f.seq < l.floor && len(f.attempts) == 0 {
			l.drop(f) // a notice may come twice, and a stream after its group was given up
			continue
		}
		if f.finished && f.vouched {
			if s.timescale == 0 {
				if !l.asking {
					l.askTimescale()
				}
				break
			}
			if uint64(len(f.frames)) == f.count {
				s.arrived(l, f, born, now)
			}
			l.floor = max(l.floor, f.seq+1)
			l.drop(f)
			continue
		}
		if f.dated && !f.state {
			s.preview(l, f, born, now)
		}
		if len(l.flights) == 1 && l.over.IsZero() {
			break
		}
		// A later group is waiting. This one is worth its own budget while its frames
		// are coming, and otherwise only the time by which streams can cross.
		limit := f.seen.Add(s.budget)
		if f.dated {
			limit = born.Add(s.budget)
		}
		// What is missing may never come: the stream, or a notice that preceded a later one.
		if f.seq < l.floor || len(f.attempts) == 0 && (!f.finished || slices.ContainsFunc(l.flights, isVouched)) {
			limit = earlier(limit, l.flights[min(1, len(l.flights)-1)].seen.Add(streamWait))
		}
		if limit = later(limit, l.conn.w.awake); now.Before(limit) {
			return limit
		}
		l.floor = max(l.floor, f.seq+1)
		l.drop(f)
	}
	return time.Time{}
}

// receive reads one group stream to its end, on that stream's goroutine.
func (c *conn) receive(stream transport.RecvStream, r *lite.Reader, header lite.GroupHeader) {
	c.fed.mark()
	seq := uint64(header.Seq)
	var l *leg
	var f *flight
	c.w.update(func(now time.Time) {
		i := slices.IndexFunc(c.legs, func(l *leg) bool { return l.id == header.Subscription })
		if i < 0 {
			return
		}
		l = c.legs[i]
		if f = l.flight(seq, now); f != nil {
			l.trace(Trace{Kind: TraceGroupOpened, Seq: seq})
			f.attempts = append(f.attempts, stream)
		}
	})
	if f == nil {
		stream.Stop(cancelled)
		return
	}

	var progress func([]Frame)
	if l.sub.early {
		progress = func(frames []Frame) {
			c.w.update(func(time.Time) {
				if n := len(f.attempts); n > 0 && f.attempts[n-1] == stream && !f.finished {
					l.sub.show(f, stream, frames)
				}
			})
		}
	}
	frames, err := c.readFrames(stream, r, progress)
	if err != nil {
		stream.Stop(cancelled)
	}
	c.w.update(func(now time.Time) {
		f.attempts = without(f.attempts, stream)
		if err != nil {
			l.excused = later(l.excused, now.Add(l.sub.period)) // its source failed, or the line is slow
			l.trace(Trace{Kind: TraceGroupReset, ID: header.Subscription, Seq: seq, Frames: frames, Err: err})
			if f.shown == stream && !f.finished {
				l.sub.show(f, nil, nil)
			}
			if codeOf(err) == lite.CodeStale && slices.Index(l.flights, f) == 0 {
				l.floor = max(l.floor, seq+1)
			}
			return
		}
		l.trace(Trace{Kind: TraceGroupFinished, ID: header.Subscription, Seq: seq, Place: stream.FinishRank(), Frames: frames, Source: f.source})
		if !f.finished {
			l.sub.show(f, stream, frames)
			f.finished = true
		}
	})
}

// show makes frames, which one attempt has brought so far, the flight's own.
func (s *Subscription) show(f *flight, attempt transport.RecvStream, frames []Frame) {
	if f.shown != attempt {
		s.withdraw(f)
	}
	f.shown, f.frames = attempt, frames
}

// readFrames returns the frames of a group, with an error unless it was finished.
func (c *conn) readFrames(stream io.Reader, r *lite.Reader, progress func([]Frame)) ([]Frame, error) {
	var frames []Frame
	var timestamp int64
	total := 0
	for {
		delta, size, err := r.FrameHeader()
		if err != nil {
			if codeOf(err) == lite.CodeEnded && errors.Is(err, io.EOF) {
				err = nil
			}
			return frames, err
		}
		if total += size; total > media.MaxGroup || len(frames) == media.MaxGroupFrames {
			return frames, errGroupTooLarge
		}
		keep := size
		if limit := c.w.cfg.KeepBytes; limit > 0 {
			keep = min(size, limit)
		}
		payload := make([]byte, keep)
		if err := c.fill(stream, payload); err != nil {
			return frames, err
		}
		if err := c.discard(stream, size-keep); err != nil {
			return frames, err
		}
		timestamp += delta
		frames = append(frames, Frame{Timestamp: timestamp, Payload: payload, Size: size})
		if progress != nil {
			progress(frames)
		}
	}
}

// fill is io.ReadFull that counts each read as a sign of life, because one large
// frame on a slow line can outlast silenceGrace.
func (c *conn) fill(stream io.Reader, b []byte) error {
	for len(b) > 0 {
		n, err := stream.Read(b)
		if b = b[n:]; err != nil && len(b) > 0 {
			if errors.Is(err, io.EOF) {
				return io.ErrUnexpectedEOF
			}
			return err
		}
		c.fed.mark()
	}
	return nil
}

var scratch = sync.Pool{New: func() any { return new([16 << 10]byte) }}

func (c *conn) discard(stream io.Reader, n int) (err error) {
	if n == 0 {
		return nil
	}
	b := scratch.Get().(*[16 << 10]byte)
	defer scratch.Put(b)
	for ; n > 0 && err == nil; n -= len(b) {
		err = c.fill(stream, b[:min(n, len(b))])
	}
	return err
}
