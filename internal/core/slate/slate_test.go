package slate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	s, ms       = time.Second, time.Millisecond
	period      = 2 * s
	frameEvery  = 100 * ms
	groupFrames = int(period / frameEvery)
)

var epoch = time.Unix(1e9, 0)

// edge is the fillers of a picture and its sound, between two splicers each that are as plain as can be.
type edge struct {
	t       *testing.T
	now     time.Duration
	channel Channel
	tracks  [2]*track

	sourceDown, slateDown bool
	slateAhead            media.Seq // its numbers are, of the source's
}

type track struct {
	*edge
	*Filler
	real, slate sender
	lacking     bool // the slate has nothing for it

	isOpen       bool
	cuts         int
	got          []*media.Group
	told         contract.Condition
	renumberings int
	next         media.Seq // the least that may come
}

// sender stands for a splicer, and its source.
type sender struct {
	sink  contract.Sink
	name  string
	lag   time.Duration
	ahead media.Seq
	next  int // frame
	group *media.Group
	heard time.Duration
}

func newEdge(t *testing.T, sourceLag, soundLag time.Duration) *edge {
	e := &edge{t: t, now: time.Minute}
	for i := range e.tracks {
		k := &track{edge: e}
		k.Filler = New(e.time(), &e.channel, k, Programme)
		k.real = sender{sink: k.Real(), name: "main", lag: sourceLag + time.Duration(i)*soundLag, next: int(e.now / frameEvery)}
		k.real.sink.Info(media.Info{Timescale: 1000, Timing: media.Timing{Period: period}})
		e.tracks[i] = k
	}
	e.play(2 * period)
	return e
}

func (e *edge) time() time.Time { return epoch.Add(e.now) }

func (e *edge) take(on bool) { e.channel.SetTaken(e.time(), on) }

func (e *edge) play(d time.Duration) {
	for end := e.now + d; e.now < end; e.now += 10 * ms {
		e.step(true)
	}
}

func (e *edge) step(readsSlate bool) {
	for _, k := range e.tracks {
		k.Begin(e.time())
		if k.real.send(e.now, e.sourceDown); readsSlate && k.slate.sink != nil {
			k.slate.send(e.now, e.slateDown || k.lacking)
		}
		hears := func(k *track) bool { return e.now-k.real.heard < 300*ms }
		picture := k != e.tracks[0] && hears(e.tracks[0])
		wanted, _ := k.Step(Facts{
			Offered: true, Lacks: k.lacking, SlateHeard: epoch.Add(k.slate.heard), Live: true, Frames: hears(k), InTime: hears(k),
			PictureComing: picture, Picture: picture && !e.tracks[0].OnAir(),
		})
		if wanted && k.slate.sink == nil {
			from, _ := k.Next()
			k.slate = sender{sink: k.Slate(), name: media.Slate, lag: 50 * ms, ahead: e.slateAhead, next: int(from) * groupFrames}
		} else if !wanted && k.slate.sink != nil {
			k.slate = sender{}
			k.DropSlate()
		}
	}
}

// pause stops the relay. It then reads the source's socket some time before the slate's.
func (e *edge) pause(d time.Duration) {
	e.now += d
	for _, k := range e.tracks {
		k.Woke(e.time(), d)
	}
	for end := e.now + 100*ms; e.now < end; e.now += 10 * ms {
		e.step(false)
	}
}

// send gives what is due. A sender that has been down goes on at its next group.
func (d *sender) send(now time.Duration, down bool) {
	for ; time.Duration(d.next+1)*frameEvery+d.lag <= now; d.next++ {
		seq, i := d.ahead+media.Seq(d.next/groupFrames), d.next%groupFrames
		if down || i > 0 && (d.group == nil || d.group.Seq != seq || len(d.group.Frames) != i) {
			continue
		}
		if i == 0 {
			if d.group != nil {
				d.sink.Cut()
			}
			d.group = &media.Group{Seq: seq, Born: epoch.Add(time.Duration(seq-d.ahead)*period + d.lag), Source: d.name}
			d.sink.Open(seq, d.group.Born)
		}
		d.group.Frames, d.heard = append(d.group.Frames, media.Frame(d.name)), now
		if d.sink.Append(media.Frame(d.name)); i == groupFrames-1 {
			d.sink.Deliver(d.group)
			d.group = nil
		}
	}
}

func (k *track) Open(media.Seq, time.Time) {
	if k.isOpen || k.told > contract.CutOff {
		k.t.Errorf("a group was opened beside another, or while the track was stopped")
	}
	k.isOpen = true
}

