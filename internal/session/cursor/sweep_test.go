package cursor_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

var seeds = flag.Uint64("seeds", 3000, "how many viewers to draw")

const (
	period         = 2 * time.Second
	frames, groups = 20, 20
	tick           = period / frames
	// From group calmFrom on, every line is quick.
	calmFrom = 10
)

var (
	start   = time.Unix(1e9, 0)
	payload = slices.Repeat([]media.Frame{make(media.Frame, 37_500)}, frames)
	size    = frames * len(payload[0])
)

// run is one viewer, whose source fails once, with a cursor.Host that has no troubles.
type run struct {
	cursor.Cursor
	track  fanout.View
	now    time.Time
	ticks  int // that the track has played
	failAt int // the tick
	news   bool

	lines            [calmFrom]float64 // times the bitrate, in each period
	drained, givenUp time.Time         // when the line will have carried all that was written, and all before the last GiveUp
	has              int               // frames of the group under way
	got              []media.Seq
	heard            time.Time // the last group or signal
	faults           []string
}

func (*run) Starved() bool                  { return false }
func (*run) PausedSince(time.Time) bool     { return false }
func (*run) OverflowedSince(time.Time) bool { return false }
func (*run) StormedSince(time.Time) bool    { return false }
func (*run) ResumeTime() time.Duration      { return 0 }
func (r *run) Cleared() bool                { return !r.now.Before(r.givenUp) }
func (r *run) MinRTT() time.Duration        { return r.Line.RTT }

func (r *run) fault(format string, args ...any) {
	r.faults = append(r.faults, fmt.Sprintf("at %v ", r.now.Sub(start))+fmt.Sprintf(format, args...))
}

func (r *run) nextTick() time.Time { return start.Add(time.Duration(r.ticks+1) * tick) }

// play brings the track up to now.
func (r *run) play() {
	v, o := &r.track, &r.track.Open
	for at := r.nextTick(); !at.After(r.now); at = r.nextTick() {
		seq, n := r.ticks/frames, r.ticks%frames+1
		if r.ticks++; n == 1 {
			o.Attempt, o.Seq, o.Born = uint64(2*seq+1), media.Seq(seq), at.Add(-tick)
		}
		if r.ticks == r.failAt {
			o.LastCut, o.Attempt, o.CutAt, v.FailoverAt = o.Attempt, o.Attempt+1, at, at
		}
		if o.Frames, r.news = payload[:n], true; n%3 == 0 {
			o.Batches = append(o.Batches, fanout.Batch{End: n, Size: 3 * len(payload[0])})
		}
		if n == frames {
			v.Groups = append(v.Groups, &media.Group{Seq: o.Seq, Born: o.Born, Frames: payload, Size: size})
			v.Period, v.WholeAt, v.UsuallyWhole, v.Due, v.FailedAt, v.FailoverAt = period, at, at, at.Add(period), o.CutAt, time.Time{}
			*o = fanout.Opening{LastCut: o.LastCut, LastWhole: o.Attempt}
		}
	}
}

func (r *run) write(a *cursor.Action) cursor.Outcome {
	line := 10.0
	if i := r.now.Sub(start) / period; i < calmFrom {
		line = r.lines[i]
	}
	r.drained = r.now.Add(max(r.drained.Sub(r.now), 0) + time.Duration(float64(period)*float64(a.Size)/float64(size)/line))
	switch r.has += len(a.Frames); {
	case a.Kind == cursor.Write && (a.Then == cursor.LeaveOpen || a.Then == cursor.End):
	case r.drained.Add(r.Line.RTT).After(a.At):
		r.now = a.At
		return cursor.TimedOut
	default:
		r.now = r.drained.Add(r.Line.RTT)
	}
	return cursor.Done
}

// hear takes a group's end or a signal, and returns when it arrives.
func (r *run) hear() time.Time {
	at := r.now.Add(max(r.drained.Sub(r.now), 0) + r.Line.RTT/2)
	if r.Delivery == fanout.Whole && r.OwedSignal() && at.Sub(r.heard) > 10*time.Second {
		r.fault("nothing came for %v", at.Sub(r.heard))
	}
	r.heard = at
	return at
}

