package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// This file has the clients that hold as much as they can of relay "a".

// hog opens one connection and makes it hold much. It keeps the connection until ctx ends.
type hog func(ctx context.Context) error

// flood runs a hog again and again, on some goroutines, until it has run so often or stop is called.
// Stop closes the connections, and returns how many there were.
func (o *operated) flood(h hog, workers int, most int64) (stop func() int64) {
	ctx, cancel := context.WithCancel(o.t.Context())
	var running sync.WaitGroup
	var made atomic.Int64
	for range workers {
		running.Go(func() {
			for ctx.Err() == nil && made.Load() < most {
				if h(ctx) == nil {
					made.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	stop = func() int64 { cancel(); running.Wait(); return made.Load() }
	o.t.Cleanup(func() { stop() })
	return stop
}

func (o *operated) tlsFor(alpn ...string) *tls.Config {
	c := o.reach("").TLS
	c.NextProtos = alpn
	return c
}

// sessionHog gives use a session, which has sent its setup only if there is a target.
func (o *operated) sessionHog(scheme, target string, use func(context.Context, transport.Session)) hog {
	d := &transport.Dialer{TLS: o.tlsFor()}
	return func(ctx context.Context) error {
		s, err := d.Dial(ctx, scheme+"://"+o.Relay("a").Addr+target)
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { s.Close(0, "") })
		context.AfterFunc(s.Context(), func() { stop() })
		if setup := (lite.Setup{}); target != "" {
			if scheme == "tls" || scheme == "moql" {
				setup.Path = target
			}
			_ = sendUni(s, setup.Append(nil)) // a refusal shows as the session's end
		}
		use(ctx, s)
		return nil
	}
}

// unfinishedRequests begins so many requests of the largest size.
func unfinishedRequests(n int) func(context.Context, transport.Session) {
	start := append(quicvarint.Append([]byte{lite.StreamSubscribe}, lite.MaxMessage), make([]byte, 200)...)
	return func(ctx context.Context, s transport.Session) {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		for range n {
			stream, err := s.OpenBidi(ctx)
			if err != nil {
				return
			}
			_ = stream.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			_, _ = stream.Write(start)
		}
	}
}

// endedStreams sends streams that are over as soon as they have come, for as long as it may.
func endedStreams(ctx context.Context, s transport.Session) {
	for err := ctx.Err(); err == nil; {
		err = sendUni(s, []byte{lite.StreamGroup})
	}
}

// tcpHog sends some bytes on TLS, and takes what comes.
func (o *operated) tcpHog(send []byte, alpn ...string) hog {
	d := tls.Dialer{Config: o.tlsFor(alpn...)}
	return func(ctx context.Context) error {
		conn, err := d.DialContext(ctx, "tcp", o.Relay("a").Addr)
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.(*tls.Conn).NetConn().Close() })
		go func(raw net.Conn) {
			_, _ = io.Copy(io.Discard, raw)
			stop()
			_ = raw.Close()
		}(conn.(*tls.Conn).NetConn())
		_, err = conn.Write(send)
		return err
	}
}

// unfinishedHTTP1 is a request of many short header fields that lacks its last line.
func unfinishedHTTP1() []byte {
	b := []byte("GET /readyz HTTP/1.1\r\nHost: a\r\n")
	for i := 0; len(b) < 31<<10; i++ {
		b = fmt.Appendf(b, "%x:\r\n", i)
	}
	return b
}

// unreadHTTP2 is 250 requests that leave no window for any answer's body. Each cookie is 3,000 bytes, and one on the wire.
func unreadHTTP2(path string, cookies int) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	f := http2.NewFramer(out, nil)
	_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	_ = f.WriteSettingsAck()
	var block bytes.Buffer
	enc := hpack.NewEncoder(&block)
	for i := range uint32(250) {
		block.Reset()
		for _, h := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "localhost"}, {":path", path}} {
			_ = enc.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
		}
		for range cookies {
			_ = enc.WriteField(hpack.HeaderField{Name: "cookie", Value: strings.Repeat("a", 3000)})
		}
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
	}
	return out.Bytes()
}

