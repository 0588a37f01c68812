package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Feed is one subscription, shared by everybody here who wants the same track
// by the same hop list. It carries while any of them does.
type Feed struct {
	table  *Table
	origin origin
	hops   []string // this relay first
	index  int      // in table.feeds
	dirty  bool
	idle   time.Time // when its last requester left

	// Upstream: a link, or the ingress if opened.
	link     *link
	id       wire.FeedID
	opened   bool
	asked    wire.Want // From is as the requesters put it, before any resumption
	resumed  bool      // upstream was asked for less than that
	carried  time.Time // when it began to ask for frames
	forgone  media.Seq // what a requester has raised its From to since the last request, or 0
	past     reach
	recall   recall
	upstream wire.Report
	lag      lag     // at the ingress
	stray    stray   // likewise
	measured measure // likewise
	pace     pace    // likewise
	backlog  backlog
	held     held
	// An ingress goes on caching for a while as a requester that has left asked, since its viewers may turn up at another relay.
	former struct {
		keep  time.Duration
		until time.Time
	}

	crowdedOut bool // its link has no room for it

	// Downstream.
	requesters []*requester
	listeners  []*requester // those of them that are not peers
	viewers    int
	report     wire.Report

	// What each frame needs lies together. A relay gets to a feed's next frame only
	// after hundreds of others', so its cost is the number of places that it is fetched from.
	cache
	perFrame footprint.List
	timed    bool       // its frames are marked
	open     []*Copy    // being received
	carrying []Listener // the listeners that carry
	room     struct {   // for as many of those as is usual
		open     [1]*Copy
		carrying [1]Listener
	}
}

// Track returns what the feed is for.
func (f *Feed) Track() Track { return f.origin.Track }

// Hops returns the pinned hop list, from this relay to the ingress.
func (f *Feed) Hops() []string { return f.hops }

// Carrying reports whether the feed asks its upstream for frames.
func (f *Feed) Carrying() bool { return f.asked.Carry }

// HoldsState reports whether the feed's requesters want its latest group at any age.
func (f *Feed) HoldsState() bool { return f.keep == 0 }

func (f *Feed) local() bool           { return len(f.hops) == 1 }
func (f *Feed) from(peer string) bool { return !f.local() && f.hops[1] == peer }

// merged is the one request that covers every requester's. It is primary if any of theirs is.
func (f *Feed) merged() wire.Want {
	var all wire.Want
	need, primary := media.MaxBudget, false
	for _, r := range f.requesters {
		all.Keep, all.Lag, all.Stray = max(all.Keep, r.want.Keep), max(all.Lag, r.want.Lag), all.Stray || r.want.Stray
		if all.Measured = all.Measured || r.want.Measured; r.want.Carry {
			all.Timed, need = all.Timed || r.want.Timed, min(need, cmp.Or(r.want.Need, r.want.Keep))
			primary, all.Behind, all.Margin = primary || !r.want.Spare, max(all.Behind, r.want.Behind), max(all.Margin, r.want.Margin)
		}
		if r.want.Carry && (!all.Carry || r.want.From < all.From) {
			all.Carry, all.From = true, r.want.From
		}
	}
	if all.Spare = all.Carry && !primary; need < all.Keep {
		all.Need = need
	}
	return all
}

// keepFor sets how long groups are cached. An ingress keeps two of a declared period at least,
// since a source that has moved sends its open group again before any edge has asked for it.
func (f *Feed) keepFor(want wire.Want) {
	if f.keep = want.Keep; f.local() && f.keep > 0 && f.upstream.Basis == media.Declared {
		f.keep = max(f.keep, min(2*f.upstream.Period, media.MaxBudget))
	}
}

// shortestCarry is how long a request for frames stands. In a failover one edge withdraws
// just before the next one asks, and each new request would be sent the cached groups again.
const shortestCarry = 100 * time.Millisecond

