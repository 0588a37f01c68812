//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/hitless/hitless/internal/transport/socket"
)

// coalesced is a connection whose writes go through a buffer while it has one.
type coalesced struct {
	net.Conn
	buffer *bufio.Writer
}

func (c *coalesced) Write(p []byte) (int, error) {
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.Conn.Write(p)
}

type bareViewer struct {
	raw     coalesced
	tls     *tls.Conn
	channel uint64
}

// runLimit is the least that a Go server can do for the same viewers: crypto/tls
// writes each whole group from one shared buffer, in system calls of the relay's size, with no
// protocol and no source. Its send slots are the relay's: viewers go in a fixed
// order, as fast as the cores take them.
func runLimit(j *job) error {
	cert, err := tls.LoadX509KeyPair(j.Cert, j.Key)
	if err != nil {
		return err
	}
	conf := &tls.Config{Certificates: []tls.Certificate{cert}, DynamicRecordSizingDisabled: true}
	var lc net.ListenConfig
	lc.SetMultipathTCP(false)
	listener, err := lc.Listen(context.Background(), "tcp", j.URL)
	if err != nil {
		return err
	}
	var viewers atomic.Pointer[[]*bareViewer]
	viewers.Store(new([]*bareViewer))
	go func() {
		for seq := currentGroup() + 1; ; seq++ {
			var audience []*bareViewer
			for batch := range j.Batches {
				from, to := j.Frames*batch/j.Batches, j.Frames*(batch+1)/j.Batches
				sleepUntil(j.emitted(0, seq, to-1))
				if batch == 0 {
					audience = *viewers.Load()
				}
				j.burst(seq, from, to, audience)
			}
		}
	}()
	var joining sync.Mutex
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			v := &bareViewer{raw: coalesced{Conn: conn}}
			v.tls = tls.Server(&v.raw, conf)
			if binary.Read(v.tls, binary.BigEndian, &v.channel) == nil {
				joining.Lock()
				defer joining.Unlock()
				viewers.Store(new(append(*viewers.Load(), v)))
			}
		}()
	}
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socket.MaxWrite+1<<10) }}

// burst sends a range of a group's frames to everybody. A few senders for each core cover for those
// that wait for a socket. Failures show at the viewers.
func (w *work) burst(seq uint64, from, to int, viewers []*bareViewer) {
	var next atomic.Int64
	var wg sync.WaitGroup
	header := binary.BigEndian.AppendUint64(nil, seq)
	for range 4 * runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			buffer := writers.Get().(*bufio.Writer)
			defer writers.Put(buffer)
			for i := int(next.Add(1)); i <= len(viewers); i = int(next.Add(1)) {
				v := viewers[i-1]
				buffer.Reset(v.raw.Conn)
				v.raw.buffer = buffer
				if from == 0 {
					_, _ = v.tls.Write(header)
				}
				_, _ = v.tls.Write(w.group(int(v.channel), seq)[from*w.FrameSize : to*w.FrameSize])
				_ = buffer.Flush()
				v.raw.buffer = nil
			}
		})
	}
	wg.Wait()
}
