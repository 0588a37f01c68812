package socket

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking costs as much as reading ten acknowledgements. So a socket that gets busyFrom datagrams within a nap
// is read only once in each. Naps end at the same moments for all sockets, so one wake serves them all.
const busyFrom, nap = 4, 2 * time.Millisecond

// doorbell is how a socket's reader waits. Go's poller wakes a thread for every datagram that comes or leaves, whether or not
// anybody is waiting. So it doesn't watch the socket, but an epoll file that rings once each time that it is armed.
type doorbell struct {
	file     *os.File
	raw      syscall.RawConn
	deadline atomic.Int64 // a Duration since origin, or 0

	// The rest is the reader's.
	armed  bool
	period time.Duration // counts naps since origin
	came   int           // datagrams in that
}

var origin = time.Now()

func newDoorbell(socket int) (*doorbell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(fd, true) // which has package os poll it
	b := &doorbell{file: os.NewFile(uintptr(fd), "epoll")}
	b.raw, _ = b.file.SyscallConn()
	return b, os.NewSyscallError("epoll_ctl", unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
}

func (b *doorbell) setDeadline(t time.Time) error {
	if b.deadline.Store(0); !t.IsZero() {
		b.deadline.Store(int64(max(t.Sub(origin), 1)))
	}
	return b.file.SetReadDeadline(t)
}

func (b *doorbell) arm(epoll, socket uintptr) {
	b.armed = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, int(socket), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) == nil
}

// answer takes the ring, or it would go on.
func (b *doorbell) answer(epoll uintptr) {
	if b.armed {
		var ring unix.EpollEvent
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&ring)), 1, 0, 0, 0)
		b.armed = n != 1
	}
}

// rest follows a read of some datagrams, and naps if that has emptied a busy socket before the deadline.
func (b *doorbell) rest(datagrams int, emptied bool) {
	now := time.Since(origin)
	if period := now / nap; period != b.period {
		b.period, b.came = period, 0
	}
	b.came += datagrams
	if deadline := time.Duration(b.deadline.Load()); emptied && b.came >= busyFrom && (deadline == 0 || now < deadline) {
		time.Sleep(nap - now%nap)
	}
}
