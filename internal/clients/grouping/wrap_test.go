package grouping

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func fragmentAt(t time.Duration) []fmp4.Sample {
	return []fmp4.Sample{{Track: &fmp4.Track{Timescale: 48000}, DTS: t.Milliseconds() * 48}}
}

// unwrapperOf returns an unwrapper whose mesh answers after a delay. The channel is at a time now, and keeps pace.
func unwrapperOf(channel, delay time.Duration, err error) (u *unwrapper, watching *int) {
	start, watching := time.Now(), new(int)
	return &unwrapper{log: slog.New(slog.DiscardHandler), question: newChannelTime(func(ctx context.Context) sighting {
		*watching++
		defer func() { *watching-- }()
		select {
		case <-time.After(time.Until(start.Add(delay))):
		case <-ctx.Done():
			return sighting{err: ctx.Err()}
		}
		if err != nil {
			return sighting{err: err}
		}
		return sighting{timestamp: channel + time.Since(start), at: time.Now()}
	})}, watching
}

func TestAReceiverAddsTheWrapsThatItsChannelHasSeen(t *testing.T) {
	const own = 5000 * time.Second
	for _, c := range []struct {
		name               string
		own, channel, want time.Duration
		err                error
	}{
		{"no wrap", own, own - time.Second, own, nil},
		{"a month of wraps", own, own + 27*wrap - time.Second, own + 27*wrap, nil},
		{"the minute before a wrap", -40 * time.Second, wrap - 42*time.Second, wrap - 40*time.Second, nil},
		{"another feed", own, own + wrap + time.Minute, own, nil},
		{"times that the operator has moved", own + wrap, own + 2*wrap, own + wrap, nil},
		{"a token that may not watch", own, own + wrap, own, client.ErrRefused},
	} {
		synctest.Test(t, func(t *testing.T) {
			u, _ := unwrapperOf(c.channel, 0, c.err)
			synctest.Wait()
			if ready, _ := u.add(fragmentAt(c.own)); len(ready) != 1 || (ready[0][0].PTS()-c.want).Abs() > time.Millisecond {
				t.Errorf("%s: got %+v, want a time of %v", c.name, ready, c.want)
			}
		})
	}
}

func TestInputWaitsOnlyBrieflyForTheChannelAndFollowsALateAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, _ := unwrapperOf(wrap, time.Minute, nil)
		if ready, _ := u.add(fragmentAt(0)); len(ready) > 0 {
			t.Error("the input did not wait")
		}
		time.Sleep(answerWait)
		if ready, moved := u.add(fragmentAt(answerWait)); len(ready) != 2 || moved {
			t.Errorf("after the wait, got %d fragments", len(ready))
		}
		time.Sleep(time.Minute)
		if ready, moved := u.add(fragmentAt(time.Minute + answerWait)); !moved || ready[0][0].PTS() < wrap {
			t.Errorf("after a late answer, got %+v", ready)
		}
	})
}

func TestAReceiverWithoutAFeedStopsWatchingAndAsksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, watching := unwrapperOf(wrap, time.Minute, nil)
		time.Sleep(2 * askAgain)
		if synctest.Wait(); *watching > 0 {
			t.Error("it is still a viewer")
		}
		time.Sleep(time.Hour - 2*askAgain)
		u.add(fragmentAt(time.Hour))
		synctest.Wait()
		if ready, _ := u.add(fragmentAt(time.Hour)); len(ready) != 2 || ready[0][0].PTS() < wrap {
			t.Errorf("got %+v", ready)
		}
	})
}

func TestAFileIsNotHeldWholeWhileTheMeshIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		question := newChannelTime(func(ctx context.Context) sighting { <-ctx.Done(); return sighting{} })
		defer question.Close()
		u := unwrapper{question: question}
		fragment := []fmp4.Sample{{Track: &fmp4.Track{Timescale: 1}, Data: make([]byte, maxHeld/2)}}
		for i, want := range []int{0, 0, 3, 1} {
			if ready, _ := u.add(fragment); len(ready) != want {
				t.Errorf("fragment %d let %d through, want %d", i, len(ready), want)
			}
		}
	})
}

func TestAReceiverThatSawOnlyItselfTakesItsPartnersWrapsFromItsRelay(t *testing.T) {
	const own, group = 5000 * time.Second, 2 * time.Second
	for name, c := range map[string]struct{ own, partner, want time.Duration }{
		"three wraps ahead":                 {own, own + 3*wrap, own + 3*wrap},
		"this is the one that is ahead":     {own, own, own},
		"another feed":                      {own, own + wrap + time.Minute, own},
		"times that the operator has moved": {own + wrap, own + 2*wrap, own + wrap},
	} {
		synctest.Test(t, func(t *testing.T) {
			u, _ := unwrapperOf(c.own, 0, nil)
			defer u.question.Close()
			var count client.Count
			u.group, u.furthest = group, func() (client.Count, bool) { return count, !count.At.IsZero() }
			synctest.Wait()
			u.add(fragmentAt(c.own))
			count = client.Count{Seq: uint64(c.partner / group), At: time.Now()}
			for _, wantMoved := range []bool{c.want != c.own, false} {
				if ready, moved := u.add(fragmentAt(c.own)); moved != wantMoved || (ready[0][0].PTS()-c.want).Abs() > time.Millisecond {
					t.Errorf("%s: moved is %v and the time %v, want %v", name, moved, ready[0][0].PTS(), c.want)
				}
			}
		})
	}
}
