package viewer

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// track is the port.Sink of one spliced track, shared by all its viewers.
type track struct {
	hub     *Hub
	key     trackKey
	isState bool
	poked   chan struct{}
	dropped chan struct{}

	// Guarded by Hub.mu.
	demand    port.Demand
	holds     map[time.Duration]int // by budget
	lingering *time.Timer
	asked     time.Time // when it was started, while it is unproven
	asker     *guesser  // and by whom

	audience audience
	classes  map[tariff]*room.Class // guarded by meter.mu
	size     atomic.Int64           // of the latest group
	period   atomic.Int64           // as in view
	batch    atomic.Int64           // the most bytes that go ahead in one write
	taps     atomic.Int32

	// The core waits for mu, so nothing slow is done under it.
	mu          sync.RWMutex
	budget      time.Duration // the largest among the holders
	earlier     time.Duration // what that was
	budgetAt    time.Time     // until then
	source      media.Info    // of the source that supplies the track now
	rhythm      rhythm
	view        view
	gaps        gaps
	interrupted bool // it has been unavailable since its latest group
	pinned      int  // dropped groups that the array under view.groups still refers to
}

// view is a track at one moment. A copy stays valid: the slices in it are only
// ever appended to or replaced.
type view struct {
	info      media.Info           // Timescale is 0 until it is known
	groups    []*media.Group       // rising; those within the budget, and always the latest
	joined    func() []media.Frame // the latest one's frames in one buffer, made when first needed; nil if it is small
	open      opening
	condition port.Condition
	detail    string
	lapsedAt  time.Time     // see port.Sink; zero while the condition holds for everybody
	tooLongAt time.Duration // the budget that the core found too short
	epoch     uint64        // rises when the numbering changes

	period       time.Duration // of the groups; 0 until it is known
	steady       bool          // they keep to it
	unstamped    bool          // the latest one's frames bear their arrival times
	wholeAt      time.Time     // when the latest group came
	usuallyWhole time.Time     // and when it would have come without a fault, if that is earlier
	resumesWith  lite.Bound    // the first group to end after a fault, if that is not the second copy
	failedAt     time.Time     // about when its first source failed, if one did
	failoverAt   time.Time     // the last frame before a failover, until a group has ended after that
	due          time.Time     // when the next group should be whole
	rate         float64       // bit/s
	// changed is closed when anything but the open group changes.
	changed chan struct{}
}

// opening is one attempt at a group. Attempts are numbered from 1; 0 means none is open.
type opening struct {
	attempt   uint64
	seq       media.Seq
	born      time.Time
	frames    []media.Frame
	batches   []batch
	unbatched int // bytes after the last of those

	grewAt    time.Time
	attempts  uint64 // so far, open or not
	lastCut   uint64 // the latest attempt that was cut
	lastWhole uint64 // and the latest that became whole
	// The first to be cut since the last whole group had last grown at cutAt, and was cut at cutBy.
	// Its source failed between the two.
	cutAt, cutBy time.Time
}

func (v *view) latest() *media.Group {
	if len(v.groups) == 0 {
		return nil
	}
	return v.groups[len(v.groups)-1]
}

// from returns the whole groups numbered seq and above.
func (v *view) from(seq media.Seq) []*media.Group {
	i, _ := slices.BinarySearchFunc(v.groups, seq, func(g *media.Group, seq media.Seq) int { return cmp.Compare(g.Seq, seq) })
	return v.groups[i:]
}

func newTrack(h *Hub, key trackKey, budget time.Duration) *track {
	t := &track{
		hub: h, key: key, isState: h.edge.IsState(key.name),
		poked: make(chan struct{}, 1), dropped: make(chan struct{}),
		holds: make(map[time.Duration]int), budget: budget, gaps: gaps{}, classes: map[tariff]*room.Class{},
		rhythm: rhythm{started: time.Now()},
		view:   view{changed: make(chan struct{})},
	}
	t.batch.Store(batchSize)
	return t
}

func (t *track) look() view {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.view
}

// lookAs is look for a request that was made at some time.
func (t *track) lookAs(asked time.Time) view {
	v := t.look()
	if !v.lapsedAt.IsZero() && !asked.Before(v.lapsedAt) {
		v.condition, v.detail = port.Unavailable, "no source of this channel can be reached"
	}
	return v
}

func (t *track) poke() {
	select {
	case t.poked <- struct{}{}:
	default:
	}
}

// change applies an edit that every viewer must hear of.
func (t *track) change(edit func(*view)) {
	t.mu.Lock()
	edit(&t.view)
	close(t.view.changed)
	t.view.changed = make(chan struct{})
	t.mu.Unlock()
	t.audience.allDue.Store(true)
	t.poke()
}

// progress applies an edit of the open group, which only viewers of early frames, or with a head start, see at once.
func (t *track) progress(edit func(*opening)) {
	t.mu.Lock()
	edit(&t.view.open)
	headStarts := !t.view.failoverAt.IsZero()
	t.mu.Unlock()
	if (headStarts || t.audience.takers[early].Load() > 0) && !t.audience.framesDue.Swap(true) {
		t.poke()
	}
}

func (o *opening) close() { o.attempt, o.frames, o.batches, o.unbatched = 0, nil, nil, 0 }