// request brings the upstream's idea of what we want up to date.
func (f *Feed) request(now time.Time) {
	want := f.merged()
	kept := f.keep
	f.keepFor(want)
	if f.local() {
		if f.keep > 0 && kept > f.keep && (kept >= f.former.keep || now.After(f.former.until)) {
			f.former.keep, f.former.until = kept, now.Add(sourceLinger)
		}
		f.asked = want
		if !f.opened {
			f.opened = true
			f.table.cfg.Open(now, f)
		}
		f.hearEdges(now)
		f.publish()
		return
	}
	l := f.table.links[f.hops[1]]
	if l == nil || f.link == nil && !f.findRoom(l) {
		return
	}
	if f.holdsBack(now, l, want) {
		want.Carry, want.Timed, want.Spare = false, false, false
	}
	want.Timed = f.needsMarks(now, want)
	if !f.asked.Carry {
		f.carried = now
	} else if now.Sub(f.carried) < shortestCarry && !want.Carry {
		want.Carry, want.From, want.Timed, want.Spare = true, f.asked.From, f.asked.Timed, f.asked.Spare // until Tick looks again
	}
	if f.asked.Timed && !want.Timed {
		f.stopMeasuring()
	} else if f.asked.Carry && !f.asked.Timed && want.Timed {
		f.backlog.blind = true
		f.publish()
	}
	want.Omit = f.backlog.omit
	earlier := want.Carry && (!f.asked.Carry || want.From < f.asked.From)
	// A sender finds forgone frames by their tags, so a From that another requester gave long ago is not passed on.
	later := want.Carry && !earlier && want.From > f.asked.From && f.forgone-want.From < wire.MaxOmitted/2
	if f.forgone = 0; want.Carry && !earlier && !later {
		want.From = f.asked.From
	}
	recalls := f.recall.due && want.Carry && !later
	if f.recall.due = false; f.link != nil && want == f.asked && !recalls {
		return
	}
	if f.past = f.past.at(now, f.asked); earlier {
		f.past = reach{}
	} else if recalls {
		f.past.from, f.past.since = f.recall.from, now.Add(-want.Keep)
	}
	f.asked = want
	if earlier {
		want = f.resume(now, want)
		f.resumed = want.From > f.asked.From
	} else if recalls {
		want.From = f.recall.from
	} else if want.Forgoes = later; want.Carry && !later {
		want.From = maxSeq // which leaves it alone
	}
	if f.link != nil {
		f.table.cfg.Send(l.peer, wire.Update{ID: f.id, Want: want})
		return
	}
	f.link, f.id = l, f.table.feedID(l.asked)
	l.up[f.id] = f
	l.asked++
	f.table.cfg.Send(l.peer, wire.Subscribe{
		ID: f.id, Channel: f.origin.Channel, Source: f.origin.Source, Track: f.origin.Name, Hops: f.hops[1:], Want: want,
	})
	f.publish()
}

// asksAmiss reports whether the request has frames in it that nobody needs any more, or is wrong about marks.
func (f *Feed) asksAmiss(now time.Time) bool {
	if !f.asked.Carry {
		return false
	}
	want := f.merged()
	return !want.Carry || !f.local() && f.asked.Timed != f.needsMarks(now, want)
}

const maxSeq = media.Seq(1<<62 - 1)