func (r *run) pass(p *cursor.Parcel, heldUntil time.Time) {
	budget := r.Terms.MaxLatency
	if age := r.hear().Sub(p.Born); !r.Notices && age > budget || heldUntil.Sub(p.Born) > budget {
		r.fault("group %d came at the age of %v", p.Seq, age)
	}
	if r.has != frames || len(r.got) > 0 && p.Seq <= slices.Max(r.got) {
		r.fault("group %d came with %d frames", p.Seq, r.has)
	}
	r.has, r.got = 0, append(r.got, p.Seq)
}

func (r *run) turn(t *cursor.Turn) {
	t.Clear()
	t.View, r.news = r.track, false
	for actions := t.Begin(&r.Cursor, r, 0, r.now); len(actions) > 0; {
		a := &actions[0]
		switch actions = actions[1:]; a.Kind { //nolint:exhaustive // the rest change nothing here
		case cursor.Write, cursor.Pad:
			if a.Kind == cursor.Write && t.Parcel.Group == nil && r.Delivery == fanout.Whole && !r.Notices {
				r.fault("a stock player was sent a part of an open group")
			}
			outcome := r.write(a)
			actions = t.Wrote(outcome, r.now)
		case cursor.Pass:
			r.pass(&t.Parcel, a.At)
		case cursor.Cut, cursor.GiveUp:
			if r.Line.Revocable {
				r.drained = r.now
			}
			r.has, r.givenUp = 0, r.drained
		case cursor.FailAlone: // and it asks again, once it has heard
			r.now, r.has, r.news = r.hear(), 0, true
			line := cursor.Line{RTT: r.Line.RTT, Revocable: r.Line.Revocable}
			r.Cursor = cursor.New(r.Contract, r.now, r.now)
			r.Line = line
		case cursor.Fail, cursor.Lack, cursor.Finish:
			r.fault("the subscription ended: %s", a.Text)
		}
	}
}

func (r *run) toTheEnd() {
	for t := new(cursor.Turn); r.now.Before(start.Add(groups*period + period/2)); {
		if r.play(); r.news || t.Result.More || !t.Result.Wake.IsZero() && !r.now.Before(t.Result.Wake) {
			r.turn(t)
		} else if r.now = r.nextTick(); !t.Result.Wake.IsZero() && t.Result.Wake.Before(r.now) {
			r.now = t.Result.Wake
		}
	}
}

func draw(seed uint64) (r *run, steady bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	contract := cursor.Contract{Delivery: fanout.Delivery(random.IntN(3)), Terms: lite.Terms{MaxLatency: media.DefaultBudget}}
	contract.Notices = contract.Delivery == fanout.Ahead || random.IntN(2) == 0
	now := start.Add(time.Duration(random.Int64N(int64(2 * period))))
	r = &run{Cursor: cursor.New(contract, now, now), now: now, heard: now, failAt: 5*frames + random.IntN(3*frames)}
	random.Int64N(int64(time.Second)) // so that the seeds below keep their cases
	r.Seat = cursor.Seat{SentAhead: contract.Delivery == fanout.Ahead}
	r.Line = cursor.Line{RTT: time.Duration(random.IntN(81)) * time.Millisecond, Revocable: random.IntN(2) == 0}
	steady, usual := random.IntN(2) == 0, 2+8*random.Float64()
	for i := range r.lines {
		if r.lines[i] = usual; !steady {
			r.lines[i] = []float64{0.5, 0.9, 1.3, 4, 10}[random.IntN(5)]
		}
	}
	return r, steady
}

func check(t *testing.T, seed uint64) {
	t.Helper()
	r, steady := draw(seed)
	r.toTheEnd()
	first := media.Seq(calmFrom + 3)
	if steady { // twice the bitrate carries a second copy too
		first = 2
	}
	if i := slices.Index(r.got, first); i < 0 || len(r.got[i:]) != int(groups-first) {
		r.fault("groups from %d on are missing", first)
	}
	if len(r.faults) > 0 {
		t.Errorf("seed %d, %+v, lines %.1f: %s; it got %v", seed, r.Contract, r.lines, r.faults[0], r.got)
	}
}

func TestEveryContractIsKeptOnAnyLine(t *testing.T) {
	for seed := range *seeds {
		check(t, seed)
	}
}

func TestAStockStreamsSecondCopyIsConfirmed(t *testing.T) { check(t, 4676) }

func TestAStockViewerWhoseLineCollapsesInAFailoverGetsNoOldGroup(t *testing.T) {
	check(t, 29524)
}
