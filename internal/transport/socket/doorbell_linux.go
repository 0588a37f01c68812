package socket

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking costs as much as reading ten acknowledgements. So while the process gets busyFrom datagrams within two naps,
// a socket is read only once in each. Naps end at the same moments for all sockets, so one wake serves them all.
const busyFrom, nap = 4, 2 * time.Millisecond

// doorbell is how a socket's reader waits. Go's poller wakes a thread for every datagram that comes or leaves, whether or not
// anybody is waiting. So it doesn't watch the socket, but an epoll file that rings once each time that it is armed.
type doorbell struct {
	file     *os.File
	raw      syscall.RawConn
	deadline atomic.Int64 // a Duration since origin, or 0

	armed bool // is the reader's
}

var origin = time.Now()

// traffic counts the datagrams of all sockets together. A relay has one for each core, so with many cores none is busy by itself.
// See journal/roofline.md.
type traffic struct {
	mu           sync.Mutex
	period       time.Duration // counts naps since origin
	came, before int           // in that, and in the last
}

var allSockets traffic

// busy takes some datagrams that have just been read.
func (t *traffic) busy(datagrams int, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch period := now / nap; {
	case period == t.period+1:
		t.period, t.came, t.before = period, 0, t.came
	case period > t.period:
		t.period, t.came, t.before = period, 0, 0
	}
	t.came += datagrams
	return t.before+t.came >= busyFrom
}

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

// rest follows a read of some datagrams, and naps if that has emptied the socket before the deadline, in a busy process.
func (b *doorbell) rest(datagrams int, emptied bool) {
	now := time.Since(origin)
	busy := allSockets.busy(datagrams, now)
	if deadline := time.Duration(b.deadline.Load()); emptied && busy && (deadline == 0 || now < deadline) {
		time.Sleep(nap - now%nap)
	}
}
