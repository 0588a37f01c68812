package socket

import (
	"io"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/transport/mux"
)

// kernel makes the system calls of the hot path. None of them can block, so they
// bypass the scheduler, which would otherwise hand the thread's work to another
// during each large write. The callbacks are made once, to save allocating them.
type kernel struct {
	raw syscall.RawConn // nil if the connection is not a socket

	read    func(fd uintptr) bool // its result is owned by the reader
	readErr error

	write, measure func(fd uintptr) // their results are guarded by Conn.mu
	written        int
	unsent         int32
}

func (k *kernel) init(c *Conn) {
	k.raw, _ = c.SyscallConn()
	k.read = func(fd uintptr) bool {
		c.in = buffers.Get().(*[largeBuffer]byte)
		n, errno := transfer(unix.SYS_RECVFROM, fd, c.in[:], 0)
		if n > 0 {
			c.unread, k.readErr = c.in[:n], nil
			return true
		}
		c.releaseIn()
		switch errno {
		case unix.EAGAIN:
			return false
		case 0:
			k.readErr = io.EOF
		default:
			k.readErr = os.NewSyscallError("read", errno)
		}
		return true
	}
	k.write = func(fd uintptr) {
		k.written, _ = transfer(unix.SYS_SENDTO, fd, c.queued, unix.MSG_NOSIGNAL)
	}
	k.measure = func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&k.unsent))) // the kernel fills one int32
	}
}

func transfer(trap, fd uintptr, b []byte, flags uintptr) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0) // b outlives the call
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// control runs f on the socket, unless there is none or it is closed.
func (k *kernel) control(f func(fd uintptr)) {
	if k.raw != nil {
		_ = k.raw.Control(f)
	}
}

func (c *Conn) fill() error {
	if c.kernel.raw == nil {
		return c.fillBlocking()
	}
	if err := c.kernel.raw.Read(c.kernel.read); err != nil {
		return err
	}
	return c.kernel.readErr
}

func (c *Conn) writeNow() int {
	c.kernel.written = 0
	c.kernel.control(c.kernel.write)
	return c.kernel.written
}

// Unsent is the number of bytes that the kernel has accepted and not yet sent.
func (c *Conn) Unsent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kernel.unsent = 0
	c.kernel.control(c.kernel.measure)
	return int(c.kernel.unsent)
}

func (c *Conn) limitUnsent(n int) {
	c.kernel.control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, n)
	})
}

// waitUnsent relies on a socket polling as writable only when less than half of
// its limit is unsent.
func (c *Conn) waitUnsent(n int) error {
	if c.kernel.raw == nil {
		return nil
	}
	if 2*n < MaxUnsent {
		c.limitUnsent(2 * n)
		defer c.limitUnsent(MaxUnsent)
	}
	return c.kernel.raw.Write(func(fd uintptr) bool {
		// Polling also asks the kernel for the wake-up that Write then waits for.
		for {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
			if err != unix.EINTR {
				return ready != 0
			}
		}
	})
}

// RTT is the kernel's smoothed round-trip time, or 0.
func (c *Conn) RTT() time.Duration { return time.Duration(c.info().Rtt) * time.Microsecond }

// Progress reads the kernel's counters.
func (c *Conn) Progress() mux.Progress {
	info := c.info()
	return mux.Progress{
		Sent: uint64(info.Data_segs_out), Answered: info.Bytes_acked,
		Lost:   uint64(info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)), // a slow reader draws needless resends
		MinRTT: time.Duration(info.Min_rtt) * time.Microsecond, Segment: int(info.Snd_mss),
	}
}

// infoReading is the result of one getsockopt, pooled so that it allocates nothing.
type infoReading struct {
	unix.TCPInfo
	size uint32
	read func(fd uintptr)
}

var infoReadings = sync.Pool{New: func() any {
	r := new(infoReading)
	r.read = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&r.TCPInfo)), uintptr(unsafe.Pointer(&r.size)), 0)
	}
	return r
}}

// info is all zero if the socket cannot say.
func (c *Conn) info() unix.TCPInfo {
	r := infoReadings.Get().(*infoReading)
	defer infoReadings.Put(r)
	r.TCPInfo, r.size = unix.TCPInfo{}, unix.SizeofTCPInfo
	c.kernel.control(r.read)
	return r.TCPInfo
}
