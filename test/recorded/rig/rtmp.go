//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"time"
)

// rtmpEncoder sends the same pictures and sound as encoder. Each connection begins at a keyframe, with timestamp 0.
func rtmpEncoder() {
	raw, err := os.ReadFile(src.GOP)
	must(err)
	var sps, pps []byte
	var pictures [][]byte
	for _, nal := range bytes.Split(raw, []byte{0, 0, 1})[1:] {
		switch nal = bytes.TrimRight(nal, "\x00"); nal[0] & 31 {
		case 7:
			sps = nal
		case 8:
			pps = nal
		case 1, 5:
			pictures = append(pictures, nal)
		}
	}
	text := func(s string) []byte { return append([]byte{2, byte(len(s) >> 8), byte(len(s))}, s...) }
	number := func(n float64) []byte { return binary.BigEndian.AppendUint64([]byte{0}, math.Float64bits(n)) }
	write := func(c net.Conn, b []byte) { _, _ = c.Write(b) } // the reader finds that the connection has gone
	message := func(c net.Conn, kind, stream byte, at int, parts ...[]byte) {
		b := bytes.Join(parts, nil)
		write(c, append([]byte{3, byte(at >> 16), byte(at >> 8), byte(at), byte(len(b) >> 16), byte(len(b) >> 8), byte(len(b)), kind, stream, 0, 0, 0}, b...))
	}
	var mu sync.Mutex
	var conn net.Conn
	zero := -1.0
	go func() {
		for ; ; time.Sleep(300 * time.Millisecond) {
			c, err := net.Dial("tcp", src.Out[5:])
			if err != nil {
				continue
			}
			hello := make([]byte, 3073)
			write(c, append([]byte{3}, hello[:1536]...))
			if _, err := io.ReadFull(c, hello); err == nil {
				write(c, hello[1:1537])
				message(c, 1, 0, 0, []byte{0, 1, 0, 0})
				message(c, 20, 0, 0, text("connect"), number(1), []byte{3}, text("app")[1:], text(src.Ch), []byte{0, 0, 9})
				message(c, 20, 0, 0, text("createStream"), number(2), []byte{5})
				message(c, 20, 1, 0, text("publish"), number(3), []byte{5}, text("?source="+src.Source+"&language=eng&jwt="+src.Token), text("live"))
				var heard []byte
				for buf, live := make([]byte, 4096), false; ; {
					n, err := c.Read(buf)
					if err != nil {
						break
					}
					if heard = append(heard, buf[:n]...); !live && bytes.Contains(heard, []byte("Publish.Start")) {
						say(M{"t": "connected", "life": src.Life})
						mu.Lock()
						conn, zero, live = c, -1, true
						mu.Unlock()
					}
				}
			}
			mu.Lock()
			if conn != nil {
				say(M{"t": "disconnected", "life": src.Life})
			}
			conn = nil
			mu.Unlock()
			c.Close()
		}
	}()
	sized := func(b []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...) }
	var all sync.WaitGroup
	for _, t := range src.Tracks {
		all.Go(func() {
			run(t, func(_, idx int, opens, _, _ bool) bool {
				mu.Lock()
				defer mu.Unlock()
				at, body := float64(idx)*t.Dur, label(src.Ch, what(t), src.Life, idx, t.Size)
				if conn != nil && zero < 0 && t.Lang == "" && opens {
					zero = at
					message(conn, 9, 1, 0, []byte{0x17, 0, 0, 0, 0, 1, sps[1], sps[2], sps[3], 0xff, 0xe1}, sized(sps)[2:], []byte{1}, sized(pps)[2:])
					message(conn, 8, 1, 0, []byte{0xaf, 0, 0x11, 0x90})
				}
				switch stamp := int(math.Round(at - zero)); {
				case conn == nil || zero < 0 || at < zero:
				case t.Lang != "":
					message(conn, 8, 1, stamp, []byte{0xaf, 1, 0x21}, body)
				default:
					n, kind := len(body)+16, byte(0x27)
					if opens {
						kind = 0x17
					}
					sei := bytes.Join([][]byte{{6, 5}, bytes.Repeat([]byte{0xff}, n/255), {byte(n % 255)}, []byte("0123456789abcdef"), body, {0x80}}, nil)
					message(conn, 9, 1, stamp, []byte{kind, 1, 0, 0, 0}, sized(sei), sized(pictures[(idx-src.From)%len(pictures)]))
				}
				return true
			}, func() {})
		})
	}
	all.Wait()
	os.Exit(0)
}
