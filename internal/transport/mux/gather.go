package mux

import "github.com/hitless/hitless/internal/format/media"

// Gather reads a head and a list of frames as one run of bytes.
type Gather struct {
	next   []byte
	frames []media.Frame
	left   int
}

// NewGather returns a Gather positioned at the start of head.
func NewGather(head []byte, frames []media.Frame) Gather {
	g := Gather{next: head, frames: frames, left: len(head)}
	for _, f := range frames {
		g.left += len(f)
	}
	return g
}

// Len is the number of bytes not yet taken.
func (g *Gather) Len() int { return g.left }

// Append takes the next n bytes, which must exist, and appends them to b.
func (g *Gather) Append(b []byte, n int) []byte {
	g.left -= n
	for n > len(g.next) {
		b = append(b, g.next...)
		n -= len(g.next)
		g.next, g.frames = g.frames[0], g.frames[1:]
	}
	b = append(b, g.next[:n]...)
	g.next = g.next[n:]
	return b
}
