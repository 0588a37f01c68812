package machine

import (
	"bytes"
	"io"
	"strconv"
	"sync"
	"syscall"
	"unsafe"
)

// devices stays open, since it is read many times a second and opening it costs most.
var devices struct {
	sync.Mutex
	text bytes.Buffer
}

var openDevices = sync.OnceValues(func() (int, error) {
	return syscall.Open("/proc/net/dev", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
})

// promptFile is a file whose reads never wait, so they bypass the scheduler. An ordinary system call
// in an idle process wakes the runtime's monitor thread, which then polls every 20 µs.
type promptFile uintptr

func (f promptFile) rewind() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_LSEEK, uintptr(f), 0, io.SeekStart)
}

func (f promptFile) Read(p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(syscall.SYS_READ, uintptr(f), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p))) //nolint:gosec // p outlives the call
	if errno != 0 || n == 0 {
		return 0, io.EOF
	}
	return int(n), nil
}

// bytesPerPacket cost a virtual machine's network about as much as a packet does.
const bytesPerPacket = 2000

// Transmitted returns how many bytes the machine's network devices have sent, how many outgoing packets they
// have dropped, and how many packets all but its loopback have sent and got, with one more for each bytesPerPacket. All are 0 where that is not known.
func Transmitted() (sent, dropped, packets uint64) {
	const gotColumn, inColumn, sentColumn, outColumn, droppedColumn = 0, 1, 8, 9, 11
	file, err := openDevices()
	if err != nil {
		return 0, 0, 0
	}
	devices.Lock()
	defer devices.Unlock()
	devices.text.Reset()
	promptFile(file).rewind()
	_, _ = devices.text.ReadFrom(promptFile(file))
	for line := range bytes.Lines(devices.text.Bytes()) {
		name, counts, _ := bytes.Cut(line, []byte(":"))
		if columns := bytes.Fields(counts); len(columns) > droppedColumn {
			column := func(i int) uint64 {
				n, _ := strconv.ParseUint(string(columns[i]), 10, 64)
				return n
			}
			if sent, dropped = sent+column(sentColumn), dropped+column(droppedColumn); string(bytes.TrimSpace(name)) != "lo" {
				packets += column(inColumn) + column(outColumn) + (column(gotColumn)+column(sentColumn))/bytesPerPacket
			}
		}
	}
	return sent, dropped, packets
}
