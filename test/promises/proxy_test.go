package promises

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// wire is one direction of a line.
type wire struct {
	delay, perByte time.Duration
	free           time.Time
}

// arrival returns when some bytes that are sent now reach the other end.
func (l *wire) arrival(size int) time.Time {
	l.free = time.Now().Add(max(time.Until(l.free), 0) + time.Duration(size)*l.perByte)
	return l.free.Add(l.delay)
}

// proxy is a TCP line with a delay and a rate. A frozen direction keeps its bytes, as TCP
// does through a partition, and passes them on when it thaws.
type proxy struct {
	addr    string
	frozen  [2]atomic.Bool // towards the target, and back
	perByte atomic.Int64   // a time.Duration
}

func (w *world) newProxy(target string, delay, perByte time.Duration) *proxy {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	context.AfterFunc(w.ctx, func() { l.Close() })
	p := &proxy{addr: l.Addr().String()}
	p.perByte.Store(int64(perByte))
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go p.pipe(w.ctx, near, far, wire{delay: delay}, &p.frozen[0])
			go p.pipe(w.ctx, far, near, wire{delay: delay}, &p.frozen[1])
		}
	}()
	return p
}

func (p *proxy) freeze(out, back bool) {
	p.frozen[0].Store(out)
	p.frozen[1].Store(back)
}

func (p *proxy) pipe(ctx context.Context, from, to net.Conn, line wire, frozen *atomic.Bool) {
	type chunk struct {
		due  time.Time
		data []byte // empty at the end
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		buf := make([]byte, 32<<10)
		for {
			if line.perByte = time.Duration(p.perByte.Load()); line.perByte > 0 {
				buf = buf[:4<<10] // a chunk arrives all at once
			}
			n, err := from.Read(buf)
			chunks <- chunk{line.arrival(n), append([]byte(nil), buf[:n]...)}
			if err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		for frozen.Load() && sleep(ctx, 10*time.Millisecond) {
			continue
		}
		_, _ = to.Write(c.data) // the other direction's Read reports a broken connection
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
