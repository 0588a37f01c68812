package grouping

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// A keyframe within a group is a scene cut, after which the boundary still has its own, or else it restarts the interval, as at an
// advert break or the end of a looped file. Only the boundary shows which. If that has no keyframe, the grid moves, and no timestamp does:
// the group runs on to the next keyframe if that is near, and otherwise ends at the one within it. See journal/moved-keyframes.md.

const (
	// longestRunOn keeps a group within HLS's target duration, and within a player's margin beside a standby that lags.
	longestRunOn = 360 * time.Millisecond
	// briefHold is a wait that neither an edge nor a player notices.
	briefHold = 200 * time.Millisecond
	// sceneCutProof is how many groups with scene cuts show an encoder that keeps its interval.
	sceneCutProof = 2
	// gopProof is how many fragments in a row show input that comes a GOP at a time.
	gopProof = 3
)

// inner is the open group's latest keyframe, if that is not its first and may have restarted the interval.
type inner struct {
	key     time.Duration
	seen    bool
	guessed bool // there is none; see outlasts
	ran     bool // the boundary has passed, and the group runs on

	// full is where the group's latest picture ends, once it has its length and only waits to see what follows.
	full time.Duration

	held []fmp4.Sample // from that keyframe on, while they may belong to the next group
	size int
}

// beat is what a track has shown of its keyframes.
type beat struct {
	last, interval time.Duration
	several        bool // groups have had several at such an interval
	regular        bool // the last two intervals were alike

	kept  int // groups with a keyframe within them, and one on their boundary
	moves int // groups that had none there
	// outran says that a picture has followed a finished group. Where nothing shows what comes next, each group now waits to see.
	outran bool
}

func (b *beat) take(key time.Duration) {
	if interval := key - b.last; interval > 0 {
		b.last, b.interval, b.regular = key, interval, (interval-b.interval).Abs() <= jitter
	}
}

// meets reports whether keyframes come at an interval that will put one on a boundary.
func (b *beat) meets(boundary time.Duration) bool {
	left := boundary - b.last
	return b.regular && (left-max(left.Round(b.interval), b.interval)).Abs() <= min(jitter, b.interval/4)
}

// runOn is the most by which a group outlasts its length, to end at a keyframe.
func (c *Cutter) runOn() time.Duration { return min(c.length/4, longestRunOn) }

// longestWait is how long after its boundary a keyframe is awaited, which is all that a default budget allows.
func (c *Cutter) longestWait() time.Duration { return c.length * 3 / 4 }

// restarts reports whether a keyframe within a group is taken to restart the interval, with no wait for the boundary. A wrong guess
// loses nothing, but parts this source from a partner. So the feed must always have done so, unless the partner has another feed.
func (c *Cutter) restarts(t *track, key time.Duration) bool {
	if key-t.start <= c.runOn() || c.due(t)-key <= briefHold || t.beat.several || t.beat.meets(c.due(t)) {
		return false
	}
	if key < c.lastMove().start {
		return false // the sound has yet to take up the last move
	}
	return t.beat.moves > 0 && t.beat.kept == 0 || t.beat.kept < sceneCutProof && c.apart()
}

// within takes a keyframe within the open group, and reports whether it holds it. To hold each scene cut would
// make a feed come in bursts, so one whose encoder has always kept its interval is trusted to do so again, except at a cue.
func (c *Cutter) within(t *track, key fmp4.Sample) (held bool) {
	pts, boundary := key.PTS(), c.due(t)
	if t.inner.seen && t.inner.key == pts {
		return false // it has been held
	}
	t.inner = inner{key: pts, seen: !t.beat.meets(boundary)}
	if t.beat.several = t.beat.several || !t.inner.seen; !t.inner.seen || pts-t.start <= c.runOn() {
		return false
	}
	if t.beat.kept >= sceneCutProof && t.beat.moves == 0 && boundary-pts > briefHold && !c.cued(pts) {
		return false
	}
	t.inner.held, t.inner.size = []fmp4.Sample{key}, heldSize(key)
	return true
}

// outlasts takes the picture that gives a group its length, and reports whether the next keyframe may be later, as when an encoder
// draws out its interval before a splice, or counts only the pictures that it has not dropped.
func (c *Cutter) outlasts(t *track, s fmp4.Sample) bool {
	mayHideKey := s.Length() > t.rate.usual*7/4 && !t.references.Counts()
	doubtful := t.rate.pause && !t.rate.varies || t.beat.outran
	if t.inner.seen || t.spoilt || !t.predicts || mayHideKey || !s.More && (!doubtful || c.gops >= gopProof) {
		return false
	}
	t.inner = c.putOff(t)
	return true
}

