package tsout

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	// cueReach is how far a cue's splice can be from when it was published: a little after, or up to 2 s before.
	cueReach = 3 * second
	// cueWait is how long a cue waits for pictures with its times.
	cueWait = 10 * second
	maxCues = 64
)

type cues struct {
	*stream
	waiting []cue
	sent    int64
}

type cue struct {
	scte35.Cue
	section []byte
	at      int64 // the channel's time of its splice
	born    time.Time
}

func (p *Programme) hearCue(g *client.Group) {
	f := g.Frames[0]
	c, err := scte35.Parse(f.Payload)
	if err != nil || g.Timescale == 0 || len(p.cues.waiting)+len(p.cues.queue) >= maxCues {
		p.dropped[unreadable]++
		p.warn("leaving out a cue that cannot be read, or is one of too many", "error", err)
		return
	}
	at := f.Timestamp
	if g.Timescale != second {
		at = ticks(media.TimeOf(at, g.Timescale))
	}
	p.cues.waiting = append(p.cues.waiting, cue{c, f.Payload, at, time.Now().Add(-g.Age)})
}

// placeCues queues those whose times are known. A cue comes as its picture is published, so it is sent about a budget ahead of that.
func (p *Programme) placeCues() {
	q := &p.cues
	q.waiting = slices.DeleteFunc(q.waiting, func(c cue) bool {
		age := time.Since(c.born)
		if ticks(age) > cueWait {
			p.dropped[overlapping]++
			p.warn("leaving out a cue, since no pictures have come with its times")
			return true
		}
		if p.paced.IsZero() {
			return false
		}
		ideal := p.wanted(age) - c.at
		shift, ok := p.times.find(ideal-cueReach, ideal+cueReach)
		if !ok {
			return false
		}
		u := section(c.Moved(c.section, c.at+shift), p.mux.now)
		if u.entry, u.pts = q.entry, c.at+shift; !c.Timed { // it takes effect where it stands in the stream
			u.from, u.dts, u.after = c.at+shift, c.at+shift, p.mux.streams[0]
		}
		q.queue, q.sent = append(q.queue, u), q.sent+1
		// The first may have begun.
		slices.SortStableFunc(q.queue[min(len(q.packets), 1):], func(a, b unit) int { return cmp.Compare(a.from, b.from) })
		return true
	})
}
