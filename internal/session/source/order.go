package source

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/mux"
)

// Each group has its own stream and goroutine, so a later one can reach the core first. The numbers of video and sound
// show what is then missing. Those of events may leap, and show nothing. But the publisher has stated their order by
// opening their streams in turn, so an event waits until it is known what each earlier stream holds.

// maxUnseen bounds the streams that one may have overtaken.
const maxUnseen = 256

// streamOrder holds a session's streams that a later one may have to wait for. The zero value is ready.
type streamOrder struct {
	mu      sync.Mutex
	started bool
	next    uint64  // one past the highest ordinal seen
	places  []place // by ordinal
	changed chan struct{}
}

// place is a stream that has yet to come, or whose group is still being read.
type place struct {
	ordinal uint64
	expires time.Time
	// Once an event has begun, it holds up only another that the core could not have open beside it.
	begun *pull
	tag   wire.Tag
}

// turn is one stream's place in the order.
type turn struct {
	order   *streamOrder
	ordinal uint64
}

// enter takes a stream whose header has been read. Streams before the first belong to the transport.
func (o *streamOrder) enter(stream transport.RecvStream) turn {
	o.mu.Lock()
	defer o.mu.Unlock()
	ordinal, now := o.next, time.Now()
	if s, ok := stream.(mux.Ordered); ok {
		ordinal = s.Ordinal()
	}
	if !o.started {
		o.started, o.next = true, ordinal
	}
	o.places = slices.DeleteFunc(o.places, func(p place) bool { return now.After(p.expires) || p.ordinal+maxUnseen < ordinal })
	for o.next = max(o.next, ordinal-min(ordinal, maxUnseen)); o.next <= ordinal; o.next++ {
		o.places = append(o.places, place{ordinal: o.next, expires: now.Add(trailing)})
	}
	if i := o.find(ordinal); i >= 0 {
		o.places[i].expires = now.Add(2 * trailing) // it may have to wait itself
	}
	return turn{o, ordinal}
}

func (o *streamOrder) find(ordinal uint64) int {
	return slices.IndexFunc(o.places, func(p place) bool { return p.ordinal == ordinal })
}

// await waits for the streams before an event's, and reports whether there were any.
func (t turn) await(ctx context.Context, stream transport.RecvStream, p *pull, seq media.Seq) (waited bool) {
	for o := t.order; ctx.Err() == nil; waited = true {
		o.mu.Lock()
		i := slices.IndexFunc(o.places, func(other place) bool {
			return other.ordinal < t.ordinal && time.Now().Before(other.expires) && (other.begun == nil || other.begun == p && other.tag == wire.Tag(seq))
		})
		if i < 0 {
			o.mu.Unlock()
			break
		}
		if o.changed == nil {
			o.changed = make(chan struct{})
		}
		changed, expires := o.changed, o.places[i].expires
		o.mu.Unlock()
		stream.Postpone()
		select {
		case <-changed:
		case <-time.After(time.Until(expires)):
		case <-ctx.Done():
		}
	}
	return waited
}

// begin says that the core has had an event's first frame.
func (t turn) begin(p *pull, seq media.Seq) {
	t.edit(func(i int) { t.order.places[i].begun, t.order.places[i].tag = p, wire.Tag(seq) })
}

// leave says that no stream need wait for this one.
func (t turn) leave() {
	t.edit(func(i int) { t.order.places = slices.Delete(t.order.places, i, i+1) })
}

func (t turn) edit(change func(index int)) {
	o := t.order
	o.mu.Lock()
	defer o.mu.Unlock()
	i := o.find(t.ordinal)
	if i < 0 {
		return
	}
	if change(i); o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}
