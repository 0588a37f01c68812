package splice

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// maxEntries is how many delivered events are remembered.
	maxEntries = 256
	// maxCompared bounds the bytes by which events are told apart. No section of SCTE-35 has more.
	maxCompared = 4096
)

// entry is what is remembered of an event.
type entry struct {
	source string
	life   wire.Life
	seq    media.Seq     // as its source numbered it
	stamp  time.Duration // of its first frame
	born   time.Time
	made   time.Time         // by its ingress's word alone, which an edge's view of its source's lateness doesn't move
	sum    [sha256.Size]byte // of that frame's payload

	// These are for a section of SCTE-35 on the track of cues.
	isCue    bool
	identity scte35.Identity
	cue      scte35.Cue
}

// ledger is the latest events that were delivered, in order.
type ledger []entry

func (l *ledger) add(e entry) { *l = append((*l)[max(len(*l)+1-maxEntries, 0):], e) }

// entryOf describes a whole copy.
func (s *Splicer) entryOf(c *candidate, g *feed.Copy) entry {
	e := entry{source: c.Source.Name, life: g.Life, seq: g.Seq, born: s.bornOf(c, g), made: c.Birth(g)}
	if len(g.Frames) == 0 {
		return e
	}
	stamp, payload, _ := g.Frames[0].Split()
	payload = payload[:min(len(payload), maxCompared)]
	e.stamp, e.sum = media.TimeOf(stamp, max(c.Report.Timescale, 1)), sha256.Sum256(payload)
	if s.holdsCues() {
		e.identity, e.isCue = scte35.Identify(payload)
		e.cue, _ = scte35.Parse(payload)
	}
	return e
}

// hasCue reports whether a cue has been delivered, under whatever number, or another source has called it off.
// One connection sends each cue once.
func (l ledger) hasCue(e entry) bool {
	return slices.ContainsFunc(l, func(old entry) bool {
		if old.life == e.life && old.source == e.source || !e.isCue {
			return old.seq == e.seq
		}
		if old.cue.Voids(e.cue, old.stamp-e.stamp) {
			return true
		}
		// Two receivers may add different amounts to the feed's times, for a moment.
		return old.identity.Same(e.identity, old.stamp-e.stamp) || old.sum == e.sum && min(old.born.Sub(e.born).Abs(), old.made.Sub(e.made).Abs()) <= unknownSkew
	})
}

// hasEvent reports whether an event of c's has been delivered under the same number. Either it has the same
// content, or a partner sent it that was running beside c's source, and was not seen to count otherwise.
func (l ledger) hasEvent(c *candidate, e entry) bool {
	return slices.ContainsFunc(l, func(old entry) bool {
		beside := c.created.Before(old.born.Add(media.DefaultBudget)) || old.stamp == e.stamp && e.stamp != 0
		partner := old.source != e.source && old.life != c.unlike && beside && e.born.Sub(old.born) < countLasts
		return old.seq == e.seq && (partner || old.sum == e.sum && old.stamp == e.stamp)
	})
}

// hasSent reports whether that very event has been delivered. A library sends it again on each new connection while it is fresh, and a partner may have the same cue.
func (l ledger) hasSent(e entry) bool {
	return slices.ContainsFunc(l, func(old entry) bool {
		apart := old.made.Sub(e.made).Abs()
		if old.source != e.source {
			return e.isCue && old.sum == e.sum && old.stamp == e.stamp && apart <= unknownSkew
		}
		return old.seq == e.seq && old.sum == e.sum && apart <= firstTransit
	})
}

// hasCopy reports whether an event has been delivered with this number and content.
func (l ledger) hasCopy(e entry) bool {
	return slices.ContainsFunc(l, func(old entry) bool { return old.seq == e.seq && old.sum == e.sum })
}

// countsByOne reports whether the last two events had consecutive numbers, so that a gap shows a loss.
func (l ledger) countsByOne() bool {
	n := len(l)
	return n > 1 && l[n-1].seq == l[n-2].seq+1
}
