package send_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// inShortage passes on a crowd whose thin group 2 has just become whole, and goes at the pace of one slow core.
func inShortage(t *testing.T, f func(r *hubtest.Rig, all []*asker)) {
	t.Helper()
	hubtest.Run(t, viewer.Options{Cores: 1, Egress: 1e12}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), 20_000, hubtest.Frames)) }
		play(0)
		var all []*asker
		for range 1000 {
			c := r.Connect(0, false)
			c.Over = transport.QUIC
			c.Watch("video", lite.Terms{})
			a := &asker{Stream: &hubtest.Stream{Client: c}}
			c.Subscribe(a, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			all = append(all, a)
		}
		play(1)
		hubtest.Sleep(0)
		r.TurnTime.Store(int64(300 * time.Microsecond))
		play(2)
		f(r, all)
	})
}

// asker is a subscription to notices, on which a test can ask for the clock.
type asker struct {
	*hubtest.Stream
	unread   bytes.Buffer
	readable func()
}

func (a *asker) WhenReadable(f func())      { a.readable = f }
func (a *asker) Read(p []byte) (int, error) { return a.unread.Read(p) }

func (a *asker) ask() {
	a.unread.Write(lite.Terms{}.Append(nil))
	a.readable()
}

// first returns when the first notice of a kind was sent after some time, or 0.
func (a *asker) first(kind lite.NoticeKind, after time.Duration) time.Duration {
	for _, n := range a.Client.Notices() {
		if n.Kind == kind && n.Now > after {
			return n.Now
		}
	}
	return 0
}

func TestViewersWhoseThinGroupsWaitForTheCoresGetFewSignsOfLife(t *testing.T) {
	inShortage(t, func(r *hubtest.Rig, all []*asker) {
		whole := time.Since(r.Start)
		hubtest.Sleep(time.Second)
		var served, late, signs int
		for _, a := range all {
			served += len(a.Client.Finished(2))
			if a.first(lite.NoticeGroup, whole+50*ms) > 0 {
				late++
			}
			if a.first(lite.NoticeAlive, whole) > 0 {
				signs++
			}
		}
		if served != len(all) || late < served/2 || signs > late/4 {
			r.Errorf("of %d groups %d were late, and %d viewers got a sign of life first", served, late, signs)
		}
	})
}

func TestTheAnswerToAViewerWhoIsOwedASignGoesWithThatOrWithItsGroup(t *testing.T) {
	inShortage(t, func(r *hubtest.Rig, all []*asker) {
		whole, last := time.Since(r.Start), all[len(all)-100:]
		hubtest.Sleep(100 * ms)
		last = slices.DeleteFunc(last, func(a *asker) bool { return a.first(lite.NoticeAlive, whole) > 0 })[:50]
		for _, a := range last {
			a.ask()
		}
		hubtest.Sleep(time.Second)
		for _, a := range last {
			if at := a.first(lite.NoticeClock, whole); at == 0 || at != a.first(lite.NoticeGroup, whole) && at != a.first(lite.NoticeAlive, whole) {
				r.Errorf("an answer went at %v, and the group at %v", at, a.first(lite.NoticeGroup, whole))
			}
		}
	})
}

func TestSignsThatFallDueTogetherLeaveAtThePortsPace(t *testing.T) {
	inShortage(t, func(r *hubtest.Rig, all []*asker) {
		r.TurnTime.Store(0)
		hubtest.Sleep(time.Second)
		from := time.Since(r.Start)
		hubtest.Sleep(2 * time.Second) // and no group comes
		sent := map[time.Duration]int{}
		for _, a := range all {
			sent[a.first(lite.NoticeAlive, from).Truncate(ms)]++
		}
		for at, signs := range sent {
			if at == 0 || signs > 125 {
				r.Errorf("%d first signs at %v", signs, at)
			}
		}
	})
}
