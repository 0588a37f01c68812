package machine

import (
	"bytes"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"unsafe"
)

const hugePage = 2 << 20

// HugePages moves the process's memory to huge pages, for the rest of its life, on a system that gives those only to who asks.
// A relay's objects lie far apart, and looking up each one's small page costs as much as fetching it. See journal/footprints.md.
//
// Only memory that is in use already is moved, and from the side. Asking for huge pages in advance would
// swell the process, and make a page fault wait while the system defragments its memory.
var HugePages = sync.OnceFunc(func() {
	const every, mostShare = 4 * time.Second, 50
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	go func() {
		for wait := every; ; {
			time.Sleep(wait)
			began := time.Now()
			collapseMemory()
			wait = max(every, mostShare*time.Since(began))
		}
	}()
})

func collapseMemory() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	maps, _ := self.ProcMaps()
	for _, m := range maps {
		if m.Inode == 0 && m.Perms.Write && m.Perms.Private {
			collapse((m.StartAddr+hugePage-1)&^(hugePage-1), m.EndAddr&^(hugePage-1))
		}
	}
}

// collapse makes a huge page of each part of a range that is nearly all resident. A kernel before 6.1 refuses.
func collapse(from, to uintptr) {
	pages := make([]byte, hugePage/os.Getpagesize())
	for at := from; at <= to; at += hugePage {
		if at < to && isDense(at, pages) {
			continue
		}
		if at > from {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, at-from, unix.MADV_COLLAPSE)
		}
		from = at + hugePage
	}
}

func isDense(at uintptr, pages []byte) bool {
	const mostAbsent = 8 // one in so many
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && bytes.Count(pages, []byte{0}) <= len(pages)/mostAbsent
}
