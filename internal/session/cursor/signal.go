package cursor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// HoldUnavailable is how long a new request waits on a track that is already
	// unavailable, even if its last group is still fresh. It lets a client ask again at once without spinning.
	HoldUnavailable = 3 * time.Second
	// holdPatient replaces it for a Cursor that is Patient.
	holdPatient = 30 * time.Second
	// starvation is how long a viewer may get nothing from a track that flows.
	starvation = 6 * time.Second
	// SignalLimit is how long after its last group a viewer must have a signal, with a margin.
	SignalLimit = 9500 * time.Millisecond
)

// WasHeld reports whether the viewer has waited for HoldUnavailable.
func (c *Cursor) WasHeld(now time.Time) bool { return now.Sub(c.asked) >= HoldUnavailable }

func (t *Turn) fail(kind Kind, code lite.Code, text string) {
	t.do(Action{Kind: kind, Code: code, Text: text})
}

// judge ends a subscription that has been sent all it can be, if no more will come.
func (t *Turn) judge() {
	v := &t.View
	budget, latest, held := t.Terms.MaxLatency, v.Latest(), t.asked.Add(HoldUnavailable)
	if t.Patient && v.Condition == contract.Unavailable {
		held = t.asked.Add(holdPatient)
	}
	switch {
	case v.Condition == contract.Ended, !t.wants(t.next):
		t.do(Action{Kind: Finish})
	// The core says nothing more if a larger budget is still too short.
	case (v.Condition == contract.Unavailable && (!t.joined || v.WholeAt.Before(t.asked)) || v.Condition == contract.TooLong && budget > v.TooLongAt) && t.now.Before(held):
		t.wake(held)
	case v.Condition == contract.Unavailable:
		t.do(Action{Kind: Lack, At: t.wanted, Code: lite.CodeUnavailable, Text: v.Detail})
	case v.Condition == contract.TooLong:
		t.fail(Fail, lite.CodeTooLong, v.Detail)
	case t.State:
	case latest == nil:
		t.judgeLateness()
	case !t.joined && !v.Unstamped && v.Period > budget && fanout.Span(latest, v.Info) > budget:
		t.fail(Fail, lite.CodeTooLong, t.tooLong())
	case t.next > latest.Seq+1 && v.WholeAt.Sub(t.since) > starvation: // it asked to start far beyond the live edge
		code := lite.CodeUnavailable
		if float64(t.next-latest.Seq)*v.Period.Seconds() > media.MaxBudget.Seconds() {
			code = lite.CodeRenumbered
		}
		t.fail(Fail, code, fmt.Sprintf("group %d was asked for, and the channel is at %d", t.next, latest.Seq))
	default:
		t.judgeLateness()
	}
}

// noteUnfit takes a group that is too old to send. An event from before the viewer's last, or from before it subscribed,
// says nothing of those to come: it was fetched for a longer budget, and the track may now rest.
func (t *Turn) noteUnfit(born time.Time) {
	if !t.View.Events || born.After(t.served) {
		t.unfit = cmp.Or(t.unfit, t.now)
	}
}

// judgeLateness ends a subscription whose budget no group has met for a while. The
// core cannot, since the groups may still meet the budget of another viewer. A
// track that is merely silent is the core's to judge: it may be a sparse one.
func (t *Turn) judgeLateness() {
	// Old groups may be the start of a backlog, with a fresh one just behind.
	const backlog = 500 * time.Millisecond
	v, limit := &t.View, t.served.Add(starvation)
	if !t.now.Before(limit) {
		limit = t.served.Add(t.longestWait())
	}
	if t.now.Before(limit) {
		t.wake(limit)
		return
	}
	if v.Open.Attempt != 0 && v.Open.Seq >= t.next && t.left(v.Open.Born) < 0 {
		t.noteUnfit(v.Open.Born)
	}
	switch {
	case t.unfit.IsZero() && v.Open.Attempt == 0:
	case t.unfit.IsZero() || t.now.Sub(t.unfit) < backlog:
		t.wake(cmp.Or(t.unfit, t.now).Add(backlog))
	case v.Latest() == nil || t.Terms.MaxLatency >= min(v.Period, fanout.Span(v.Latest(), v.Info))+t.Line.RTT/2+2*lastMile:
		t.fail(FailAlone, lite.CodeUnavailable, fmt.Sprintf("no group has come within the latency budget of %v", t.Terms.MaxLatency))
	// The source may only be running slow, or the round trip be long for a while.
	case v.Unstamped, t.Terms.MaxLatency >= min(v.Period, fanout.Span(v.Latest(), v.Info))+2*lastMile:
		t.fail(FailAlone, lite.CodeUnavailable, t.tooLong())
	default:
		t.fail(Fail, lite.CodeTooLong, t.tooLong())
	}
}

func (t *Turn) tooLong() string {
	return fmt.Sprintf("groups last %v, and the latency budget is %v", t.View.Period.Round(time.Millisecond), t.Terms.MaxLatency)
}

// untilSignal returns how long the viewer's line may yet be kept busy before it must be given its signal.
func (t *Turn) untilSignal() time.Duration {
	const margin = time.Second
	return SignalLimit - margin - t.now.Sub(t.served)
}

// RelayToBlame reports whether the relay may itself be why the viewer has had no group since its last: it is
// starved, was paused, or has been through a storm of requests.
func (c *Cursor) RelayToBlame(host Host) bool { return c.RelayToBlameSince(host, c.served) }

// RelayToBlameSince is RelayToBlame, but for trouble that was over by some time.
func (c *Cursor) RelayToBlameSince(host Host, since time.Time) bool {
	since = later(since, c.served)
	return host.Starved() || host.PausedSince(since) || host.StormedSince(since)
}

// longestWait returns how long the viewer may get nothing from a track that flows. Where the relay is to blame, that says
// nothing of the viewer's line, and asking again would only cost both more time, so it waits as long as it may.
func (t *Turn) longestWait() time.Duration {
	const leftForSignal = 1500 * time.Millisecond // which has to wait for a turn
	if t.RelayToBlame(t.host) || t.host.OverflowedSince(t.served) {
		return SignalLimit - leftForSignal
	}
	return starvation
}
