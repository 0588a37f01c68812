//go:build linux

package main

import (
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// heapGroups is how many groups of each channel a relay's heap comes to hold, garbage included.
const heapGroups = 5

// touchMemory has the machine back as much memory as some relays will need, and frees it
// for them. A virtual machine can take seconds for each gigabyte that it has never used,
// which with hundreds of channels overloads a relay until its heap has grown.
func (t *trial) touchMemory(relays int) error {
	const piece = 128 << 20
	pieces := make([][]byte, relays*t.Channels*t.groupSize()*heapGroups/piece)
	var g errgroup.Group
	g.SetLimit(len(t.loadCores))
	for i := range pieces {
		g.Go(func() (err error) {
			pieces[i], err = unix.Mmap(-1, 0, piece, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
			return err
		})
	}
	err := g.Wait()
	for _, p := range pieces {
		_ = unix.Munmap(p)
	}
	return err
}
