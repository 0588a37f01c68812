package promises

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	broadcastFrame = 15_000 // 3 Mbit/s
	// An uplink has a round trip of 20 ms, and a buffer of half a second.
	uplinkDelay, uplinkBuffer = 10 * time.Millisecond, 500 * time.Millisecond
)

// uplink is a source's line, whose one queue all its connections share.
type uplink struct {
	w  *world
	mu sync.Mutex
	up wire
}

// throughUplink returns URLs that lead to the same relays over one line, of so many times a channel's bitrate.
func (w *world) throughUplink(relays []string, copies float64) (urls []string) {
	line := &uplink{w: w, up: wire{free: time.Now(), delay: uplinkDelay, perByte: Time(float64(frameGap) / broadcastFrame / copies)}}
	for _, relay := range relays {
		scheme, addr, _ := strings.Cut(strings.TrimSuffix(relay, "/"), "://")
		listen := line.listenTCP
		if slices.Contains(udpSchemes, scheme) {
			listen = line.listenUDP
		}
		urls = append(urls, scheme+"://"+listen(addr)+"/")
	}
	return urls
}

// enter queues some bytes and returns when they arrive. If the buffer is full it returns how long until it is not.
func (l *uplink) enter(size int) (due time.Time, full time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if full = time.Until(l.up.free) - uplinkBuffer; full > 0 {
		return due, full
	}
	return l.up.arrival(size), 0
}

// delayed returns a function that writes to a connection in order, each piece when it is due. A nil piece closes it.
func (l *uplink) delayed(to io.WriteCloser) func(time.Time, []byte) {
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 4096)
	context.AfterFunc(l.w.ctx, func() { to.Close() })
	go func() {
		defer to.Close()
		for p := <-pieces; p.data != nil && sleep(l.w.ctx, time.Until(p.due)); p = <-pieces {
			_, _ = to.Write(p.data) // the other direction's Read reports a broken connection
		}
	}()
	return func(due time.Time, data []byte) {
		select {
		case pieces <- piece{due, bytes.Clone(data)}:
		case <-l.w.ctx.Done():
		}
	}
}

func (l *uplink) listenTCP(target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.w.must(err)
	context.AfterFunc(l.w.ctx, func() { listener.Close() })
	pass := func(from, to net.Conn, arrival func(int) (time.Time, time.Duration)) {
		write := l.delayed(to)
		defer write(time.Time{}, nil)
		for buf := make([]byte, 4<<10); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			due, full := arrival(n)
			for ; full > 0; due, full = arrival(n) {
				time.Sleep(full)
			}
			write(due, buf[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			_ = near.(*net.TCPConn).SetReadBuffer(32 << 10) // or it would be a second buffer
			go pass(near, far, l.enter)
			go pass(far, near, func(int) (time.Time, time.Duration) { return time.Now().Add(uplinkDelay), 0 })
		}
	}()
	return listener.Addr().String()
}

// udpPeer is one client of a socket.
type udpPeer struct {
	sock *net.UDPConn
	addr netip.AddrPort
}

func (p udpPeer) Write(b []byte) (int, error) { return p.sock.WriteToUDPAddrPort(b, p.addr) }
func (udpPeer) Close() error                  { return nil }

func (l *uplink) listenUDP(target string) string {
	near, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	l.w.must(err)
	context.AfterFunc(l.w.ctx, func() { near.Close() })
	go func() {
		flows, buf := map[netip.AddrPort]func(time.Time, []byte){}, make([]byte, 2048)
		for n, source, err := near.ReadFromUDPAddrPort(buf); err == nil; n, source, err = near.ReadFromUDPAddrPort(buf) {
			if flows[source] == nil {
				far, err := net.Dial("udp", target)
				if err != nil {
					continue
				}
				flows[source] = l.delayed(far)
				answer := l.delayed(udpPeer{near, source})
				go func() {
					for buf := make([]byte, 2048); l.w.ctx.Err() == nil; {
						if n, err := far.Read(buf); err == nil { // a read fails while the target is down
							answer(time.Now().Add(uplinkDelay), buf[:n])
						}
					}
				}()
			}
			if due, full := l.enter(n); full == 0 {
				flows[source](due, buf[:n])
			}
		}
	}()
	return near.LocalAddr().String()
}

// narrowChannels have their groups' ends spread over a period, so that one fault meets ten positions.
func narrowChannels(copies float64, groups shape) (list []channel) {
	for i := range 10 {
		list = append(list, channel{
			name: fmt.Sprint("narrow", i), first: high, library: true, declares: true,
			uplink: copies, shape: groups, fixed: true, phase: sec/2 + Time(i)*sec/5,
		})
	}
	return list
}

// A lone source lists two relays, and its line has room for little more than one copy.
func TestNarrowUplinks(t *testing.T) {
	if !*faults {
		t.Skip("needs -faults")
	}
	watchers := []viewer{{name: "lib"}, {name: "stock", stock: true}}
	for source, channels := range map[string][]channel{
		"frames": narrowChannels(1.5, nil),
		"groups": narrowChannels(2, func(int) (int, Time, int) { return 50, frameGap, 50 }),
	} {
		for fault, strike := range map[string]func(*world){
			"drain": func(w *world) { w.drain("i1") },
			"crash": func(w *world) { w.crash("i1") },
			"pause": func(w *world) { w.pause("i1") },
			"cut":   func(w *world) { w.cut("t1-i1", true, true); w.cut("i1-i2", true, true) },
			"blip": func(w *world) {
				w.cut("t1-i1", true, true)
				w.cut("i1-i2", true, true)
				sleep(w.ctx, 6*sec/10)
				w.heal("t1-i1")
				w.heal("i1-i2")
			},
		} {
			c := cast{channels: channels, viewers: watchers, spare: "i2"}
			if fault == "cut" {
				c.knownBug = onlyHealth // the judge does not know that a source rests on a side with no viewers
			}
			play(t, "uplink-"+source+"-"+fault, lone, c, 0, func(w *world) {
				w.fault(false, "narrow", "main") // a group takes its time on the line, but none may be lost for that
				w.rec.Faults[len(w.rec.Faults)-1].Lasts, w.rec.Faults[len(w.rec.Faults)-1].Delays = Forever, true
				strike(w.at(14))
			})
		}
	}
}

// The only link from the source's relay to the viewers falls to a third of the bitrate.
func TestANarrowUplinkBehindASlowLink(t *testing.T) {
	if !*faults {
		t.Skip("needs -faults")
	}
	for i, ch := range narrowChannels(1.5, nil) {
		play(t, fmt.Sprint("uplink-slow-link-", i), layout{"e1-i1 e1-i2", "i1", "", []string{"e1"}},
			cast{channels: []channel{ch}, viewers: []viewer{{name: "lib"}, {name: "stock", stock: true}}, spare: "i2"}, 0, func(w *world) {
				w.at(14).narrow("e1-i1", 0.33*broadcastFrame/heavyFrame)
			})
	}
}

func onlyHealth(f Finding) bool {
	return f.Promise == "health" && strings.Contains(f.What, "is stalled, though")
}