// resume moves a request past the frames that this relay has already. One life
// of a source sends the same bytes by every path, so a feed may inherit them
// from another that broke. Only what was there before the request is copied;
// frames never flow from one feed to another.
func (f *Feed) resume(now time.Time, want wire.Want) wire.Want {
	if want.Keep == 0 || f.recounts() {
		return want
	}
	// If all before a cached group is stale, it goes on from that one.
	for _, c := range f.Since(want.From + 1) {
		r := &f.upstream
		current := r.Steady && c.Life == r.Life && c.Seq <= r.Stride.Next(r.Head) // not of another count
		if want.From > 0 && current && !c.Dead && f.stale(now, c.Born.Add(-r.Period), f.keep) && !f.stale(now, c.Born, f.keep) {
			want.From = c.Seq
		}
	}
	for {
		var best *Copy
		for _, sibling := range f.table.byOrigin[f.origin] {
			if c := sibling.Copy(want.From); c != nil && !c.Dead && (best == nil || c.fullerThan(best)) {
				best = c
			}
		}
		if best == nil || f.stale(now, best.Born, f.keep) {
			return want
		}
		switch own := f.Copy(want.From); {
		case own != nil && !own.Dead && !best.fullerThan(own):
		case own != nil && !own.Dead && own.Life == best.Life:
			f.extend(own, best)
		default:
			f.add(now, best.inherit())
		}
		if !best.Whole {
			want.Skip, want.Life = len(best.Frames), best.Life
			return want
		}
		want.From++
	}
}

// extend gives an open copy the further frames of a fuller one. Replacing it would abort it for everybody downstream.
func (f *Feed) extend(c, fuller *Copy) {
	for _, data := range fuller.Frames[min(len(c.Frames), len(fuller.Frames)):] {
		c.grow(fuller.Grew, data)
		f.size += len(data)
	}
	if fuller.Whole {
		f.end(c, wire.End{Frames: len(fuller.Frames), Born: fuller.Born, Short: fuller.Short})
		return
	}
	c.forward()
	f.changed()
}

// recounts reports whether the source's present life uses numbers that an earlier one's copies have.
func (f *Feed) recounts() bool {
	r := &f.upstream
	return r.State == wire.Live && slices.ContainsFunc(f.table.byOrigin[f.origin], func(sibling *Feed) bool {
		return slices.ContainsFunc(sibling.copies, func(c *Copy) bool { return c.Whole && c.Life != r.Life && c.Seq >= r.Head })
	})
}

// Apply takes a message from upstream. The feed's ID in it is not looked at.
func (f *Feed) Apply(now time.Time, m wire.Message) {
	f.table.now = now
	switch m := m.(type) {
	case wire.Frame:
		c := f.openCopy(m.Tag)
		if c != nil {
			f.frame(now, c, m.Data)
		}
		if f.timed {
			f.measure(now, c, m)
		}
	case wire.Mark:
		f.marked(now, m)
	case wire.ReadMark:
		f.table.noteUnread(now, m)
		f.marked(now, m.Mark)
	case wire.Progress:
		newLife := m.Life != f.upstream.Life
		if f.upstream = m.Report; f.local() {
			f.keepFor(f.asked)
			f.hearEdges(now)
			f.pace.update(now, (f.AskedByPeer() || f.viewers > 0) && f.lag.now <= onPace, &f.upstream)
		} else if newLife && f.resumed && f.asked.Carry && f.recounts() {
			f.asked.From = maxSeq // so that the request is made again, from where it was meant to start
			f.table.touch(f)
		}
		f.publish()
	case wire.Begin:
		f.begin(now, m)
	case wire.End:
		if c := f.openCopy(m.Tag); c != nil {
			f.end(c, m)
		}
	case wire.Abort:
		if c := f.openCopy(m.Tag); c != nil {
			f.abort(c)
		}
	}
}

func (f *Feed) openCopy(tag wire.Tag) *Copy {
	for _, c := range f.open {
		if c.tag() == tag {
			return c
		}
	}
	return nil
}

