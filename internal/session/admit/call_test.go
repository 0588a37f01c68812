package admit_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// park connects so many spares of a neighbour's viewers, and returns a count of the alarms with some code that they have had.
func park(r *hubtest.Rig, neighbour string, n int) (told func(lite.Code) int) {
	spares := make([]*hubtest.Client, n)
	for i := range spares {
		c := r.ConnectAs(0, viewer.Config{Mover: true, Spare: true, Parks: true, Standby: neighbour})
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		spares[i] = c
	}
	return func(code lite.Code) (alarms int) {
		hubtest.Sleep(100 * ms)
		for _, c := range spares {
			for _, n := range c.Notices() {
				if n.Kind == lite.NoticeSilent && n.Code == code {
					alarms++
				}
			}
		}
		return alarms
	}
}

func TestOnlyASlowNeighboursExcessIsCalled(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		slow, sound := park(r, "slow", 20), park(r, "sound", 20)
		for _, step := range []struct {
			share float64
			told  int
		}{{0.5, 10}, {0.4, 10}, {0.75, 15}} {
			r.Hub.CallSpares("slow", step.share)
			if told, others := slow(lite.CodeDraining), sound(lite.CodeDraining); told != step.told || others != 0 {
				r.Errorf("after %+v, %d have been called, and %d of another relay", step, told, others)
			}
		}
	})
}

func TestARelayThatHasJustWokenRaisesNoAlarm(t *testing.T) {
	h := &hubtest.Hindrance{Length: 5 * time.Second}
	hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
		told := park(r, "neighbour", 3)
		hubtest.Sleep(110 * ms)
		h.Pauses.Store(1)
		hubtest.Sleep(h.Length + 100*ms)
		if r.Hub.Expect(site.Member{Name: "neighbour"}); told(0) != 0 {
			r.Error("it took its own pause for the neighbour's")
		}
		hubtest.Sleep(time.Second)
		if r.Hub.Expect(site.Member{Name: "neighbour"}); told(0) != 3 {
			r.Errorf("a second later %d of 3 were told", told(0))
		}
	})
}
