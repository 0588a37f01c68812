package sendqueue

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const writeSize, frameGap = 32 << 10, 40 * time.Millisecond

func frame(id wire.FeedID, size int) wire.Frame {
	return wire.Frame{ID: id, Data: media.AppendFrame(nil, 0, make([]byte, size))}
}

// group returns the messages of a group of 60 frames.
func group(id wire.FeedID, frameSize int) []wire.Message {
	frames := slices.Repeat([]wire.Message{frame(id, frameSize)}, 60)
	return slices.Concat([]wire.Message{wire.Begin{ID: id}}, frames, []wire.Message{wire.End{ID: id, Frames: 60}})
}

func pushAll(q *Class, now time.Duration, messages ...wire.Message) (taken bool) {
	for _, m := range messages {
		if id, _ := wire.FeedOf(m); !push(q, id, m, now) {
			return false
		}
	}
	return true
}

func TestHogIsRefusedAndOthersAreNot(t *testing.T) {
	var q Class
	hog, small := frame(1, 4<<20), frame(2, 10_000)
	refused := false
	for now := time.Duration(0); now < 10*time.Second; now += 33 * time.Millisecond {
		refused = !pushAll(&q, now, hog) || refused
		if !pushAll(&q, now, small) {
			t.Fatalf("the small feed was refused at %v", now)
		}
		if q.take(nil, 0, 100_000, true); q.feeds[small.ID] != nil {
			t.Fatalf("the small feed was left waiting at %v", now)
		}
	}
	if !refused || q.bytes > maxFeedBytes+len(hog.Data) {
		t.Errorf("refused %v, with %d bytes queued", refused, q.bytes)
	}
}

func TestHogYieldsToOtherBursts(t *testing.T) {
	var q Class
	pushAll(&q, 0, group(1, 1<<20)...)
	pushAll(&q, 0, group(2, 10_000)...)
	if q.take(nil, 0, 2*burstTurn, true); q.feeds[2] != nil {
		t.Error("the second burst still waits")
	}
}

func TestFullQueueRefusesOnlyTheLargerFeeds(t *testing.T) {
	var q Class
	big := frame(0, 4<<20)
	for ; big.ID < 25; big.ID++ {
		pushAll(&q, 0, big, big, big)
	}
	if big.ID = 0; pushAll(&q, 0, big, big) || !pushAll(&q, 0, group(99, 10_000)...) {
		t.Error("want a large feed refused and a small one taken")
	}
}

func TestAbortAfterARefusalDropsThatGroupOnly(t *testing.T) {
	var q Class
	whole, f := group(1, 10), frame(1, 10)
	f.Tag = 1
	begin, abort := wire.Begin{ID: 1, Seq: 1}, wire.Abort{ID: 1, Tag: 1}
	pushAll(&q, 0, append(whole, begin, f, f)...)
	if pushAll(&q, MaxWait+1, f) || !pushAll(&q, MaxWait+1, abort) {
		t.Fatal("want the frame refused and the Abort taken")
	}
	if got := q.take(nil, 0, 1<<20, true); !reflect.DeepEqual(got, append(whole, begin, abort)) {
		t.Errorf("got %v", got)
	}
}

// Whatever is pushed, taken and dropped, the peer reads each feed's messages
// in order, and all of them unless the feed was dropped.
func TestFeedsKeepTheirOrder(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var q Class
		var stream []byte
		take := func() {
			for _, m := range q.take(nil, 0, 1+random.IntN(writeSize), true) {
				stream = wire.Append(stream, m, time.Time{})
			}
		}
		ids, dropped := []wire.FeedID{0, 1, 2, 3}, map[wire.FeedID]bool{}
		sent := map[wire.FeedID][]wire.Message{}
		for step := range 200 {
			switch i := random.IntN(len(ids)); random.IntN(10) {
			case 0:
				q.remove(ids[i])
				dropped[ids[i]] = true
				ids[i] += wire.FeedID(len(ids))
			case 1, 2, 3:
				for range 1 + random.IntN(2)*random.IntN(12) {
					payload := make([]byte, random.IntN(3*pieceSize)>>random.IntN(8))
					batch := []wire.Message{wire.Frame{ID: ids[i], Data: media.AppendFrame(nil, int64(step), payload)}, wire.End{ID: ids[i], Frames: step}}
					pushAll(&q, 0, batch...)
					sent[ids[i]] = append(sent[ids[i]], batch...)
				}
			default:
				take()
			}
		}
		for q.entries > 0 {
			take()
		}
		if q.bytes != 0 || q.unrefusable != 0 || len(q.feeds) != 0 {
			t.Fatalf("seed %d: an empty queue counts %d bytes, %d unrefusable, %d feeds", seed, q.bytes, q.unrefusable, len(q.feeds))
		}
		got := map[wire.FeedID][]wire.Message{}
		r := wire.NewReader(bytes.NewReader(stream), time.Now)
		for batch, err := r.Read(); err == nil; batch, err = r.Read() {
			for _, m := range batch {
				id, _ := wire.FeedOf(m)
				got[id] = append(got[id], m)
			}
		}
		for id, want := range sent {
			if dropped[id] {
				want = want[:len(got[id])]
			}
			if !slices.EqualFunc(got[id], want, func(a, b wire.Message) bool { return reflect.DeepEqual(a, b) }) {
				t.Fatalf("seed %d: feed %d got %d messages, want %d in order", seed, id, len(got[id]), len(want))
			}
		}
	}
}