func (f *Feed) begin(now time.Time, m wire.Begin) {
	c := f.Copy(m.Seq)
	if c != nil && c.Life != m.Life {
		c = nil
	}
	if other := f.openCopy(wire.Tag(m.Seq)); other != nil && other != c {
		f.abort(other)
	}
	switch {
	case c == nil && m.Skip > 0:
		return // it answers a request that we have since withdrawn
	case c != nil && m.Skip > len(c.Frames), f.stale(now, m.Born, f.keep):
		if c != nil {
			f.abort(c) // the frames that follow don't go on from its last
		}
		f.noteStale(now, m.Seq, m.Born)
		return
	case c == nil:
		c = &Copy{Seq: m.Seq, Life: m.Life, Born: m.Born}
		if last := f.Copy(m.Seq - 1); last != nil { // it will likely be as long
			c.Frames, c.sends = make([]media.Frame, 0, len(last.Frames)), make([]transfer, 0, len(f.requesters)-len(f.listeners))
		}
		f.add(now, c)
	case c.Dead:
		c = c.inherit()
		f.add(now, c)
	}
	c.cursor = m.Skip
	if !c.Whole && !c.Dead && !slices.Contains(f.open, c) {
		f.open = append(f.open, c)
	}
}

func (f *Feed) frame(now time.Time, c *Copy, data media.Frame) {
	if c.cursor++; c.cursor > len(c.Frames) {
		if c.Size+len(data) > maxCopyBytes || len(c.Frames) >= media.MaxGroupFrames {
			f.abort(c)
			return
		}
		c.grow(now, data)
		f.size += len(data)
		c.forward()
	}
	f.heard(now)
}

func (f *Feed) heard(now time.Time) {
	for _, l := range f.carrying {
		l.Heard(now)
	}
}

func (f *Feed) listCarrying() {
	clear(f.carrying)
	f.perFrame = footprint.List{}
	f.carrying = f.room.carrying[:0]
	for _, r := range f.listeners {
		if r.want.Carry {
			f.carrying = append(f.carrying, r.listener)
		}
	}
}

func (f *Feed) end(c *Copy, m wire.End) {
	if m.Frames != len(c.Frames) {
		f.abort(c)
		return
	}
	c.Whole, c.Short = true, m.Short
	if m.Born.Before(c.Born) {
		c.Born = m.Born
	}
	f.gotWhole(f.table.now, c)
	f.settle(c)
	f.keepLatest(c.Life)
}

// abort gives up on an unfinished copy. Its frames stay, for a resumption.
func (f *Feed) abort(c *Copy) {
	if !c.Whole && !c.Dead {
		c.Dead = true
		f.settle(c)
	}
}

func (f *Feed) settle(c *Copy) {
	if f.open = without(f.open, c); len(f.open) == 0 {
		f.room.open, f.open = [1]*Copy{}, f.room.open[:0]
	}
	c.forward()
	f.changed()
}

// publish sends the feed's report downstream if it has changed.
func (f *Feed) publish() {
	report := f.upstream
	if f.link != nil && f.link.quiet {
		report.Doubt = true
	}
	if f.local() {
		report.Lag, report.Stray, report.Slip = f.lag.now, f.stray.now, max(report.Slip, f.lag.skew)
		report.Established, report.Measured = f.pace.established, f.measured.holds(&f.lag, &f.upstream)
	}
	// Backlogs come with overload, and a report goes to every relay downstream. So a wait is news only
	// when it passes 0.2 s, 0.4 s and so on, or has halved, and watchers are told only that there is one.
	old, backlog := f.report.Backlog, f.backlog.worst(report.Backlog, f.ownWait())
	if octave(backlog.Wait) <= octave(old.Wait) && old.Wait < 2*backlog.Wait && old.Wait > 0 {
		backlog.Wait = old.Wait
	}
	report.Backlog = old
	if report == f.report && backlog == old {
		return
	}
	toAll := report != f.report || (backlog.Wait > 0) != (old.Wait > 0)
	report.Backlog = backlog
	f.report = report
	for _, r := range f.requesters {
		if r.link != nil && (toAll || r.want.Carry) {
			r.send(wire.Progress{ID: r.id, Report: report})
		}
	}
	f.changed()
}

func (f *Feed) changed() {
	for _, r := range f.listeners {
		r.listener.Changed()
	}
}

func (f *Feed) remove(r *requester) {
	f.requesters = without(f.requesters, r)
	r.stop()
	f.table.touch(f)
}
