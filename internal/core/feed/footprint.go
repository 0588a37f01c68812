package feed

import (
	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/wire"
)

// Expect says that Receive is about to be given a message. FetchExpected follows the last of a batch.
func (t *Table) Expect(peer string, m wire.Message) {
	if frame, ok := m.(wire.Frame); ok && t.links[peer] != nil {
		if f := t.links[peer].up[frame.ID]; f != nil {
			t.expected = append(t.expected, f)
		}
	}
}

// FetchExpected brings what those messages will touch into the cache, one step of every feed's at a time.
func (t *Table) FetchExpected() {
	for _, f := range t.expected {
		footprint.Touch(&f.perFrame)
		footprint.Touch(&f.open)
		footprint.Touch(&f.room)
	}
	for _, f := range t.expected {
		for _, c := range f.open {
			footprint.Touch(&c.Frames)
			footprint.Touch(&c.cursor)
		}
		t.footprints = append(t.footprints, &f.perFrame)
	}
	footprint.FetchAll(t.footprints)
	for _, f := range t.expected {
		for _, c := range f.open {
			if n := len(c.Frames); n < cap(c.Frames) {
				footprint.Touch(&c.Frames[:n+1][n])
			}
		}
		f.perFrame.Renew((*framesOf)(f))
	}
	clear(t.expected)
	clear(t.footprints)
	t.expected, t.footprints = t.expected[:0], t.footprints[:0]
}

// framesOf is a Feed as the footprint.Owner for a frame.
type framesOf Feed

func (f *framesOf) AddFootprint(l *footprint.List) {
	l.Add(&f.table, &f.asked.Carry, &f.size)
	for _, listener := range f.carrying {
		l.AddOwned(listener)
	}
}

// AddFootprint implements footprint.Owner, for a look at the feed.
func (h Hold) AddFootprint(l *footprint.List) { l.Add(h.Feed, h.r) }

// FetchLatest brings the newest copies into the cache.
func (f *Feed) FetchLatest() {
	const newest = 3
	for _, c := range f.copies[max(len(f.copies)-newest, 0):] {
		footprint.Touch(c)
		footprint.Touch(&c.Whole)
	}
}