func (k *track) Cut() { k.isOpen, k.cuts = false, k.cuts+1 }

func (k *track) Deliver(g *media.Group) {
	if !k.isOpen || g.Seq < k.next {
		k.t.Errorf("group %d was not open, or is out of order", g.Seq)
	}
	k.isOpen, k.got, k.next = false, append(k.got, g), g.Seq+1
}

func (k *track) Signal(c contract.Condition, _ string) {
	if k.told = c; c == contract.Renumbered {
		k.renumberings, k.next = k.renumberings+1, 0
	}
}

func (*track) Info(media.Info)    {}
func (*track) Append(media.Frame) {}
func (*track) Failover()          {}
func (*track) Lapsed(bool)        {}

// story returns the sources in turn, with "skip" where a number is missing.
func (k *track) story() string {
	var sources []string
	for i, g := range k.got {
		if i > 0 && g.Seq != k.got[i-1].Seq+1 {
			sources = append(sources, "skip")
		}
		sources = append(sources, g.Source)
	}
	return strings.Join(slices.Compact(sources), " ")
}

// want checks that both tracks had a story, changed at the same numbers, and had nothing cut.
func (e *edge) want(story string) {
	e.t.Helper()
	picture, sound := e.tracks[0], e.tracks[1]
	for i, k := range e.tracks {
		if k.story() != story || k.cuts > 0 {
			e.t.Errorf("track %d had %q with %d cuts, not %q", i, k.story(), k.cuts, story)
		}
	}
	for i := range min(len(picture.got), len(sound.got)) {
		if a, b := picture.got[i], sound.got[i]; a.Source != b.Source {
			e.t.Errorf("group %d has the picture of %s and the sound of %s", a.Seq, a.Source, b.Source)
		}
	}
}

// sweep runs a story with random lags. It may draw more times.
func sweep(t *testing.T, story func(e *edge, upTo func(time.Duration) time.Duration)) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))).Truncate(10 * ms) }
			e := newEdge(t, upTo(300*ms), upTo(600*ms))
			e.play(upTo(period))
			story(e, upTo)
		})
	}
}

func TestTakesAndTheirEndsComeBetweenGroupsOnAllTracksAtOnce(t *testing.T) {
	sweep(t, func(e *edge, upTo func(time.Duration) time.Duration) {
		for _, on := range []bool{true, false, true, false} {
			e.take(on)
			e.play(5*s + upTo(8*s))
		}
		e.want("main slate main slate main")
	})
}

func TestASourceReturnsBetweenGroups(t *testing.T) {
	sweep(t, func(e *edge, upTo func(time.Duration) time.Duration) {
		e.sourceDown = true
		e.play(8*s + upTo(period))
		for _, k := range e.tracks {
			k.cuts, k.got = 0, k.got[len(k.got):] // the source's last was cut for its fault
		}
		e.play(period)
		e.sourceDown = false
		e.play(8 * s)
		for i, k := range e.tracks {
			if k.story() != "slate main" || k.cuts > 0 {
				e.t.Errorf("track %d had %q with %d cuts", i, k.story(), k.cuts)
			}
		}
	})
}

func TestARelaysOwnPauseLetsNoProgrammeThrough(t *testing.T) {
	sweep(t, func(e *edge, upTo func(time.Duration) time.Duration) {
		e.take(true)
		for range 5 {
			e.play(5*s + upTo(period))
			e.pause(100*ms + upTo(5*s))
		}
		e.play(5 * s)
		for _, k := range e.tracks {
			if _, after, _ := strings.Cut(k.story(), "slate"); strings.Contains(after, "main") {
				e.t.Errorf("viewers had %q", k.story())
			}
		}
	})
}

func TestASlateThatIsAwayForAMomentCostsAGroupAndShowsNoProgramme(t *testing.T) {
	sweep(t, func(e *edge, _ func(time.Duration) time.Duration) {
		e.take(true)
		e.play(3*period - e.now%period + 500*ms)
		e.slateDown = true
		e.play(s)
		e.slateDown = false
		if e.play(6 * s); e.tracks[0].story() != "main slate skip slate" {
			e.t.Errorf("viewers had %q", e.tracks[0].story())
		}
	})
}