func (o *opening) cut() {
	if o.attempt != 0 {
		if o.lastCut = o.attempt; o.cutAt.IsZero() {
			o.cutAt, o.cutBy = o.grewAt, time.Now()
		}
	}
	o.close()
}

// Info implements port.Sink.
func (t *track) Info(info media.Info) {
	t.change(func(v *view) {
		if t.source = info; v.info.Timescale == 0 || v.epoch > 0 && len(v.groups) == 0 {
			v.info = info
		}
	})
}

// Open implements port.Sink.
func (t *track) Open(seq media.Seq, born time.Time) {
	t.progress(func(o *opening) {
		o.cut()
		o.attempts++
		o.attempt, o.seq, o.born, o.grewAt = o.attempts, seq, born, time.Now()
		if last := t.view.latest(); last != nil { // it will likely be as long
			o.frames = make([]media.Frame, 0, len(last.Frames))
		}
	})
}

// Append implements port.Sink.
func (t *track) Append(f media.Frame) {
	var closed bool
	t.progress(func(o *opening) { closed = o.add(f, int(t.batch.Load())) })
	if closed && t.audience.takers[ahead].Load() > 0 && !t.audience.batchDue.Swap(true) {
		t.poke()
	}
}

// Cut implements port.Sink.
func (t *track) Cut() { t.progress((*opening).cut) }

// Deliver implements port.Sink.
func (t *track) Deliver(g *media.Group) {
	now := time.Now()
	t.size.Store(int64(g.Size))
	t.change(func(v *view) {
		v.open.lastWhole = v.open.attempt
		v.open.close()
		if v.joined = nil; g.Size > smallGroup { // a smaller one is copied for each viewer anyway
			v.joined = joinOnce(g.Frames)
		}
		if t.isState {
			v.groups = []*media.Group{g}
			return
		}
		previous := v.latest()
		v.noteFailover(g, previous, now)
		v.settleFailover(g)
		t.rhythm.observe(g, previous, t.source.Period, v.info, now)
		v.wholeAt, v.period, v.due, v.rate = now, t.rhythm.period, t.rhythm.due, t.rhythm.rate
		t.period.Store(int64(v.period))
		v.steady, v.unstamped = t.source.Steady, t.source.Unstamped
		v.groups = append(t.dropOld(now, v.groups), g)
		t.noteGap(v.groups, previous)
	})
}

// noteFailover records how a fault has changed the timing of g, which has just become whole.
func (v *view) noteFailover(g, previous *media.Group, now time.Time) {
	// A standby seems to end its groups later than it does, by its distance from its ingress.
	const unseenDelay = 40 * time.Millisecond
	earlierFault := v.failedAt
	v.usuallyWhole, v.failedAt = now, time.Time{}
	if previous == nil {
		return
	}
	if g.Seq == previous.Seq+1 {
		v.usuallyWhole = earlier(now, v.due)
	}
	if cut := v.open.cutAt; !cut.IsZero() {
		v.failedAt = cut
		// The source had failed by the time it was cut, and before its next frame was due. Both are later here by its frames' way.
		nextFrame := cut.Add(max(v.period/time.Duration(max(len(g.Frames), 1)), 2*unseenDelay))
		way := min(max(v.due.Sub(previous.Born)-previous.Lag-2*v.period, 0), unseenDelay)
		ended := g.Born.Add(g.Lag + v.period + way)
		if ended.Sub(v.open.cutBy) <= unseenDelay && ended.Before(nextFrame) { // the standby may have ended g already
			v.resumesWith = lite.At(g.Seq + 1)
		}
	} else if g.Source != previous.Source {
		v.failedAt = v.wholeAt
	} else if v.resumesWith == lite.At(g.Seq) {
		v.failedAt = earlierFault
	}
	v.open.cutAt = time.Time{}
}

// dropOld returns the groups that are within the budget, and that the relay has memory for.
func (t *track) dropOld(now time.Time, groups []*media.Group) []*media.Group {
	oldest := t.budget
	if horizon := t.hub.horizon; horizon != nil {
		oldest = min(oldest, horizon())
	}
	for len(groups) > 0 && now.Sub(groups[0].Born) > oldest {
		groups = groups[1:]
		t.pinned++
	}
	// Views share the array, so only a copy lets dropped groups go. That is put off
	// until they are an eighth of it, since a track may hold 1,500.
	if t.pinned*8 > len(groups) {
		groups, t.pinned = slices.Clip(groups), 0
	}
	return groups
}

// Signal implements port.Sink.
func (t *track) Signal(c port.Condition, detail string) {
	t.change(func(v *view) {
		v.condition, v.detail, v.tooLongAt, v.lapsedAt = c, detail, t.judgedBudget(), time.Time{}
		if c == port.Unavailable && !t.isState {
			t.interrupted = true
			t.hub.directory.outages.note(t.key, v, time.Now())
		}
		if c == port.Renumbered {
			v.epoch++
			v.groups, v.joined, v.info = nil, nil, t.source
			v.open.cut()
			clear(t.gaps)
			t.rhythm = rhythm{started: time.Now()}
		}
	})
}

// Lapsed implements port.Sink.
func (t *track) Lapsed(lapsed bool) {
	t.change(func(v *view) {
		if v.lapsedAt = (time.Time{}); lapsed {
			v.lapsedAt = time.Now()
		}
	})
}
