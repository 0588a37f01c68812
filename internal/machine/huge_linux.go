package machine

import (
	"bytes"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// HugePages moves the process's memory to huge pages, for the rest of its life, on a system that gives those only to who asks.
// A relay's objects lie far apart, and looking up each one's small page costs as much as fetching it. See journal/footprints.md.
//
// Only memory that is in use already is moved, and from the side. Asking for huge pages in advance would
// swell the process, and make a page fault wait while the system defragments its memory.
var HugePages = sync.OnceFunc(func() {
	const every = 4 * time.Second
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	go func() {
		var c collapser
		for {
			time.Sleep(every)
			c.pass()
		}
	}()
})

type collapser struct {
	passes uintptr
	tried  map[uintptr]bool // the huge pages that were dense at the last pass
}

// pass collapses each huge page's worth of memory that has become dense, and a few of the rest, which may have been split meanwhile.
func (c *collapser) pass() {
	const againEvery = 16
	self, err := procfs.Self()
	if err != nil {
		return
	}
	maps, _ := self.ProcMaps()
	dense, pages := map[uintptr]bool{}, make([]byte, hugePage/os.Getpagesize())
	for _, m := range maps {
		if m.Inode != 0 || !m.Perms.Write || !m.Perms.Private {
			continue
		}
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.EndAddr; at += hugePage {
			if !isDense(at, pages) {
				continue
			}
			if dense[at] = true; !c.tried[at] || (at/hugePage+c.passes)%againEvery == 0 {
				collapse(at)
			}
		}
	}
	c.passes, c.tried = c.passes+1, dense
}

// collapse makes one huge page, which a kernel before 6.1 refuses. Page faults wait for that, so a long rest follows.
func collapse(at uintptr) {
	const restShare = 20
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
	time.Sleep(restShare * time.Since(began))
}

// isDense reports whether nearly all of a huge page's small ones are resident.
func isDense(at uintptr, pages []byte) bool {
	const mostAbsent = 8 // one in so many
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && bytes.Count(pages, []byte{0}) <= len(pages)/mostAbsent
}
