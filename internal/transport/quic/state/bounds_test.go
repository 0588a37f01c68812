package state

import (
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// Limits rise before the client is told, so one that acknowledges nothing can still open stream after stream.
func TestStreamsThatAreOverDoNotPileUpBehindAFullWindow(t *testing.T) {
	c := connect(t)
	c.serve(1 << 20)
	c.wait(10 * time.Second)
	for id := int64(2); id < 4*5000 && c.conn.Err() == nil; id += 4 {
		c.send(streamFrame(id, 0, 1, 0))
		if s := c.conn.find(id); s != nil {
			s.Stop(1)
		}
		c.send(frame(packet.ResetStream, id, 0, 1))
		for c.conn.NextChanged() != nil {
			continue
		}
	}
	queued := 0
	for s := c.conn.queue.first; s != nil; s = s.behind {
		queued++
	}
	if _, counted, _ := c.conn.Load(); queued > 100 {
		t.Errorf("%d streams are held, and %d counted", queued, counted)
	}
}

// Its owner stops counting what it holds at the end, and the client chooses how long it is remembered.
func TestAConnectionThatWasClosedLetsGoOfItsStreams(t *testing.T) {
	c := connect(t)
	c.serve(1 << 20)
	c.send(streamFrame(28, 40<<10, 1, 0))
	c.conn.Close(c.now, &Error{Application: true})
	for c.conn.NextChanged() != nil {
		continue
	}
	c.conn.Release()
	c.wait(ms)
	if n := len(c.conn.streams); n > 0 || c.conn.queue.first != nil {
		t.Errorf("it holds %d streams", n)
	}
}

func TestFramesOfOneByteAreCountedForAllThatTheyHold(t *testing.T) {
	const size = 40 << 10
	c := connect(t)
	live := func() int64 {
		var m runtime.MemStats
		c.heard = nil
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := live()
	for offset := range int64(size) {
		c.send(streamFrame(2, offset^1, 1, 0))
	}
	held := live() - before
	if _, _, counted := c.conn.Load(); c.conn.Err() != nil || counted < size || held > 2*counted {
		t.Errorf("%d bytes are held, and %d counted: %v", held, counted, c.conn.Err())
	}
}

// Whoever is counted at every sweep is the first to give way.
func TestBytesThatWereReadAreNotCounted(t *testing.T) {
	c := connect(t)
	c.send(streamFrame(2, 0, 200, 0))
	_, _, unread := c.conn.Load()
	n, _, _ := c.conn.find(2).Read(make([]byte, 200))
	if _, _, left := c.conn.Load(); unread < int64(n) || left != 0 {
		t.Errorf("%d bytes were counted, and then %d", unread, left)
	}
}