// quicHog opens every stream that it may, and writes on the last of each kind, which opens all before it.
// With some bytes to send, it writes those on each bidirectional one.
func (o *operated) quicHog(alpn string, each []byte) hog {
	conf := o.tlsFor(alpn)
	return func(ctx context.Context) error {
		conn, err := quic.DialAddr(ctx, o.Relay("a").Addr, conf, &quic.Config{KeepAlivePeriod: time.Second})
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.CloseWithError(0, "") })
		context.AfterFunc(conn.Context(), func() { stop() })
		uni, bidi := io.Discard, io.Discard
		for s, err := conn.OpenUniStream(); err == nil; s, err = conn.OpenUniStream() {
			uni = s
		}
		for s, err := conn.OpenStream(); err == nil; s, err = conn.OpenStream() {
			_, _ = s.Write(each)
			bidi = s
		}
		const unfinishedNumber = 0xc0
		_, _ = uni.Write([]byte{unfinishedNumber})
		_, _ = bidi.Write([]byte{unfinishedNumber})
		return nil
	}
}

// hlsChannel publishes free/hls at 3 Mbit/s, and returns what gives the path of its newest segment.
func (o *operated) hlsChannel() (newest func() string) {
	const encode = "-loglevel error -re -f lavfi -i testsrc2=size=320x180:rate=25 -c:v libx264 -preset ultrafast -g 50 " +
		"-b:v 3M -minrate 3M -maxrate 3M -bufsize 3M -x264-params nal-hrd=cbr -f mp4 -movflags empty_moov+frag_every_frame+default_base_moof -"
	ffmpeg := exec.CommandContext(o.t.Context(), "ffmpeg", strings.Fields(encode)...)
	publish := o.Command("publish", "--ca", o.dir.Path("ca.crt"), "--relay", "tls://"+o.Relay("a").Addr, "--token", o.run("token", "--publish", "free"), "--source", "main", "free/hls")
	pipe, err := ffmpeg.StdoutPipe()
	o.check(err)
	publish.Stdin = pipe
	o.check(ffmpeg.Start())
	o.check(publish.Start())
	o.t.Cleanup(func() { _ = publish.Process.Kill(); _ = publish.Wait(); _ = ffmpeg.Wait() })
	o.WaitRoutes("a", "free/hls", 1)
	last := func(path, pattern string) string {
		text, err := o.getPublic(o.httpClient(false), path)
		o.check(err)
		all := regexp.MustCompile(pattern).FindAllString(text, -1)
		if len(all) == 0 {
			o.t.Fatalf("%s lacks %s:\n%s", path, pattern, text)
		}
		return "/hls/free/hls/" + all[len(all)-1]
	}
	list := last("/hls/free/hls/index.m3u8", `(?m)^[^#\n]*\.list\.m3u8`)
	return func() string { return last(list, `(?m)^.*\.m4s$`) }
}

func (o *operated) httpClient(h2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: o.tlsFor(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!h2)
	transport.Protocols.SetHTTP2(h2)
	o.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 30 * time.Second}
}

// getPublic asks the port that viewers use.
func (o *operated) getPublic(c *http.Client, path string) (string, error) {
	var body strings.Builder
	err := o.copyPublic(&body, c, path)
	return body.String(), err
}

func (o *operated) copyPublic(to io.Writer, c *http.Client, path string) error {
	r, err := c.Get("https://" + o.Relay("a").Addr + path)
	if err != nil {
		return err
	}
	defer r.Body.Close()
	if r.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(r.Body)
		return fmt.Errorf("%s: %s: %s", path, r.Status, reason)
	}
	if n, err := io.Copy(to, r.Body); err != nil {
		return fmt.Errorf("%s: after %d of %d bytes: %w", path, n, r.ContentLength, err)
	}
	return nil
}
