package machine

import (
	"math"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyMemoryThatIsInUseGetsHugePages(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 4*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	_ = unix.Madvise(mapped, unix.MADV_NOHUGEPAGE) // or a first touch could bring in a whole one
	base := uintptr(unsafe.Pointer(&mapped[0]))
	first := (base + hugePage - 1) &^ (hugePage - 1)
	used := mapped[first-base:][:hugePage+hugePage/2]
	for i := 0; i < len(used); i += os.Getpagesize() {
		used[i] = 1
	}
	var c collapser
	if c.pass(); len(c.tried) > 0 {
		t.Error("a process that had just grown was not left alone")
	}
	c.dense = math.MaxInt32 // the test's own memory may grow
	if c.pass(); !c.tried[first] || c.tried[first+hugePage] || c.tried[first+2*hugePage] {
		t.Errorf("full: %t, half full: %t, empty: %t", c.tried[first], c.tried[first+hugePage], c.tried[first+2*hugePage])
	}
}
