package client

import (
	"math/bits"
	"sync"
)

const (
	// Blocks are powers of two between these, in bits. The largest holds a third of a second of 3 Mbit/s.
	leastBlock, mostBlock = 8, 17
	// maxShared is the largest payload that goes in a block, and so the most that a block wastes.
	maxShared = 1 << mostBlock / 4
)

// Only Group.Release fills these.
var (
	storages = sync.Pool{New: func() any { return new(storage) }}
	blocks   [mostBlock + 1]sync.Pool
)

// extent is how much storage a group took. A track's next group is probably like it.
type extent struct{ frames, bytes int }

// storage is the memory of one group. Its payloads share a few blocks, which saves an allocation for each.
type storage struct {
	frames   []Frame
	blocks   []*[]byte
	free     []byte // the rest of the last block
	used     int    // bytes, of all blocks
	expected int
}

func newStorage(like extent) *storage {
	s := storages.Get().(*storage)
	if s.expected = like.bytes; cap(s.frames) < like.frames {
		s.frames = make([]Frame, 0, like.frames)
	}
	return s
}

func (s *storage) extent() extent { return extent{len(s.frames), s.used} }

// payload returns room for size bytes, which may hold an earlier group's.
func (s *storage) payload(size int) []byte {
	if size == 0 || size > maxShared {
		return make([]byte, size)
	}
	if size > len(s.free) {
		want := max(size, s.expected-s.used, s.used/2)
		class := min(max(bits.Len(uint(want-1)), leastBlock), mostBlock)
		block, ok := blocks[class].Get().(*[]byte)
		if !ok {
			block = new(make([]byte, 1<<class))
		}
		s.blocks, s.free = append(s.blocks, block), *block
	}
	b := s.free[:size:size]
	s.free, s.used = s.free[size:], s.used+size
	return b
}

func (s *storage) release() {
	for _, block := range s.blocks {
		blocks[bits.TrailingZeros(uint(len(*block)))].Put(block)
	}
	clear(s.frames)
	clear(s.blocks)
	*s = storage{frames: s.frames[:0], blocks: s.blocks[:0]}
	storages.Put(s)
}
