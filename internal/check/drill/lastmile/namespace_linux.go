package lastmile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolatedEnv marks a process that Isolated started.
const isolatedEnv = "HITLESS_DRILL_ISOLATED"

// tunQueue is how many packets may wait for the forwarder: enough that only a line loses any.
const tunQueue = 30_000

// IsIsolated reports whether Isolated started this process.
func IsIsolated() bool { return os.Getenv(isolatedEnv) != "" }

// Isolated returns a command that runs this program again, with the same arguments, in
// an empty network namespace. So nothing that Open does touches the machine's own network.
func Isolated(ctx context.Context) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	// ip and tc are in sbin, which Debian leaves out of a user's path.
	cmd.Env = append(os.Environ(), isolatedEnv+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if uid := os.Geteuid(); uid != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return cmd, nil
}

// namespace is a network namespace, held by one thread. What that thread opens or starts belongs to it.
type namespace struct {
	ctx    context.Context
	thread int
	calls  chan func()
}

func newNamespace(ctx context.Context) (*namespace, error) {
	n := &namespace{ctx: ctx, calls: make(chan func())}
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with this goroutine
		n.thread = unix.Gettid()
		err := unix.Unshare(unix.CLONE_NEWNET)
		for made <- err; err == nil; {
			select {
			case call := <-n.calls:
				call()
			case <-ctx.Done():
				return
			}
		}
	}()
	if err := <-made; err != nil {
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	return n, nil
}

// do calls f inside the namespace.
func (n *namespace) do(f func() error) error {
	result := make(chan error)
	select {
	case n.calls <- func() { result <- f() }:
		return <-result
	case <-n.ctx.Done():
		return n.ctx.Err()
	}
}

// tun adds a device called tun, and then runs some ip commands. It is closed when ctx ends.
func (n *namespace) tun(ctx context.Context, commands string) (device *os.File, err error) {
	err = n.do(func() error {
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return fmt.Errorf("open /dev/net/tun: %w", err)
		}
		request, _ := unix.NewIfreq("tun") // only a long name fails
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
		device = os.NewFile(uintptr(fd), "tun")
		context.AfterFunc(ctx, func() { _ = device.Close() })
		if err != nil {
			return fmt.Errorf("add a TUN device: %w", err)
		}
		return batch(ctx, "ip", fmt.Sprintf("link set tun up mtu %d txqueuelen %d\n%s", mtu, tunQueue, commands))
	})
	return device, err
}

func packetsOf(device *os.File) reader {
	raw, _ := device.SyscallConn() // only a nil file fails
	return func(buf []byte) (n int, waited bool, err error) {
		closed := raw.Read(func(fd uintptr) bool {
			n, err = unix.Read(int(fd), buf)
			empty := errors.Is(err, unix.EAGAIN)
			waited = waited || empty
			return !empty
		})
		return n, waited, errors.Join(closed, err)
	}
}

// batch gives lines of commands to a program of iproute2.
func batch(ctx context.Context, program, commands string) error {
	cmd := exec.CommandContext(ctx, program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.TrimSpace(commands))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ports and lines need iproute2: %s: %w\n%s", program, err, out)
	}
	return nil
}
