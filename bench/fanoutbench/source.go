//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// anyCertificate is for servers that the benchmark started itself, on loopback.
var anyCertificate = &tls.Config{InsecureSkipVerify: true}

// send opens a stream with the given bytes.
func send(s transport.Session, b []byte) (transport.Stream, error) {
	st, err := s.OpenBidi(context.Background())
	if err == nil {
		_, err = st.Write(b)
	}
	return st, err
}

// connect opens a moq-lite session.
func connect(d *transport.Dialer, url string) (transport.Session, error) {
	s, err := d.Dial(context.Background(), url)
	if err != nil {
		return nil, err
	}
	var setup lite.Setup
	if s.Kind() == transport.TLS || s.Kind() == transport.QUIC {
		setup.Path = s.URL().RequestURI()
	}
	st, err := s.OpenUni(context.Background())
	if err != nil {
		return nil, err
	}
	return s, st.WriteFrames(setup.Append(nil), nil, true)
}

// runSources publishes every channel in real time, frame by frame, as a plain
// moq-lite publisher that any relay accepts.
func runSources(j *job) error {
	d := &transport.Dialer{TLS: anyCertificate}
	for channel := range j.Channels {
		s, err := connect(d, j.URL)
		if err != nil {
			return err
		}
		s.Accept(func(r transport.RecvStream) { r.Stop(0) }, func(st transport.Stream) { j.answer(s, st, channel) })
	}
	fmt.Println("{}")
	select {}
}

// answer serves one of the relay's requests. Failures show as missing groups.
func (w *work) answer(s transport.Session, st transport.Stream, channel int) {
	r := lite.NewReader(st, lite.V05)
	switch kind, _ := r.Type(); kind {
	case lite.StreamAnnounce:
		request, _ := r.AnnounceRequest()
		reply := lite.AnnounceOK{Hop: uint64(channel) + 1}
		suffix, ok := media.CutPath(channelPath(channel), request.Prefix)
		if !ok {
			_, _ = st.Write(reply.Append(nil))
			return
		}
		reply.Active = 1
		_, _ = st.Write(lite.Announce{Active: true, Suffix: suffix}.Append(reply.Append(nil)))
	case lite.StreamTrack:
		_, _ = r.TrackRequest()
		info := lite.TrackInfo{Info: media.Info{Timescale: uint64(time.Second / time.Microsecond)}, MaxLatency: 2 * period}
		_ = st.WriteFrames(info.Append(nil), nil, true)
		st.Stop(0)
	case lite.StreamSubscribe:
		request, err := r.Subscribe()
		for i, track := range tracks[:w.Tracks] {
			if err == nil && request.Track == track.name {
				w.track(i).publish(s, st, request.ID, channel)
			}
		}
		fallthrough
	default:
		st.Reset(0)
		st.Stop(0)
	}
}

func (w *work) publish(s transport.Session, st transport.Stream, id uint64, channel int) {
	ctx, cancel := context.WithCancel(s.Context())
	go func() {
		defer cancel()
		for r := lite.NewReader(st, lite.V05); ; {
			if _, err := r.Update(); err != nil {
				return
			}
		}
	}()
	seq := currentGroup()
	_, _ = st.Write(lite.Reply{Kind: lite.ReplyStart, Group: media.Seq(seq)}.Append(nil, lite.V05))
	var buf []byte
	for ; ctx.Err() == nil; seq++ {
		out, err := s.OpenUni(ctx)
		if err != nil {
			return
		}
		buf = lite.GroupHeader{Subscription: id, Seq: media.Seq(seq)}.Append(buf[:0])
		var stamp int64
		for i := 0; i < w.Frames && err == nil; i++ {
			at := w.emitted(channel, seq, i)
			sleepUntil(at)
			buf = media.AppendFrame(buf, at.UnixMicro()-stamp, w.frame(channel, seq, i))
			err = out.WriteFrames(buf, nil, i == w.Frames-1)
			stamp, buf = at.UnixMicro(), buf[:0]
		}
		out.Reset(0) // unless it finished
	}
}