// putOff stands in for a keyframe within the open group, from which the next would be the latest that can be awaited.
func (c *Cutter) putOff(t *track) inner {
	return inner{key: t.start + c.longestWait(), seen: true, guessed: true}
}

// makesUp reports whether a keyframe that is late for its boundary is the first picture since, as when its encoder has had to skip some.
func (t *track) makesUp(s fmp4.Sample) bool {
	return s.Key && !s.Lost && !s.Break && (t.adjacent || t.open) && t.predicts && t.rate.declared != ConstantRate
}

// takeGOP reports whether the input comes a GOP at a time, given its latest fragment. The next then begins with a keyframe,
// and is too long in coming to wait for, so a feed that is known to restart its interval has its group ended here.
func (c *Cutter) takeGOP(samples []fmp4.Sample) bool {
	t, pictures := c.lead, 0
	var end time.Duration
	for _, s := range samples {
		if c.tracks[s.Track.ID] != t {
			continue
		}
		if pictures++; pictures == 1 && !s.Key {
			c.gops = 0
			return false
		}
		length := s.Length()
		if t.reorders { // a picture is then stretched over a gap that was shown before it
			length = min(length, t.frame)
		}
		end = max(end, s.PTS()+length)
	}
	if pictures > 1 {
		c.gops, c.gopEnd = c.gops+1, end
	}
	if pictures < 2 || c.gops < gopProof {
		return false
	}
	switch {
	case !c.locked || !t.open || t.spoilt:
	case t.inner.ran, t.inner.guessed && end-c.due(t) > tolerance(t.frame, c.length):
		c.move(t, grid{t.seq + 1, end, c.length})
		t.inner = inner{}
	case t.beat.moves > 0 && c.hasShortGOP():
		c.moveToGOP()
	}
	return true
}

// hasShortGOP reports whether the open group is one fragment that ends before the boundary, in a feed that has had no scene cut.
func (c *Cutter) hasShortGOP() bool {
	t := c.lead
	return c.gops >= gopProof && c.locked && t.open && !t.spoilt && (!t.inner.seen || t.inner.guessed) && t.beat.kept == 0 && !t.beat.several &&
		c.gopEnd-t.start > c.runOn() && c.due(t)-c.gopEnd > t.frame*3/4
}

func (c *Cutter) moveToGOP() {
	c.move(c.lead, grid{c.lead.seq + 1, c.gopEnd, c.length})
	c.former[len(c.former)-1].start, c.lead.inner = c.gopEnd, inner{} // its sound has come with it
}

