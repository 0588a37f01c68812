package tsout

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/hitless/hitless/internal/clients/ingest"
)

// maxReceivers bounds a listener's. Each costs the programme's whole rate.
const maxReceivers = 16

// srtOutput sends to each receiver from when it connects. A write never waits for the network, and one that fails ends that receiver alone.
type srtOutput struct {
	end  *ingest.SRTEnd
	log  *slog.Logger
	stop context.CancelFunc
	lost chan struct{} // tells a caller to call again

	latency atomic.Uint64 // the longest that a receiver has had, in ms

	mu    sync.Mutex
	conns []srt.Conn
}

func openSRT(address string, query url.Values, log *slog.Logger) (Destination, error) {
	end, err := ingest.OpenSRT(address, query, "receiver", log)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	o := &srtOutput{end: end, log: log, stop: stop, lost: make(chan struct{}, 1)}
	if end.Listener == nil {
		go o.call(ctx)
	} else {
		go o.listen()
	}
	return o, nil
}

func (o *srtOutput) call(ctx context.Context) {
	for {
		conn, err := o.end.Call(ctx)
		if err != nil {
			return
		}
		o.add(conn)
		select {
		case <-o.lost:
		case <-ctx.Done():
		}
	}
}

func (o *srtOutput) listen() {
	for {
		req, err := o.end.Caller()
		if err != nil {
			return
		}
		if o.receivers() == maxReceivers {
			req.Reject(srt.REJX_OVERLOAD)
		} else if conn, err := req.Accept(); err == nil {
			o.log.Info("a receiver has connected", "remote", conn.RemoteAddr().String())
			o.add(conn)
		}
	}
}

func (o *srtOutput) add(conn srt.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var stats srt.Statistics
	conn.Stats(&stats)
	o.latency.Store(max(o.latency.Load(), stats.Instantaneous.MsSendTsbPdDelay))
	o.conns = append(o.conns, conn)
}

func (o *srtOutput) send(b []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropWhere(func(conn srt.Conn) bool {
		for datagram := range slices.Chunk(b, datagramSize) {
			if write(conn, datagram) != nil {
				return true
			}
		}
		return false
	})
	return nil
}

// dropWhere needs the lock.
func (o *srtOutput) dropWhere(gone func(srt.Conn) bool) {
	o.conns = slices.DeleteFunc(o.conns, func(conn srt.Conn) bool {
		if !gone(conn) {
			return false
		}
		o.log.Warn("a receiver has gone", "remote", conn.RemoteAddr().String(), "why", conn.CloseReason())
		go conn.Close()
		select {
		case o.lost <- struct{}{}:
		default:
		}
		return true
	})
}

// write waits for the library's queue of 1,024 datagrams, which gives the same error when it is full as when it is closed.
func write(conn srt.Conn, datagram []byte) error {
	for {
		if _, err := conn.Write(datagram); !errors.Is(err, io.EOF) || conn.CloseReason() != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}

// pace has the library's own tick.
func (o *srtOutput) pace() pace {
	return pace{every: 10 * time.Millisecond, burst: liveBurst, held: time.Duration(o.latency.Load()) * time.Millisecond}
}

func (o *srtOutput) receivers() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropWhere(func(conn srt.Conn) bool { return conn.CloseReason() != nil }) // nothing is sent until the channel begins
	return len(o.conns)
}

func (o *srtOutput) Close() {
	o.stop()
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, conn := range o.conns {
		conn.Close()
	}
	if o.end.Listener != nil {
		o.end.Listener.Close()
	}
}
