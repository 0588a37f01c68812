//go:build linux

package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/mpegts"
)

const (
	bitrate     = 6_000_000
	datagram    = 7 * 188
	groupFrames = 50
	srtLatency  = 120 * time.Millisecond
)

// clip is a feed at a constant rate.
type clip struct {
	datagrams [][]byte
	ends      map[int64]int // the datagram in which each picture ends, by its decode time

	at  int // while it is being read
	dts int64
}

func encode(length time.Duration) (*clip, error) {
	feed, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-nostdin -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=20:allf=t -f lavfi -i sine=r=48000 -t %f "+
		"-c:v libx264 -preset superfast -b:v 5400k -maxrate 5400k -bufsize 2000k -g %d -sc_threshold 0 -c:a aac -ac 2 -pes_payload_size 0 "+
		"-output_ts_offset 1000.6 -muxrate %d -f mpegts -", length.Seconds(), groupFrames, bitrate))...).Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg: %w", err)
	}
	c := &clip{datagrams: slices.Collect(slices.Chunk(feed, datagram)), ends: map[int64]int{}}
	for d := mpegts.NewDemuxer(0, c); c.at < len(c.datagrams) && err == nil; c.at++ {
		err = d.Write(c.datagrams[c.at])
	}
	return c, err
}

func (c *clip) Streams(streams []mpegts.Stream) (map[int]mpegts.Sink, error) {
	return map[int]mpegts.Sink{streams[0].PID: c}, nil
}
func (c *clip) Start(s elementary.Stamp) { c.dts = s.DTS }
func (c *clip) Data([]byte)              { c.ends[c.dts] = c.at }
func (*clip) Gap(bool)                   {}
func (*clip) End()                       {}
func (*clip) Section(int, []byte)        {}
func (*clip) Loss()                      {}
func (*clip) Scrambled(int)              {}

type sender struct {
	*clip
	refused bool
	times   []atomic.Int64 // at which each datagram was sent
}

func (s *sender) sent(dts int64) time.Time { return time.Unix(0, s.times[s.ends[dts]].Load()) }

// call connects a sender to each address. They send until ctx ends, with their keyframes spread over a group.
func call(ctx context.Context, c *clip, addrs []string) ([]*sender, error) {
	senders := make([]*sender, len(addrs))
	var dials errgroup.Group
	dials.SetLimit(16)
	for n, addr := range addrs {
		senders[n] = &sender{clip: c, times: make([]atomic.Int64, len(c.datagrams))}
		dials.Go(func() error {
			cfg := srt.DefaultConfig()
			cfg.StreamId, cfg.PayloadSize, cfg.ConnectionTimeout = channel(n), datagram, 20*time.Second
			conn, err := srt.Dial("srt", addr, cfg)
			if err != nil && strings.Contains(err.Error(), "rejected") {
				senders[n].refused = true
				return nil
			}
			for tries := 0; err != nil && tries < 20; tries++ { // its receiver is starting
				time.Sleep(250 * time.Millisecond)
				conn, err = srt.Dial("srt", addr, cfg)
			}
			if err == nil {
				go senders[n].send(ctx, conn, time.Now().Add(2*time.Second*time.Duration(n)/time.Duration(len(addrs))))
			}
			return err
		})
	}
	return senders, dials.Wait()
}

func (s *sender) send(ctx context.Context, conn srt.Conn, began time.Time) {
	const interval, burst = datagram * 8 * time.Second / bitrate, 3
	defer conn.Close()
	for i, d := range s.datagrams {
		if i%burst == 0 {
			time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
		}
		s.times[i].Store(time.Now().UnixNano())
		if _, err := conn.Write(d); err != nil || ctx.Err() != nil {
			return
		}
	}
}
