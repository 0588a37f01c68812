package feed

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Much of a link's queue lies in sockets and routers, where its sender can't see it. So the sender
// marks a feed's frames with the time, and the receiver measures their wait and their rate. It tells
// the edges, and it has the sender leave out the
// groups that would come too late and make the next ones late too.
const (
	markEvery = 50 * time.Millisecond

	// There is a backlog once every frame for backlogLasts has waited leastWait. It is
	// over when one hasn't, or the next is backlogFades overdue.
	leastWait    = 100 * time.Millisecond
	backlogLasts = 100 * time.Millisecond
	backlogFades = 400 * time.Millisecond

	// The rate is the better of two, each taken over one to two of these. The
	// short one sees a link recover, and the long one overlooks another feed's burst.
	shortWindow, longWindow = 500 * time.Millisecond, 2 * time.Second
	// A link's rate is believed after a backlog has lasted for the whole budget, since a dip may end
	// with every group still in time. After shedding at such a rate, a new backlog needs only shortProof for shedLately.
	// That is enough, too, to give up a feed's first group, its first after a hole or a stale one, but not to leave a hole after one that will come.
	shortProof, shedLately = 300 * time.Millisecond, 10 * time.Second

	// shedAhead is how long before its turn a group is left out. What is in the sockets can't be taken back.
	shedAhead = time.Second
	// A group must arrive with leastMargin of its budget left, or what the edges ask for. One that has yet to begin on a
	// link that is losing ground must have losingMargin more, for the viewers' lines: leaving out the next instead would gain nothing.
	leastMargin, losingMargin = 30 * time.Millisecond, 550 * time.Millisecond
)

// RoomyCopies is how many times the bitrate leaves room for a second copy. Frames that wait but come that fast are no backlog.
const RoomyCopies = 2.5

// SparseGap is the gap above which a track's frames are always timed. That costs little, and a whole batch could be waiting before the request came.
const SparseGap = 200 * time.Millisecond

// backlog is what a feed's receiver knows of the link's queue.
type backlog struct {
	mark        wire.Mark // the latest
	markLeads   bool      // no frame has come since
	crossings   crossings
	blind       bool      // frames that were sent before marks were asked for may still be coming
	arrived     time.Time // the latest mark or frame
	since       time.Time // when frames began to wait; zero if they don't
	wait        time.Duration
	onLine      time.Duration // see noteLineTime
	lastTook    time.Duration
	inTheWay    bool    // see Feed.holdsBack
	came        traffic // the link's, at the latest frame
	bytes       int     // that count towards the feed's rate
	own         int     // of its own frames
	roomy       bool    // they wait, but come so fast that it is no backlog
	short, long window
	turn        sample // just before the first frame of the latest group

	share time.Duration // of the track that the latest frame is, going by its size

	lastSize int       // of the latest whole group,
	lastSeq  media.Seq // its number,
	lastAt   time.Time // and when that came

	stale    *Copy // see noteStale
	omit     wire.Range
	provedAt time.Time // when it last shed at a rate that was believed
	held     int       // bytes that came of the groups last given up, since the sockets had them already
	resumes  time.Time // when the group after those begins
}

// traffic is the bytes of frames that have come over a link.
type traffic struct {
	all      int
	unwanted int // after their request was withdrawn
}

// window is where a rate is measured from: the older sample.
type window [2]sample

func (w *window) advance(here sample, length time.Duration) {
	if here.at.Sub(w[1].at) >= length {
		*w = window{w[1], here}
	}
}

type sample struct {
	at         time.Time
	bytes, own int
}

// marked takes a Mark from upstream.
func (f *Feed) marked(now time.Time, m wire.Mark) {
	if f.timed = f.asked.Timed; f.timed {
		if m.Due.After(f.backlog.arrived) {
			f.backlog.since = time.Time{} // the feed had nothing waiting in between, and idle time is no measure of the link
		}
		f.backlog.mark, f.backlog.arrived, f.backlog.blind, f.backlog.markLeads = m, now, false, true
	}
}

