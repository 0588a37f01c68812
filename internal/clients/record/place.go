package record

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// How a group gets its number and its date. journal/recording.md has the reasons.

// trailing is by how many groups one track, or one recorder, may be behind another that is well.
const trailing = 2

var errMisplaced = errors.New("it has no place in the recording's count")

// placed is a track's latest group.
type placed struct {
	arrival
	run    run
	format string
}

// followedBy reports whether a group's media goes on where p's ended, though a few numbers may be left out.
func (p *placed) followedBy(a *arrival) bool {
	return p != nil && a.seq > p.seq && a.seq <= p.seq+maxDrift && a.adjoins(p.group)
}

func (a *arrival) adjoins(before group) bool {
	return (a.start - before.start - before.duration).Abs() < a.stated.Period/2
}

// in returns p if it is in one of some runs, and otherwise nil.
func (p *placed) in(rs runs) *placed {
	if p == nil || p.run.Index < rs[0].Index || p.run.Index > rs.latest().Index {
		return nil
	}
	return p
}

// place sets a group's number, and returns the runs, to which it adds one if none fits.
func (w *writer) place(ctx context.Context, a *arrival) (runs, error) {
	const rounds = 8 // each adds a run, which is this recorder's or another's
	for range rounds {
		known, err := w.runs.current(ctx, fresh)
		if err != nil {
			return nil, err
		}
		next, err := w.judge(ctx, known, a)
		switch last := w.last[a.track]; {
		case err != nil:
		case next != nil:
			err = w.runs.propose(ctx, *next)
		case last != nil && a.number == last.number+1:
			return known, nil
		default: // it was judged by what others have saved, so it must be by their runs too
			var now runs
			if now, err = w.runs.current(ctx, 0); err == nil && now.latest().Index == known.latest().Index {
				return known, nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errMisplaced
}

// judge sets a group's number, or returns the run that must come first.
func (w *writer) judge(ctx context.Context, known runs, a *arrival) (*run, error) {
	last, between := w.last[a.track], false // it has a count's numbers, but is outside that count
	for rest := known; len(rest) > 0 && (last == nil || last.run.Index <= rest.latest().Index); {
		count, later := rest.lastCount(), known[len(rest):]
		rest = rest[:len(rest)-len(count)]
		i := count.ofSeq(a.seq)
		a.number = count[i].numberOf(a.seq)
		if !w.fits(count, i, a) {
			continue
		}
		if again, err := w.recounted(ctx, last.in(count), a); err != nil {
			return nil, err
		} else if again {
			return w.beginCount(ctx, known, a, newCount)
		}
		if i+1 < len(count) && a.number >= count[i+1].Number { // its number is one that the other tracks left out
			later = count[i+1:]
		}
		switch {
		case a.seq < count[0].Seq:
			between = true
		case len(later) == 0:
			return w.amend(ctx, count, a)
		case a.number < later[0].Number:
			return nil, nil
		default:
			between = between || w.born(a).Before(later[0].dateOf(later[0].Number).Add(a.stated.Period/2))
		}
	}
	switch {
	case between:
		return nil, errMisplaced
	case len(known) == 0:
		return w.beginCount(ctx, known, a, newCount)
	}
	return w.carryOn(ctx, known, a)
}

// ofSeq returns the position of a group's run, among those of one count.
func (rs runs) ofSeq(seq media.Seq) int {
	i := len(rs) - 1
	for i > 0 && rs[i].Seq > seq {
		i--
	}
	return i
}

// fits reports whether a group has the times of its run in a count. Near where a run begins, tracks may differ on which that is.
func (w *writer) fits(count runs, i int, a *arrival) bool {
	if i > 0 && a.seq < count[i].Seq+trailing {
		i--
	}
	return slices.ContainsFunc(count[i:], func(r run) bool {
		return a.stated.Period == r.Period && r.holds(r.numberOf(a.seq), a.start, maxDrift) && w.dates(r, a)
	})
}

// recounted reports whether a track's next group shows a new count, however near that is to the old: its number has gone
// back as time went on, or has skipped groups that were never made.
func (w *writer) recounted(ctx context.Context, last *placed, a *arrival) (bool, error) {
	if last == nil || last.followedBy(a) {
		return false, nil
	}
	half := a.stated.Period / 2
	back := a.seq <= last.seq && a.born.Sub(last.born) > half
	ahead := a.seq > last.seq+1 && last.stated.Origin.Sub(a.stated.Origin) > half && last.run.stated().Sub(a.stated.Origin) > half
	if !back && !ahead {
		return false, nil
	}
	// Another recorder may have had what this one missed.
	near, err := w.near(ctx, a.number)
	return !near.has(a) && (back || near.top+1 < a.number), err
}

// amend returns any run that a group of the latest count needs before it, though it fits.
func (w *writer) amend(ctx context.Context, count runs, a *arrival) (*run, error) {
	r, last := count.latest(), w.last[a.track].in(count)
	reformed := last == nil || last.format != a.head.format && last.run.part() == r.part()
	skipped := last == nil || a.number > last.number+1
	drifted := a.number >= r.Number && !r.holds(a.number, a.start, maxDrift-1)
	if !reformed && !skipped && !drifted {
		return nil, nil
	}
	near, err := w.near(ctx, a.number)
	if err != nil {
		return nil, err
	}
	before := near.before(a)
	if last == nil { // its format may have changed while no recorder was watching
		reformed = before != nil && before.number >= count[0].Number && count[count.of(before.number)].part() == r.part() && before.header != a.header
		if reformed {
			h, err := w.header(ctx, before)
			if reformed = h != nil && h.Format() != a.head.format; err != nil {
				return nil, err
			}
		}
	}
	if last != nil && (before == nil || before.number < last.number) {
		before = &listed{group: last.group}
	}
	switch {
	case before != nil && before.number == near.top && near.top >= r.Number && a.number > near.top+1 && a.adjoins(before.group):
		// The channel has left out a number, and no media.
		r.Number, r.Seq, r.Start, r.Cause = near.top+1, a.seq, a.start, drift
		return &r, nil
	case reformed:
		return r.from(max(a.number, near.listed+1), a, newFormat), nil
	case drifted && near.top < a.number+trailing:
		return r.from(max(a.number, near.top+1), a, drift), nil
	}
	return nil, nil
}

// from returns a run that goes on from r at some number, with the timestamps of a group that is near it.
func (r run) from(number media.Seq, a *arrival, why cause) *run {
	number = max(number, r.Number)
	r.Number, r.Seq, r.Start, r.Cause = number, r.Seq+number-r.Number, a.start+time.Duration(number-a.number)*r.Period, why
	return &r
}

// carryOn returns the run for a group that fits none. That keeps the count if only its dates or its timestamps have moved.
func (w *writer) carryOn(ctx context.Context, known runs, a *arrival) (*run, error) {
	count := known.lastCount()
	r, last := count[count.ofSeq(a.seq)], w.last[a.track].in(count)
	a.number = r.numberOf(a.seq)
	follows := last.followedBy(a)
	if a.stated.Period != r.Period || a.seq < r.Seq || count.latest().numberOf(a.seq) != a.number || !follows && !r.holds(a.number, a.start, maxDrift) {
		return w.beginCount(ctx, known, a, newCount)
	}
	near, err := w.near(ctx, a.number)
	if err != nil || near.has(a) {
		return nil, err
	}
	// What has been saved keeps its date.
	next := count.latest().from(max(a.number, near.top+1), a, drift)
	if !w.dates(r, a) {
		w.date(next, a)
	}
	back := last != nil && a.seq <= last.seq || a.number+trailing < near.top || a.number+trailing < count.latest().Number
	ahead := a.number > near.top+1+media.Seq(maxSlip/r.Period) && r.Origin.Sub(next.Origin) > r.Period/2
	overdue := a.number > near.top && w.born(a).Add(a.age).Sub(r.Origin.Add(a.start+a.duration)) > outageWait-fresh
	switch {
	case !follows && (back || ahead):
		return w.beginCount(ctx, known, a, newCount)
	case overdue:
		return w.beginCount(ctx, known, a, stall)
	}
	return next, nil
}

// beginCount returns a run that is numbered by its date. The numbers that it leaves out are an outage.
func (w *writer) beginCount(ctx context.Context, known runs, a *arrival, why cause) (*run, error) {
	next := &run{Number: a.seq, Seq: a.seq, Start: a.start, Period: a.stated.Period, Cause: why}
	if w.date(next, a); len(known) == 0 {
		return next, nil
	}
	// Another recorder may have gone further, and so may this one before it restarted.
	before := known.latest()
	newest, err := w.newest(ctx)
	free := max(before.Number, w.top, newest.number) + 1
	if w.top == 0 && before.Agreed && !next.Agreed {
		next.Origin = likelier(before.dateOf(free), a, next.Origin)
		next.Agreed = next.Origin.Equal(a.stated.Origin)
	}
	date := next.dateOf(next.Number).Add(before.Period / 2)
	if next.Number = before.numberAt(date); newest.number >= before.Number && known.holds(newest.group) {
		_, end := known.shown(newest.group)
		next.Number = newest.number + 1 + media.Seq(max(0, date.Sub(end)/before.Period))
	}
	next.Number = max(next.Number, free)
	return next, err
}

// neighbours is what the store has around a number, and what this writer is about to add.
type neighbours struct {
	groups      []*listed
	top, listed media.Seq // the highest number, and the highest that a playlist may have had
}

func (w *writer) near(ctx context.Context, number media.Seq) (neighbours, error) {
	n := neighbours{top: w.top}
	for at := number - min(number, pageSize); at/pageSize <= (number+trailing+1)/pageSize; at += pageSize {
		p, err := w.readPage(ctx, at)
		if err != nil {
			return n, err
		}
		for g := range p.all {
			if n.groups, n.top = append(n.groups, g), max(n.top, g.number); w.Store.Now().Sub(g.saved) >= groupWait-fresh {
				n.listed = max(n.listed, g.number)
			}
		}
	}
	return n, nil
}

// has reports whether a group's very bytes are saved under its number.
func (n neighbours) has(a *arrival) bool {
	return slices.ContainsFunc(n.groups, func(g *listed) bool { return g.track == a.track && g.number == a.number && g.sum == a.sum })
}

// before returns the last of a group's track that comes before it, or nil.
func (n neighbours) before(a *arrival) (last *listed) {
	for _, g := range n.groups {
		if g.track == a.track && g.number < a.number {
			last = g
		}
	}
	return last
}
