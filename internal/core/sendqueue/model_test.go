package sendqueue

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A model is the plainest thing that a Queue can be held to: a list for each feed, and a peer that joins pieces up.
type model struct {
	*rand.Rand
	q     Queue
	now   time.Duration
	feeds [5]modelFeed
	made  uint64 // frames, each of which begins with its number

	large  wire.Large // the frame that the peer is getting in pieces,
	pieces []byte     // and what it has of that
}

type modelFeed struct {
	spare, open bool
	seq         media.Seq
	owed        []owed
}

// owed is a message that the queue has taken.
type owed struct {
	msg      wire.Message
	expires  Expiry
	optional bool // the queue was given a reason to drop it
}

func (m *model) push(id wire.FeedID, msg wire.Message, expires Expiry) bool {
	f := &m.feeds[id]
	if !m.q.Push(id, f.spare, NewEntry(msg, m.now, expires)) {
		return false
	}
	f.owed = append(f.owed, owed{msg: msg, expires: expires})
	return true
}

// send queues some of a group, as a feed does. Feeds 0 and 1 hold state, which never expires.
func (m *model) send(id wire.FeedID) {
	f, expires := &m.feeds[id], Expiry(m.now+MaxWait)
	if id < 2 {
		expires = 0
	}
	if !f.open {
		f.seq++
		if f.open = m.push(id, wire.Begin{ID: id, Seq: f.seq}, 0); !f.open {
			return
		}
	}
	for range []int{1, 1, 2, LiveFrames + 1, 30}[m.IntN(5)] {
		data := make([]byte, []int{8, 1000, 5000, 3 * pieceSize}[m.IntN(4)])
		m.made++
		binary.BigEndian.PutUint64(data, m.made)
		if !m.push(id, wire.Frame{ID: id, Tag: wire.Tag(f.seq), Data: data}, expires) {
			f.excuse(func(msg wire.Message) bool {
				frame, ok := msg.(wire.Frame)
				return ok && frame.Tag == wire.Tag(f.seq)
			})
			f.open = !m.push(id, wire.Abort{ID: id, Tag: wire.Tag(f.seq)}, 0)
			return
		}
	}
	if m.IntN(3) == 0 {
		f.open = !m.push(id, wire.End{ID: id, Tag: wire.Tag(f.seq)}, 0)
	}
}

func (f *modelFeed) excuse(which func(wire.Message) bool) {
	for i := range f.owed {
		f.owed[i].optional = f.owed[i].optional || which(f.owed[i].msg)
	}
}

// take writes once, as a link does: spare feeds get only what the primary ones leave.
func (m *model) take(room int, withBursts bool) error {
	for _, msg := range m.q.Take(nil, m.now, m.q.Primary.Len() == 0, room, 2000, withBursts) {
		switch msg := msg.(type) {
		case wire.Large:
			m.large, m.pieces = msg, nil
		case wire.Piece:
			if m.pieces = append(m.pieces, msg.Data...); len(m.pieces) > m.large.Size {
				return fmt.Errorf("%d bytes came of %+v", len(m.pieces), m.large)
			} else if len(m.pieces) == m.large.Size {
				if err := m.arrive(wire.Frame{ID: m.large.ID, Tag: m.large.Tag, Data: m.pieces}); err != nil {
					return err
				}
			}
		default:
			if err := m.arrive(msg); err != nil {
				return err
			}
		}
	}
	return nil
}

// arrive checks that a message is the next of its feed, but for those that could be dropped.
func (m *model) arrive(msg wire.Message) error {
	id, _ := wire.FeedOf(msg)
	f := &m.feeds[id]
	i := slices.IndexFunc(f.owed, func(o owed) bool {
		if a, ok := o.msg.(wire.Frame); ok {
			b, _ := msg.(wire.Frame)
			return a.Tag == b.Tag && bytes.Equal(a.Data, b.Data)
		}
		return o.msg == msg
	})
	if i < 0 {
		return fmt.Errorf("feed %d was not owed a %T", id, msg)
	}
	if f.owed[i].expires.Passed(m.now) {
		return fmt.Errorf("feed %d got a frame that had expired", id)
	}
	passed := f.owed[:i]
	f.owed = f.owed[i+1:]
	return m.mayLose(id, passed)
}

func (m *model) mayLose(id wire.FeedID, lost []owed) error {
	for _, o := range lost {
		if !o.optional && !o.expires.Passed(m.now) {
			return fmt.Errorf("feed %d lost a %T", id, o.msg)
		}
	}
	return nil
}

func (m *model) step() error {
	id := wire.FeedID(m.IntN(len(m.feeds)))
	switch f, choice := &m.feeds[id], m.IntN(100); {
	case choice < 35:
		m.send(id)
	case choice < 75:
		return m.take([]int{1, 3000, writeSize, 1 << 20}[m.IntN(4)], m.IntN(4) > 0)
	case choice < 85:
		m.now += frameGap
	case choice < 90:
		m.now += time.Duration(m.Int64N(int64(2 * MaxWait)))
	case choice < 98:
		want := wire.Want{Carry: m.IntN(4) > 0, Spare: m.IntN(2) == 0}
		if useless := want.Sieve(); useless != nil {
			f.excuse(useless)
		}
		m.q.Heed(id, f.spare, want)
		f.spare = want.Spare
	default:
		m.q.Remove(id)
		f.owed, f.open = nil, false
	}
	return nil
}

// run makes random calls and then empties the queue. A panic is an error, so that its seed is named.
func (m *model) run(steps int) (err error) {
	defer func() {
		if why := recover(); why != nil {
			err = fmt.Errorf("panic: %v", why)
		}
	}()
	for ; steps > 0 && err == nil; steps-- {
		err = m.step()
	}
	for writes := 0; writes < 10_000 && m.q.Len() > 0 && err == nil; writes++ {
		err = m.take(1<<20, true)
	}
	for id := 0; id < len(m.feeds) && err == nil; id++ {
		err = m.mayLose(wire.FeedID(id), m.feeds[id].owed)
	}
	if err == nil && m.q.Len()|m.q.Bytes()|m.q.Primary.unrefusable|m.q.Spare.unrefusable|len(m.q.Primary.feeds)|len(m.q.Spare.feeds) != 0 {
		err = fmt.Errorf("%d messages and %d bytes are left", m.q.Len(), m.q.Bytes())
	}
	return err
}

// Each message arrives once, whole and in its feed's order, unless it expired or its feed gave it up.
func TestTheQueueAgreesWithAPlainModel(t *testing.T) {
	failed := 0
	for seed := uint64(0); seed < 300 && failed < 5; seed++ {
		m := model{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Minute}
		if err := m.run(150); err != nil {
			t.Errorf("seed %d: %v", seed, err)
			failed++
		}
	}
}
