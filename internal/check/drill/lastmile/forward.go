package lastmile

import (
	"container/heap"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// Where an IPv4 header has the viewer's address.
const (
	upstream   = 12 // the source
	downstream = 16 // the destination
)

const (
	mtu        = 1500
	headerSize = 20
	// longestBusy is a whole group of the default length, in which even full ports fall idle.
	longestBusy = 2 * time.Second
)

// forwarder carries the packets of one direction over every viewer's line.
type forwarder struct {
	direction int
	ways      map[netip.Addr]*way
	to        io.Writer

	mu       sync.Mutex
	inFlight packets
	count    uint64
	timer    *time.Timer
}

func newForwarder(p *plan.Plan, direction int, to io.Writer) *forwarder {
	f := &forwarder{direction: direction, ways: map[netip.Addr]*way{}, to: to}
	f.timer = time.AfterFunc(plan.Never, f.deliver)
	for _, a := range p.Audiences {
		for id := a.First; a.Line != nil && id < a.First+a.Count; id++ {
			w := &way{ViewerLine: *a.Line, rng: rand.New(rand.NewPCG(p.Seed, uint64(id<<8|direction)))}
			if direction == upstream {
				w.Rate = 0
			}
			f.ways[Home(id)] = w
		}
	}
	return f
}

// A reader reads one packet, and says whether it had to wait for it.
type reader func([]byte) (n int, waited bool, err error)

// run forwards until from is closed. It calls swamped whenever it has not had to wait for a packet for longestBusy.
func (f *forwarder) run(from reader, swamped func()) {
	defer f.timer.Stop()
	buf, rested := make([]byte, mtu), time.Now()
	for {
		n, waited, err := from(buf)
		switch now := time.Now(); {
		case err != nil:
			return
		case waited:
			rested = now
		case now.Sub(rested) > longestBusy:
			swamped()
		}
		if n < headerSize || buf[0]>>4 != 4 {
			continue
		}
		w := f.ways[netip.AddrFrom4([4]byte(buf[f.direction:]))]
		if w == nil {
			f.write(buf[:n])
		} else if at, ok := w.pass(time.Now(), n); ok {
			f.hold(packet{data: slices.Clone(buf[:n]), at: at})
		}
	}
}

func (f *forwarder) write(data []byte) {
	_, _ = f.to.Write(data) // a packet that the kernel refuses is one more loss
}

func (f *forwarder) hold(p packet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count++
	p.order = f.count
	if heap.Push(&f.inFlight, p); f.inFlight[0].order == p.order {
		f.timer.Reset(time.Until(p.at))
	}
}

func (f *forwarder) deliver() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for now := time.Now(); len(f.inFlight) > 0 && !f.inFlight[0].at.After(now); {
		f.write(heap.Pop(&f.inFlight).(packet).data)
	}
	if len(f.inFlight) > 0 {
		f.timer.Reset(time.Until(f.inFlight[0].at))
	}
}

type packet struct {
	data  []byte
	at    time.Time
	order uint64 // keeps packets that arrive together in order
}

// packets is a heap, with the first to arrive on top.
type packets []packet

func (h packets) Len() int      { return len(h) }
func (h packets) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h packets) Less(i, j int) bool {
	return h[i].at.Before(h[j].at) || h[i].at.Equal(h[j].at) && h[i].order < h[j].order
}
func (h *packets) Push(p any) { *h = append(*h, p.(packet)) }
func (h *packets) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return p
}