func TestTheProgrammeReturnsInTimeOnceATakenSlateHasFailed(t *testing.T) {
	sweep(t, func(e *edge, _ func(time.Duration) time.Duration) {
		e.take(true)
		e.play(6 * s)
		e.slateDown = true
		died := e.time()
		e.play(3 * s)
		k := e.tracks[0]
		if last := k.got[len(k.got)-1]; last.Source != "main" || last.Born.Add(period).Before(died.Add(-frameEvery)) || !k.Failed() {
			e.t.Errorf("viewers had %q, and the alarm is %v", k.story(), k.Failed())
		}
		e.slateDown = false
		if e.play(7 * s); !strings.HasSuffix(k.story(), "main slate") || k.Failed() {
			e.t.Errorf("when it was back viewers had %q, and the alarm is %v", k.story(), k.Failed())
		}
	})
}

func TestATrackThatATakenSlateLacksIsUnavailable(t *testing.T) {
	e := newEdge(t, 0, 0)
	for _, k := range e.tracks {
		k.lacking = true
	}
	k := e.tracks[0]
	e.take(true)
	had := len(k.got)
	if e.play(10 * s); len(k.got) > had+1 || k.told != contract.Unavailable {
		t.Errorf("%d more groups came, and the condition is %v", len(k.got)-had, k.told)
	}
	e.take(false)
	if e.play(3 * s); k.story() != "main skip main" || k.told != contract.Flowing {
		t.Errorf("afterwards viewers had %q, and the condition is %v", k.story(), k.told)
	}
}

// HLS fetches a source's past by itself.
func TestGroupsSayForAsLongAsAnyBudgetThatTheyFollowATake(t *testing.T) {
	e := newEdge(t, 0, 0)
	follows := func() bool { return e.tracks[0].got[len(e.tracks[0].got)-1].FollowsTake }
	before := follows()
	e.take(true)
	e.play(6 * s)
	e.take(false)
	e.play(6 * s)
	after := follows()
	if e.play(media.MaxBudget); before || !after || follows() {
		t.Errorf("they said %v before, %v after, and %v long after", before, after, follows())
	}
}

func TestATakenSlateThatIsSlowToFollowNewNumbersStillKeepsTheProgrammeOff(t *testing.T) {
	e := newEdge(t, 0, 0)
	e.take(true)
	e.play(6 * s)
	for _, k := range e.tracks {
		k.slate.sink = unusable{}
	}
	if e.play(5 * s); e.tracks[0].story() != "main slate" {
		t.Errorf("viewers had %q", e.tracks[0].story())
	}
}

// unusable stands for a splicer that hears frames, and passes none on.
type unusable struct{ contract.Sink }

func (unusable) Open(media.Seq, time.Time) {}
func (unusable) Append(media.Frame)        {}
func (unusable) Deliver(*media.Group)      {}

// That is how it is beside a stock source, which states no times.
func TestATakenSlateThatNeverFollowsItsChannelPlaysOnItsOwnCount(t *testing.T) {
	sweep(t, func(e *edge, _ func(time.Duration) time.Duration) {
		e.play(2 * keepFor) // for the slate that the start brought to go
		e.slateAhead = 1e6
		e.take(true)
		e.play(10 * s)
		e.take(false)
		e.play(8 * s)
		for i, k := range e.tracks {
			if k.story() != "main skip slate skip main" || k.renumberings != 2 {
				e.t.Errorf("track %d had %q, and was renumbered %d times", i, k.story(), k.renumberings)
			}
		}
	})
}

// Links come back one by one, and the source's first brings the group that it has just finished.
func TestAnEdgeThatWasCutOffGivesATakenSlateTimeToReturn(t *testing.T) {
	sweep(t, func(e *edge, upTo func(time.Duration) time.Duration) {
		signal := func(c contract.Condition) {
			for _, k := range e.tracks {
				k.real.sink.Signal(c, "")
			}
		}
		e.take(true)
		e.play(6 * s)
		signal(contract.CutOff)
		for end := e.now + 2*s + upTo(period); e.now < end; e.now += 10 * ms {
			for _, k := range e.tracks {
				k.Begin(e.time())
				k.Step(Facts{SlateHeard: epoch.Add(k.slate.heard)})
			}
		}
		signal(contract.Flowing)
		for end := e.now + upTo(1800*ms); e.now < end; e.now += 10 * ms {
			e.step(false)
		}
		e.play(6 * s)
		for _, k := range e.tracks {
			if _, after, _ := strings.Cut(k.story(), "slate"); strings.Contains(after, "main") {
				e.t.Errorf("viewers had %q", k.story())
			}
		}
	})
}