func push(q *Class, id wire.FeedID, m wire.Message, now time.Duration) bool {
	return q.push(id, NewEntry(m, now, 0))
}

func TestARequestTakesItsUselessFramesOutOfTheQueue(t *testing.T) {
	numbered := func(seq media.Seq) []wire.Message {
		f := frame(1, 10)
		f.Tag = wire.Tag(seq)
		return []wire.Message{wire.Begin{ID: 1, Seq: seq}, wire.Mark{ID: 1, Tag: f.Tag}, f, wire.End{ID: 1, Tag: f.Tag, Frames: 1}}
	}
	report, omitted, kept, sameTag := []wire.Message{wire.Progress{ID: 1}}, numbered(5), numbered(6), numbered(5+256)
	for name, c := range map[string]struct {
		want wire.Want
		left []wire.Message
	}{
		"withdrawn": {wire.Want{}, report},
		"forgone":   {wire.Want{Carry: true, From: 6, Forgoes: true}, slices.Concat(omitted[3:], report, kept, sameTag)},
		"omitted":   {wire.Want{Carry: true, Omit: wire.Range{First: 5, Count: 1}}, slices.Concat(omitted[3:], report, kept, sameTag)},
	} {
		var q Class
		pushAll(&q, 0, slices.Concat(omitted[1:], report, kept, sameTag)...)
		q.sift(1, c.want.Sieve())
		if got := q.take(nil, 0, 1<<20, true); !reflect.DeepEqual(got, c.left) || q.entries+q.bytes+q.unrefusable != 0 {
			t.Errorf("%s: got %v, and %+v is left", name, got, q)
		}
	}
}

func TestABurstThatGoesOnWithAGroupGoesFirst(t *testing.T) {
	var q Class
	pushAll(&q, 0, group(1, 10_000)...)
	pushAll(&q, 0, group(2, 10_000)[40:]...)
	if q.take(nil, 0, 30*10_000, true); q.feeds[2] != nil {
		t.Error("the rest of a group waits behind the whole of another")
	}
}

func TestAGroupsEndGoesWithItsLastFrame(t *testing.T) {
	var q Class
	last, other := frame(1, 2*liveTurn), frame(2, 2*liveTurn)
	want := []wire.Message{last, wire.Progress{ID: 1}, wire.End{ID: 1}, other, wire.Begin{ID: 1}}
	pushAll(&q, 0, want...)
	for i, m := range q.take(nil, 0, 1<<20, true) {
		if !reflect.DeepEqual(m, want[i]) {
			t.Fatalf("message %d is a %T, want a %T", i, m, want[i])
		}
	}
}

func TestLiveFeedsShareSmallWritesEvenly(t *testing.T) {
	const feeds, size = 8, 1500
	for _, room := range []int{2000, 10_000, 20_000, writeSize} {
		var q Class
		for now := time.Duration(0); now < 3*time.Second; now += frameGap {
			for id := range wire.FeedID(feeds) {
				pushAll(&q, now, frame(id, size))
			}
		}
		sent := make([]int, feeds)
		for len(q.feeds) == feeds {
			for _, m := range q.take(nil, 0, room, true) {
				if f, ok := m.(wire.Frame); ok {
					sent[f.ID] += size
				}
			}
		}
		if slices.Max(sent)-slices.Min(sent) > 2*min(room, liveTurn) {
			t.Errorf("in writes of %d bytes, the feeds sent %v", room, sent)
		}
	}
}

func TestBurstsTakeTurnsByTheGroup(t *testing.T) {
	var q Class
	pushAll(&q, 0, slices.Concat(group(1, 1000), group(1, 1000), group(2, 1000))...)
	if q.take(nil, 0, 125*1000, true); q.feeds[2] != nil {
		t.Error("one feed's first group waits behind another's second")
	}
}

func TestAGroupWhoseFramesWereDroppedTakesNoTurn(t *testing.T) {
	var q Class
	pushAll(&q, 0, group(1, 1000)...)
	q.sift(1, is[wire.Frame])
	pushAll(&q, 0, slices.Concat(group(1, 1000), group(2, 1000))...)
	if q.take(nil, 0, 65*1000, true); q.feeds[1] != nil || q.feeds[2] == nil {
		t.Error("the first feed lost its turn, though it had sent no frame")
	}
}

func TestAFrameInPiecesGoesOnWhenItsFeedBecomesPrimary(t *testing.T) {
	var q Queue
	f := frame(1, 10_000)
	q.Push(1, true, NewEntry(f, 0, Expiry(MaxWait)))
	sent := q.Take(nil, 0, true, 6000, 2000, true)
	q.Heed(1, true, wire.Want{Carry: true})
	var data []byte
	for _, m := range q.Take(sent, 0, false, 1<<20, 2000, true)[1:] {
		piece, _ := m.(wire.Piece)
		data = append(data, piece.Data...)
	}
	if !bytes.Equal(data, f.Data) || q.Len() != 0 {
		t.Errorf("%d bytes of %d came in pieces, and %d messages wait", len(data), len(f.Data), q.Len())
	}
}