// endShortGOP takes word that the boundary has passed with no other fragment. A scene cut would have had one end there.
func (c *Cutter) endShortGOP() error {
	if !c.hasShortGOP() {
		return nil
	}
	seq, decoded := c.lead.seq, c.lead.dts
	c.moveToGOP()
	for _, t := range c.tracks {
		if t.open && t.seq == seq && t.dts+t.last >= decoded-maxReorder {
			if err := t.finish(); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasFirstGOP reports whether the first search holds one fragment of pictures, which may be a whole group.
func (c *Cutter) hasFirstGOP() bool {
	return !c.locked && c.gops == 1 && c.lead.seq < 0 && len(c.keys) == 1 && c.lead.even() && (c.gopEnd-c.keys[0]-c.length).Abs() <= tolerance(c.lead.frame, c.length) &&
		c.lead.dts < c.gopEnd
}

// endFirstGOP takes that fragment's end for the next keyframe, which would come too late for viewers.
func (c *Cutter) endFirstGOP() error {
	held := c.held
	key := held[slices.IndexFunc(held, func(s fmp4.Sample) bool { return s.Key && c.tracks[s.Track.ID] == c.lead })]
	c.keys = append(c.keys, c.gopEnd)
	g, ok := c.find(key)
	if !ok {
		c.keys = c.keys[:1]
		return nil
	}
	return cmp.Or(c.lock(g), c.finishWhole(held, false))
}

// hold takes a picture that follows a keyframe which is held.
func (c *Cutter) hold(t *track, s fmp4.Sample) error {
	in := &t.inner
	in.held, in.size = append(in.held, s), in.size+heldSize(s)
	next := s // no keyframe can be sooner than this
	if next.DTS += int64(s.Duration); !t.even() || s.Length() > t.longStep() {
		next = s
	}
	passed := c.passes(t, next)
	if passed && !s.Key && c.mayMove(t) {
		c.move(t, grid{t.seq + 1, in.key, c.length})
	}
	if passed && !s.Key && t == c.lead && t.spoilt && t.lostUntil <= in.held[0].Track.Time(in.held[0].DTS) {
		return c.searchFromHeld(t)
	}
	opens := (in.key - c.due(t)).Abs() <= rounding
	if !opens && !s.Key && in.size <= media.MaxGroup && !passed {
		t.out.Holding(s)
		return nil
	}
	return c.release(t)
}

// searchFromHeld gives up a group that lost pictures before the keyframe that is held, and whose boundary has none. The next may begin there.
func (c *Cutter) searchFromHeld(t *track) error {
	held := t.inner.held
	err := c.missed(t, held[0])
	for i := 1; err == nil && i < len(held); i++ {
		err = c.sample(t, held[i])
	}
	return err
}

// release cuts what is held, by the grid as it now is.
func (c *Cutter) release(t *track) error {
	held := t.inner.held
	if t.inner.held = nil; len(held) == 0 {
		return nil
	}
	err := c.picture(t, held[0], false)
	for i := 1; err == nil && i < len(held); i++ {
		err = c.sample(t, held[i])
	}
	return err
}

// passes reports whether a picture is beyond the time at which the next group should have begun.
func (c *Cutter) passes(t *track, s fmp4.Sample) bool {
	return s.PTS() > c.due(t)+tolerance(t.gap(c.length), c.length)
}

// mayMove reports whether a boundary that has passed really had no keyframe, so that the grid must follow the one before it.
// After a loss the keyframes are sought anew, since that may have hidden a step in the times.
func (c *Cutter) mayMove(t *track) bool {
	return t == c.lead && t.inner.seen && !t.spoilt && (t.inner.ran || t.lostUntil < t.startDTS+c.length-t.frame/2)
}

// runsOn moves the boundary of the open group, if a picture shows that the next keyframe is not there.
func (c *Cutter) runsOn(t *track, s fmp4.Sample) {
	if t.open && !t.inner.seen && t.predicts && c.passes(t, s) { // its pictures are too uneven for outlasts to have foreseen that
		t.inner = c.putOff(t)
	}
	switch pts := s.PTS(); {
	case s.Key && t == c.lead && t.adjacent && !t.lossy && !s.Lost && c.justOff(t, pts):
		c.move(t, grid{t.seq + 1, pts, c.length})
	case !t.open:
	case s.Key && t == c.lead && c.unsettled && c.isFirstOfSeveral(t, pts):
		c.move(t, grid{t.seq + 1, pts, c.length})
		c.unsettled = false
	case s.Key && t == c.lead && t.seq == c.lastMove().seq && c.guessed && (pts-c.lastMove().start).Abs() <= jitter:
		t.beat.kept, t.beat.moves, c.guessed = t.beat.kept+1, t.beat.moves-1, false // it was a scene cut after all
	case s.Key && t == c.lead && t.predicts && !t.spoilt && !s.Lost && !t.inner.ran && c.restarts(t, pts):
		c.move(t, grid{t.seq + 1, pts, c.length})
		c.guessed = true
	case !c.mayMove(t):
	case s.Key && (t.inner.ran || c.passes(t, s)):
		c.move(t, grid{t.seq + 1, pts, c.length})
	case !t.inner.ran && c.passes(t, s):
		c.move(t, grid{t.seq, t.inner.key, c.length})
		t.inner.ran = true
	}
}

// justOff reports whether a keyframe that follows a finished group is near its boundary, but not on it.
func (c *Cutter) justOff(t *track, key time.Duration) bool {
	off := (key - c.due(t)).Abs()
	return off > tolerance(t.gap(c.length), c.length) && off <= c.runOn()
}

// isFirstOfSeveral reports whether a keyframe is within a group, and is the one at which a receiver that starts now would cut. See fit.
func (c *Cutter) isFirstOfSeveral(t *track, key time.Duration) bool {
	clock, boundary := grid{length: c.length}, c.due(t)
	return boundary-key > jitter && t.beat.meets(boundary) && clock.at(key+slack) != clock.at(key-t.beat.interval+slack)
}

// move turns to a grid whose next boundary is elsewhere. Sound may be ahead of its picture or behind it,
// so it keeps that boundary, and takes up the next: two sources then cut it alike.
func (c *Cutter) move(t *track, g grid) {
	const kept = 8 // more moves than fit between two tracks of a feed
	if c.lastMove().seq != t.seq+1 {
		c.former = append(c.former[max(len(c.former)+1-kept, 0):], grid{t.seq + 1, c.due(t), c.length})
		t.proof.run-- // this group shows nothing of the encoder's interval
		c.log.Info("the keyframes have moved, and the groups follow them", "track", t.name, "group", t.seq)
	}
	c.grid, c.unsettled, c.guessed = g, true, false
	for _, each := range c.tracks {
		each.beat.moves++
	}
}

// lastMove returns the grid from before the latest move, which has no length if there has been none.
func (c *Cutter) lastMove() grid {
	if len(c.former) == 0 {
		return grid{}
	}
	return c.former[len(c.former)-1]
}
