//go:build ignore

// Gaps counts how often real TCP holds a link's frames up for longer than the short grace, on a line that loses packets.
// The connections have three different least timeouts. It needs root, Linux 6.15, and a network namespace of its own:
//
//	unshare -n go run journal/lost-packets/gaps.go ROUND-TRIP LOSS FRAMES-A-SECOND FRAME-BYTES DURATION PAUSE
//
// The line stands still for PAUSE every 2 s, as when a host withholds its cores.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	connections = 21
	grace       = 190 * time.Millisecond
	rtoMinUS    = 45 // TCP_RTO_MIN_US
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stalled is when this process last ran late. A gap that spans that is not counted.
var stalled atomic.Int64

// line sends each packet back with its addresses swapped, late or never.
func line(delay, pause time.Duration, loss float64) {
	fd, name := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq("line"))
	name.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, name))
	must(exec.Command("sh", "-c", "ip addr add 10.9.0.1/24 dev line && ip link set line up txqueuelen 10000").Output())
	type packet struct {
		data []byte
		due  time.Time
	}
	queue := make(chan packet, 10000)
	go func() {
		for {
			b := make([]byte, 1500)
			if b = b[:must(unix.Read(fd, b))]; b[0]>>4 == 4 && rand.Float64() >= loss {
				b[15], b[19] = b[19], b[15]
				due := time.Now().Add(delay)
				if resumes := due.Truncate(2 * time.Second).Add(pause); due.Before(resumes) {
					due = resumes
				}
				queue <- packet{b, due}
			}
		}
	}()
	go func() {
		for p := range queue {
			if time.Sleep(time.Until(p.due)); time.Since(p.due) > 15*time.Millisecond {
				stalled.Store(time.Now().UnixNano())
			}
			must(unix.Write(fd, p.data))
		}
	}()
}

func main() {
	rtt, loss := must(time.ParseDuration(os.Args[1])), must(strconv.ParseFloat(os.Args[2], 64))
	every, size := time.Second/time.Duration(must(strconv.Atoi(os.Args[3]))), must(strconv.Atoi(os.Args[4]))
	line(rtt/2, must(time.ParseDuration(os.Args[6])), loss)
	listener := must(net.Listen("tcp", "10.9.0.1:3000"))
	least := [...]time.Duration{200 * time.Millisecond, 100 * time.Millisecond, 60 * time.Millisecond}
	var late [len(least)]int
	var delays [len(least)][]time.Duration
	var mu sync.Mutex
	for i := range connections {
		arm := i % len(least)
		from, to := must(net.Dial("tcp", "10.9.0.2:3000")), must(listener.Accept())
		for _, c := range []net.Conn{from, to} {
			must(0, must(c.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				must(0, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
				must(0, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMinUS, int(least[arm].Microseconds())))
			}))
		}
		go func() {
			frame := make([]byte, size)
			time.Sleep(rand.N(every))
			for range time.Tick(every) {
				binary.BigEndian.PutUint64(frame, uint64(time.Now().UnixNano()))
				must(from.Write(frame))
			}
		}()
		go func() {
			for frame, last := make([]byte, size), time.Now(); ; last = time.Now() {
				if must(io.ReadFull(to, frame)); stalled.Load() < last.Add(-time.Second/2).UnixNano() {
					mu.Lock()
					if delays[arm] = append(delays[arm], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame))))); time.Since(last) > every+grace {
						late[arm]++
					}
					mu.Unlock()
				}
			}
		}()
	}
	time.Sleep(must(time.ParseDuration(os.Args[5])))
	mu.Lock()
	for arm, d := range delays {
		slices.Sort(d)
		fmt.Printf("least timeout %v: %d of %d frames followed such a gap; delay p90 %d, p99 %d, p99.9 %d ms\n",
			least[arm], late[arm], len(d), d[len(d)*9/10].Milliseconds(), d[len(d)*99/100].Milliseconds(), d[len(d)*999/1000].Milliseconds())
	}
}