// measure takes a marked frame of c, which is nil if its group has been given up.
func (f *Feed) measure(now time.Time, c *Copy, frame wire.Frame) {
	b, size := &f.backlog, len(frame.Data)
	wait := b.arrived.Sub(b.mark.Due) // the frame's own time on the line is no queue
	if c != nil && len(c.Frames) == 1 {
		b.turn = sample{b.arrived, b.bytes, b.own}
	}
	if came := f.link.came; f.opening() && f.asked.From > 0 {
		b.bytes += came.all - b.came.all // it may be racing another copy, and only one of them will be kept
	} else {
		b.bytes += size + came.unwanted - b.came.unwanted // the room that withdrawn copies still take will soon be this feed's
	}
	if c != nil && b.omit.Has(c.Seq) {
		b.held += size
	}
	if b.share = 0; b.mark.Size > 0 {
		b.share = f.upstream.Period * time.Duration(min(size, b.mark.Size)) / time.Duration(b.mark.Size)
	}
	b.timeCrossing(now, size)
	f.noteLineTime(now, size)
	b.arrived, b.came, b.own = now, f.link.came, b.own+size
	switch here := (sample{now, b.bytes, b.own}); {
	case wait < leastWait:
		b.since, b.wait, b.roomy = time.Time{}, 0, false
	case b.since.IsZero():
		b.since, b.short, b.long = now, window{here, here}, window{here, here}
	case now.Sub(b.since) >= backlogLasts:
		b.short.advance(here, shortWindow)
		b.long.advance(here, longWindow)
		from := b.short[0]
		if b.roomy = b.mark.Size > 0 && now.Sub(from.at).Seconds()*float64(b.mark.Size)*RoomyCopies < f.upstream.Period.Seconds()*float64(b.own-from.own); b.roomy {
			b.wait = 0
		} else if (wait - b.wait).Abs() >= leastWait { // each change is reported
			b.wait = wait.Truncate(time.Millisecond)
		}
		if b.roomy || !f.asked.Spare {
			f.link.setNarrow(now, !b.roomy)
		}
		if c != nil {
			f.shed(now, c)
			break
		}
		f.heard(now) // it is the link that is busy, and not the source that is silent
		if b.stale != nil && b.stale.tag() == frame.Tag {
			f.shed(now, b.stale)
		}
	}
	f.publish()
}

// noteLineTime takes a frame's size. Frames that are far apart never wait for each other, however narrow the link. So their own
// time on the line counts as a wait, if two running show that it has no room for a second copy. One may have met a lost packet.
func (f *Feed) noteLineTime(now time.Time, size int) {
	b, took := &f.backlog, now.Sub(f.backlog.arrived)
	if f.gap() <= SparseGap || took < leastWait || took.Seconds()*RoomyCopies*float64(b.mark.Size) <= f.upstream.Period.Seconds()*float64(size) {
		took = 0
	}
	b.onLine, b.lastTook = min(took, b.lastTook).Round(leastWait), took
}

// gap returns the usual wait between frames. Until the ingress has timed that, as for a track's first viewer,
// the latest frame's share of its group will do. The first may be one of two.
func (f *Feed) gap() time.Duration {
	return cmp.Or(f.upstream.Gap, f.backlog.share, f.upstream.Period/2)
}

// stopped reports whether the next mark or frame is long overdue.
func (f *Feed) stopped(now time.Time) bool {
	return now.Sub(f.backlog.arrived) >= backlogFades+f.gap()
}

// opening reports whether no whole group has come since the feed began to carry.
func (f *Feed) opening() bool { return f.backlog.lastAt.Before(f.carried) }

// takes returns how long the link needs for so many bytes, at its recent rate.
func (b *backlog) takes(bytes int) time.Duration {
	return min(b.takesSince(b.short[0], bytes), b.takesSince(b.long[0], bytes))
}

// foresee returns how long the rest of c will take, and each group after it. Feeds that are behind take turns by whole groups.
// So c goes on as it has begun, and the rate counts its whole turn as well as the wait for that.
func (f *Feed) foresee(c *Copy) (rest, each time.Duration) {
	b := &f.backlog
	lacks, size := max(b.mark.Size-c.Size, 0), min(b.mark.Size, cmp.Or(b.lastSize, b.mark.Size))
	if f.opening() {
		return b.takes(lacks), b.takes(size) // viewers are waiting, and a first group that is given up late delays the next
	}
	rest = min(b.takes(lacks), b.takesSince(b.turn, lacks))
	withRest := sample{at: b.long[0].at.Add(-rest), bytes: b.long[0].bytes - lacks}
	return rest, min(b.takes(size), b.takesSince(withRest, size))
}

func (b *backlog) takesSince(from sample, bytes int) time.Duration {
	return time.Duration(min(float64(time.Hour), float64(b.arrived.Sub(from.at))*float64(bytes)/float64(max(b.bytes-from.bytes, 1))))
}

