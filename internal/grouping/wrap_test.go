package grouping

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/fmp4"
)

func fragmentAt(t time.Duration) []fmp4.Sample {
	return []fmp4.Sample{{Track: &fmp4.Track{Timescale: 48000}, DTS: t.Milliseconds() * 48}}
}

func TestAReceiverAddsTheWrapsThatItsChannelHasSeen(t *testing.T) {
	const own = 5000 * time.Second
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		name      string
		own, want time.Duration
		answer    sighting
	}{
		{"no wrap", own, own, sighting{timestamp: own - time.Second, at: now}},
		{"a month of wraps", own, own + 27*wrap, sighting{timestamp: own + 27*wrap - time.Second, at: now}},
		{"the minute before a wrap", -40 * time.Second, wrap - 40*time.Second, sighting{timestamp: wrap - 42*time.Second, at: now}},
		{"a feed that came hours later", own, own + wrap, sighting{timestamp: own + wrap - 5*time.Hour, at: now.Add(-5 * time.Hour)}},
		{"another feed", own, own, sighting{timestamp: own + wrap + time.Minute, at: now}},
		{"times that the operator has moved", own + wrap, own + wrap, sighting{timestamp: own + 2*wrap, at: now}},
		{"a token that may not watch", own, own, sighting{err: client.ErrRefused}},
	} {
		question := &ChannelTime{asked: now, answer: make(chan sighting, 1), cancel: func() {}}
		question.answer <- c.answer
		u := unwrapper{question: question, log: slog.New(slog.DiscardHandler)}
		if ready, _ := u.add(fragmentAt(c.own), now); len(ready) != 1 || (ready[0][0].PTS()-c.want).Abs() > time.Millisecond {
			t.Errorf("%s: got %+v, want a time of %v", c.name, ready, c.want)
		}
	}
}

func TestInputWaitsOnlyBrieflyForTheChannelAndFollowsALateAnswer(t *testing.T) {
	now := time.Unix(1e9, 0)
	question := &ChannelTime{asked: now, answer: make(chan sighting, 1), cancel: func() {}}
	u := unwrapper{question: question, log: slog.New(slog.DiscardHandler)}
	if ready, _ := u.add(fragmentAt(0), now); len(ready) > 0 {
		t.Error("the input did not wait")
	}
	if ready, moved := u.add(fragmentAt(answerWait), now.Add(answerWait)); len(ready) != 2 || moved {
		t.Errorf("after the wait, got %d fragments", len(ready))
	}
	now = now.Add(time.Minute)
	question.answer <- sighting{timestamp: wrap + time.Minute, at: now}
	if ready, moved := u.add(fragmentAt(time.Minute), now); !moved || ready[0][0].PTS() < wrap {
		t.Errorf("after a late answer, got %+v", ready)
	}
}
