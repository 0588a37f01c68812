package state

import (
	"math/rand/v2"
	"testing"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// FuzzConn's client answers at once, and its streams are alike. It draws few copies of tails, and would not notice one stream's bytes in another.
func FuzzGroupsOnALongLossyLine(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		s, random := &script{client: connect(t)}, rand.New(rand.NewPCG(seed, 0))
		s.apart = 1
		loss, widest := random.IntN(20), MaxSize
		s.carries = func(size int, _ *packet.ECN) bool { return size <= widest && random.IntN(100) >= loss }
		for range 30 {
			group := s.conn.Open(false, nil)
			group.Join(0)
			for range 1 + random.IntN(16) {
				frames, end := make([]media.Frame, 1+random.IntN(16)), group.out.end
				for i := range frames {
					frames[i] = pattern(end+group.id, max(random.Int64N(2200)-200, 0))
					end += int64(len(frames[i]))
				}
				if group.WriteFrames(frames); random.IntN(8) == 0 {
					group.Unwrite(random.Int64N(20_000))
				}
				if group.Write(pattern(group.out.end+group.id, 1+random.Int64N(20))); random.IntN(3) == 0 {
					s.roundTrip()
				}
			}
			group.Finish()
			s.streams, s.crowded, widest = append(s.streams, group), random.IntN(4) == 0, min(packet.MinSize+random.IntN(2000), MaxSize)
			for range random.IntN(20) {
				s.wait(ms << random.IntN(9))
				s.roundTrip()
				s.checkBooks()
			}
		}
		s.recover()
		got := map[int64]*coverage{}
		for _, group := range s.streams {
			got[group.id] = new(coverage)
		}
		for _, f := range s.take(packet.Stream) {
			got[f.Stream].add(f.Offset, f.Offset+int64(len(f.Data)))
		}
		for _, group := range s.streams {
			if got[group.id].whole != group.out.end {
				t.Fatalf("stream %d brought %d of %d bytes: %v", group.id, got[group.id].whole, group.out.end, s.conn.Err())
			}
		}
	})
}

// A client chooses its window, how many small frames follow a large group, and what it acknowledges. If each lost packet of
// the group were given a record, all of those frames' records would be moved for each, and the loop's other connections would wait.
func TestLosingLongRunsAddsNoRecordForEachPacket(t *testing.T) {
	c := connect(t)
	c.send(frame(packet.MaxData, 1<<40))
	for c.serve(8 << 20); c.conn.owed > 0; { // only a long path earns a large window, so no acknowledgement comes sooner than 20 ms
		ack := c.ackFrame(Application)
		c.wait(20 * ms)
		c.send(ack)
	}
	c.drain()
	c.serve(1 << 20)
	c.wait(20 * ms)
	thin := c.conn.Open(false, nil)
	thin.limit = 0
	thin.Write(pattern(0, 1000))
	for limit := range int64(1000) {
		c.send(frame(packet.MaxStreamData, thin.id, limit+1))
	}
	h, only := &c.conn.app.history, c.conn.app.next-2
	before := len(h.records)
	c.conn.Receive(c.now, c.datagram(Application, packet.AppendAck(nil, spans{{From: only, To: only + 1}}, 0, &c.marks)), home, 0)
	if lost, added := c.conn.Stats().Lost, len(h.records)-before; lost < 1500 || h.empty() || added > mostReordering {
		t.Errorf("%d lost packets added %d records", lost, added)
	}
	c.drain()
}