// shed has the sender leave out c, or the groups after it, if they would miss the budget at the link's rate.
func (f *Feed) shed(now time.Time, c *Copy) {
	b, period := &f.backlog, f.upstream.Period
	// One viewer's short budget costs the others no group, and its long one doesn't keep them waiting.
	budget := min(f.keep, max(cmp.Or(f.asked.Need, f.keep), media.DefaultBudget, 2*period))
	proved := now.Sub(b.since) >= budget || now.Sub(b.provedAt) < shedLately
	resuming := !f.opening() && b.lastSeq+1 < c.Seq
	doubted := !proved && !f.opening() && !resuming && now.Sub(c.Born) <= budget
	if !f.upstream.Steady || period <= 0 || b.mark.Size == 0 || b.omit.Has(c.Seq) || c.Seq < f.asked.From || now.Sub(b.since) < shortProof || doubted {
		return
	}
	rest, each := f.foresee(c)
	if budget -= max(f.asked.Margin, leastMargin+f.upstream.Cover+f.upstream.Lag); each+f.gap()-f.upstream.Cover >= budget {
		return // no group fits, so none is worth making room for
	}
	ahead := budget
	if each > period {
		second := 2*each - period + leastWait // the age of a group that waits only for the one before; without it, the link would idle
		ahead = max(budget-losingMargin, min(second, budget))
	}
	born := func(after int) time.Time { return c.Born.Add(time.Duration(after) * period) }
	free := now.Add(rest) // when c will have come
	if live := max(int(now.Sub(c.Born)/period), 1); f.asked.Need > 0 && free.Add(time.Duration(live)*each).Sub(born(live)) <= ahead {
		return // somebody wants the old groups, and they hold up nobody
	}
	first, next := 1, 1
	if free.Sub(born(0)) > budget {
		first, free = 0, now.Add(min(b.takes(b.held), budget-each))
	} else if !proved || free.Sub(now) > shedAhead {
		return
	}
	for next-first < wire.MaxOmitted && free.Add(each).Sub(born(next)) > ahead {
		next++
	}
	omit := wire.Range{First: c.Seq + media.Seq(first), Count: next - first}
	if omit.Count > 0 && !b.omit.Has(omit.First) {
		f.table.shed += uint64(omit.Count)
		b.omit, b.resumes = omit, born(next)
		if first == 0 {
			b.held = 0
		}
		if proved {
			b.provedAt = now
		}
		f.table.touch(f)
	}
}

// noteStale takes a group that the cache won't hold. If it is too old, its frames may go on coming for seconds,
// since the sender queued them by the budget of the time, and they are a reason to shed like any others.
func (f *Feed) noteStale(now time.Time, seq media.Seq, born time.Time) {
	if f.stale(now, born, f.keep) {
		f.backlog.stale = &Copy{Seq: seq, Born: born}
	}
}

// gotWhole takes a group that upstream has finished.
func (f *Feed) gotWhole(now time.Time, c *Copy) {
	b := &f.backlog
	f.judgeCrossings(now, c)
	f.noteCrossing(now)
	b.lastSeq = c.Seq
	if b.lastSize, b.lastAt = c.Size, now; c.Seq >= b.omit.First && !b.omit.Has(c.Seq) {
		f.endOmission()
	}
}

func (f *Feed) endOmission() {
	if b := &f.backlog; b.omit.Count > 0 {
		b.omit = wire.Range{}
		f.table.touch(f)
		f.publish()
	}
}

// fade ends a backlog whose frames have stopped, so that nobody blames the link for that.
func (f *Feed) fade(now time.Time) {
	b := &f.backlog
	if !f.timed || !f.stopped(now) {
		return
	}
	if now.Sub(b.resumes) > backlogFades+f.upstream.Gap {
		f.endOmission()
	}
	if b.omit.Count == 0 { // or else the link is idle for that reason
		b.wait, b.onLine, b.roomy = 0, 0, false
	}
	f.publish()
}

// stopMeasuring forgets the queue, when the feed's frames are marked no more.
func (f *Feed) stopMeasuring() {
	b := &f.backlog
	b.onLine, b.lastTook = 0, 0
	f.timed, b.blind, b.roomy, b.since, b.wait, b.omit = false, false, false, time.Time{}, 0, wire.Range{}
	f.publish()
}

// worst returns the backlog to report: this link's, or the one that upstream reports.
func (b *backlog) worst(upstream wire.Backlog, own time.Duration) wire.Backlog {
	blindUpstream := upstream.Blind && !b.blind && !b.roomy
	upstream.Blind = upstream.Blind || b.blind || b.roomy
	wait := max(b.wait, b.onLine, own)
	if b.inTheWay {
		wait = max(wait, time.Millisecond)
	}
	if b.omit.Count > 0 || !upstream.Shed && wait >= upstream.Wait && (wait > 0 || !blindUpstream) {
		return wire.Backlog{Wait: wait, Shed: b.omit.Count > 0, Blind: upstream.Blind}
	}
	upstream.Link = min(upstream.Link+1, wire.MaxHops)
	return upstream
}

// mark sends a Mark before c's next frame, if one is due.
func (t *transfer) mark(c *Copy) {
	f := t.to.feed
	if f.table.now.Sub(t.marked) < markEvery {
		return
	}
	size := f.backlog.lastSize
	if t.marked = f.table.now; c.Whole {
		size = c.Size
	} else if f.timed {
		size = cmp.Or(f.backlog.mark.Size, size) // upstream may have all of it
	}
	t.to.send(wire.Mark{ID: t.id, Tag: c.tag(), Due: t.marked, Size: size})
}

func octave(wait time.Duration) int { return bits.Len64(uint64(wait / leastWait)) }
