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
	const every = 3 * time.Second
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
	dense  int              // huge pages, at the last pass
	tried  map[uintptr]bool // those that were dense when it last collapsed any
}

// pass collapses each huge page's worth of memory that has become dense, and a few of the rest, which may have been split meanwhile.
// It leaves alone a process that is growing, as one is while a crowd arrives.
func (c *collapser) pass() {
	const againEvery, growth = 16, 16
	dense, before := densePages(), c.dense
	if c.dense = len(dense); c.dense > before+before/growth {
		return
	}
	tried := make(map[uintptr]bool, len(dense))
	for _, at := range dense {
		if tried[at] = true; !c.tried[at] || (at/hugePage+c.passes)%againEvery == 0 {
			collapse(at)
		}
	}
	c.passes, c.tried = c.passes+1, tried
}

func densePages() (dense []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	maps, _ := self.ProcMaps()
	pages := make([]byte, hugePage/os.Getpagesize())
	for _, m := range maps {
		if m.Inode != 0 || !m.Perms.Write || !m.Perms.Private {
			continue
		}
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.EndAddr; at += hugePage {
			if isDense(at, pages) {
				dense = append(dense, at)
			}
		}
	}
	return dense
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
