package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// cutOff puts every relay on one side of a cut but the last few.
func (w *world) cutOff(few int) {
	for _, r := range w.relays[:len(w.relays)-few] {
		r.hub.SetDoubtfulSide("4-west")
	}
	for _, r := range w.relays[len(w.relays)-few:] {
		r.hub.SetDoubtfulSide("2-east")
	}
}

// A link is given up after 1 s, which renames the side. The loss of one relay counts as a cut 0.5 s later.
func TestTheFarSideOfACutIsSentTheGroupsFromBeforeItWasTold(t *testing.T) {
	tellOfACut(t, 11600*time.Millisecond, 11*time.Second, 11600*time.Millisecond)
}

// The second cut stops the news of the first, so the source's relay knows nothing until it gives up its own link.
// The far side gave up its link a second after the first.
func TestTheFarSideOfTwoCutsInARowIsSentTheGroupsFromTheFirst(t *testing.T) {
	tellOfACut(t, 11*time.Second, 11900*time.Millisecond, 11900*time.Millisecond)
}

// tellOfACut has a cut come at 10 s, the far relay and the source's name their new sides, and both say that they are cut off, at these times.
func tellOfACut(t *testing.T, farNamed, named, told time.Duration) {
	const period = 100 * time.Millisecond
	inWorld(t, 2, func(w *world) {
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv", Source: "short"})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		track, err := p.AddTrack(client.TrackConfig{Name: "video", Period: period})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			for seq := uint64(0); track.Begin(seq) == nil; seq++ {
				_ = track.Write(time.Since(w.start).Microseconds(), []byte("x"))
				_ = track.Finish()
				time.Sleep(period)
			}
		}()
		if farNamed < told {
			w.until(farNamed)
			w.relays[1].hub.SetSide("2-east", false)
		}
		w.until(named)
		w.relays[0].hub.SetSide("4-west", false)
		w.until(told)
		w.cutOff(1)
		w.until(13 * time.Second)
		if got := strings.Fields(w.relays[1].received()); !slices.Contains(got, "100:1") {
			t.Errorf("the cut came with group 100, and the far side received %v", got)
		}
	})
}

func TestALongListDoesNotHoldUpTheSearchForTheFarSideOfACut(t *testing.T) {
	for far := 1; far <= 3; far++ {
		t.Run(fmt.Sprint(far), func(t *testing.T) {
			inWorld(t, 5+far, func(w *world) {
				w.all(func(r *relay) { r.distance = 150 * time.Millisecond })
				_, track := w.publisher()
				go w.encode(track, 10)
				w.until(10 * time.Second)
				w.cutOff(far)
				lives := func() (n int) {
					w.all(func(r *relay) { r.with(func() { n += len(r.lives) }) })
					return n
				}
				if time.Sleep(800 * time.Millisecond); lives() != 2 {
					t.Errorf("0.8 s after the news, the channel was announced at %d relays", lives())
				}
				if w.until(20 * time.Second); lives() != 2 || w.dialled() > 5+2*far {
					t.Errorf("in the end it was announced at %d, after %d dials", lives(), w.dialled())
				}
			})
		})
	}
}
