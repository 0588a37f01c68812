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
	raw syscall.RawConn

	read    func(fd uintptr) bool // its result is owned by the reader
	readErr error
	drained bool // the last read took all there was
	resting bool // see Rest

	write, measure func(fd uintptr) // what they use is guarded by Conn.mu
	writing        []byte
	written        int
	unsent         int32
}

func newKernel(raw syscall.RawConn) *kernel {
	k := &kernel{raw: raw}
	k.write = func(fd uintptr) {
		k.written, _ = transfer(unix.SYS_SENDTO, fd, k.writing, unix.MSG_NOSIGNAL)
	}
	k.measure = func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&k.unsent))) // the kernel fills one int32
	}
	return k
}

// receive reads what has come into c, and reports false if nothing has.
func (k *kernel) receive(fd uintptr, c *Conn) bool {
	c.in = buffers.Get().(*[largeBuffer]byte)
	n, errno := transfer(unix.SYS_RECVFROM, fd, c.in[:], 0)
	k.drained = n < len(c.in)
	if c.emptied = c.emptied || k.drained; n > 0 {
		c.unread, k.readErr = c.in[:n], nil
		return true
	}
	c.releaseIn()
	switch errno {
	case unix.EAGAIN:
		if k.resting {
			k.setResting(fd, false)
		}
		return false
	case 0:
		k.readErr = io.EOF
	default:
		k.readErr = os.NewSyscallError("read", errno)
	}
	return true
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

func (c *Conn) fill() error {
	k, ok := c.stack.(*kernel)
	if !ok {
		return c.fillBlocking()
	}
	if k.read == nil {
		k.read = func(fd uintptr) bool { return k.receive(fd, c) }
	}
	if err := k.raw.Read(k.read); err != nil {
		return err
	}
	return k.readErr
}

func (k *kernel) WriteNow(p []byte) int {
	k.writing, k.written = p, 0
	k.control(k.write)
	k.writing = nil
	return k.written
}

func (k *kernel) Unsent() int {
	k.unsent = 0
	k.control(k.measure)
	return int(k.unsent)
}

func (k *kernel) set(option, value int) {
	k.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}

func (k *kernel) LimitUnsent(n int) { k.set(unix.TCP_NOTSENT_LOWAT, n) }

func (k *kernel) Gather(on bool) {
	value := 0
	if on {
		value = 1
	}
	k.set(unix.TCP_CORK, value)
}

// DelayAcks lets a new connection's acknowledgements ride on its answers. Linux
// otherwise gives each of the first sixteen packets one of its own.
func DelayAcks(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}

// AwaitRoom relies on a socket polling as writable only when less than half of its limit is unsent.
func (k *kernel) AwaitRoom() error {
	return k.raw.Write(func(fd uintptr) bool {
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
func (c *Conn) RTT() time.Duration { return time.Duration(c.stack.Info().Rtt) * time.Microsecond }

// Reach asks TCP how far the bytes have got.
func (c *Conn) Reach() Reach {
	const recovery = 3 // TCP_CA_Recovery
	c.mu.Lock()
	defer c.mu.Unlock()
	info := c.stack.Info()
	if info.Bytes_acked == 0 {
		return Reach{Sent: c.written, Acked: c.written}
	}
	// A packet that this machine's own queue drops stays unsent, and draws no timeout.
	waiting := uint64(info.Notsent_bytes) + uint64(len(c.queued))
	return Reach{
		Sent: c.written - min(waiting, c.written), Acked: info.Bytes_acked,
		Trip: time.Duration(info.Rtt+2*info.Rttvar) * time.Microsecond, LeastTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		MeanTrip: time.Duration(info.Rtt) * time.Microsecond, Lost: Lost(&info), Repairing: info.Ca_state == recovery, Unread: info.Snd_wnd < info.Snd_mss,
	}
}

// Quiet is how long ago the peer's last bytes came, or else the connection, or 0 if TCP cannot say.
func (c *Conn) Quiet() time.Duration {
	return time.Duration(c.stack.Info().Last_data_recv) * time.Millisecond
}

// Lost counts the packets that were resent, but for the needless resends that a slow reader draws.
func Lost(info *Info) uint64 {
	return uint64(info.Total_retrans - min(info.Dsack_dups, info.Total_retrans))
}

// Progress reads the kernel's counters.
func (c *Conn) Progress() mux.Progress {
	info := c.stack.Info()
	return mux.Progress{
		Sent: uint64(info.Data_segs_out), Answered: info.Bytes_acked, Arrived: info.Bytes_acked + uint64(info.Sacked)*uint64(info.Snd_mss),
		Lost:   Lost(&info),
		MinRTT: time.Duration(info.Min_rtt) * time.Microsecond, Segment: int(info.Snd_mss),
		InFlight: max(int(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0) + int(info.Notsent_bytes),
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

// Info is what TCP says of a connection.
type Info = unix.TCPInfo

func (k *kernel) Info() Info {
	r := infoReadings.Get().(*infoReading)
	defer infoReadings.Put(r)
	r.TCPInfo, r.size = unix.TCPInfo{}, unix.SizeofTCPInfo
	k.control(r.read)
	return r.TCPInfo
}
