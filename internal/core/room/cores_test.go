package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// The links take a share of a core before any viewer does, and half as much again for their second copies.
func TestTheCoresHaveTimeForTheLinksSecondCopiesToo(t *testing.T) {
	const lead = 480 * ms
	span := (left - lead - 330*ms).Seconds()
	for _, speed := range []float64{8e9, 20e9} {
		for _, links := range []float64{0, 0.2, 0.4} {
			now := time.Unix(0, 0)
			r, class, work := room.New(room.Config{Cores: 1}, now), new(room.Class), room.Work(group, 1)
			price := room.Price{Period: period, Size: group, AtEnd: group / batches, Left: left - lead, Lead: lead, Weight: 1, Holds: true}
			viewers := 0
			for range 100 {
				ends := now.Add(period)
				for range viewers {
					w := room.Write{Bits: group, Work: work, Began: now}
					r.Send(w, false)
					now = now.Add(time.Duration(work / speed / (1 - links) * 1e9))
					r.Done(w, now)
				}
				now = ends
				r.Read(room.Reading{CPU: time.Duration((links*period.Seconds() + float64(viewers)*work/speed) * 1e9)}, now)
				for range 40 {
					if _, ok := r.Admit(class, price, false, now); ok {
						viewers++
					}
				}
			}
			// This is the share of the time until the deadline that the cores need, once every source has stalled at a group's end.
			if busy := links + (float64(viewers)*work/speed+links*period.Seconds()/2)/span; busy > 1 || busy < 0.85 {
				t.Errorf("at %.0g, with %v for links, %d viewers need %.2f of the time", speed, links, viewers, busy)
			}
		}
	}
}

// A handshake costs each machine something else, so a rush of them says little of what the viewers cost.
func TestARushOfHandshakesDoesNotHideTheViewersLoad(t *testing.T) {
	const speed, rush, most = 10e9, 1000, time.Millisecond
	for _, each := range []time.Duration{most * 2 / 5, most * 7 / 10, most} {
		now := time.Unix(0, 0)
		r, class, work := room.New(room.Config{Cores: 1}, now), new(room.Class), room.Work(group, 1)
		price := room.Price{Period: period, Size: group, AtEnd: group / batches, Left: left, Weight: 1, Holds: true}
		viewers := 0
		for range 50 {
			ends := now.Add(period)
			for range viewers {
				w := room.Write{Bits: group, Work: work, Began: now}
				r.Send(w, false)
				now = now.Add(time.Duration(work / speed * 1e9))
				r.Done(w, now)
			}
			now = ends
			r.Read(room.Reading{CPU: time.Duration(float64(viewers)*work/speed*1e9) + rush*(each-most), Doubt: rush * most * 2 / 3}, now)
			for range rush {
				if _, ok := r.Admit(class, price, false, now); ok {
					viewers++
				}
			}
		}
		if busy := float64(viewers) * work / speed / period.Seconds(); busy > 0.61 || busy < 0.35 {
			t.Errorf("with handshakes of %v, %d viewers keep the core %.2f busy", each, viewers, busy)
		}
	}
}
