package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func writeCaption(t *testing.T, track *client.Track, seq uint64) {
	t.Helper()
	if err := errors.Join(track.Begin(seq), track.Write(0, []byte("words")), track.Finish()); err != nil {
		t.Fatal(err)
	}
}

func TestAGroupThatIsFinishedWhileThePublisherConnectsIsSent(t *testing.T) {
	for _, wait := range []time.Duration{0, 2 * time.Second} {
		inWorld(t, 1, func(w *world) {
			p, track := w.publisher()
			writeCaption(t, track, 1)
			time.Sleep(wait)
			if err := p.Close(w.ctx); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
			w.expectReceived(0, "1:1 finished")
		})
	}
}

// A relay that was refused a track asks again a second later.
func TestTheFirstGroupsOfATrackThatIsAddedLaterAreSent(t *testing.T) {
	for _, askedAfter := range []time.Duration{-500 * time.Millisecond, 300 * time.Millisecond, 1200 * time.Millisecond} {
		for _, closeAfter := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint("asked after ", askedAfter, ", closed after ", closeAfter), func(t *testing.T) {
				inWorld(t, 1, func(w *world) {
					r := w.relays[0]
					p, _ := w.publisher()
					time.AfterFunc(10*time.Second+askedAfter, func() { r.with(func() { r.lives[0].puller.Pull("captions") }) })
					w.until(10 * time.Second)
					track, err := p.AddTrack(client.TrackConfig{Name: "captions"})
					if err != nil {
						t.Fatal(err)
					}
					writeCaption(t, track, 1)
					writeCaption(t, track, 2)
					time.Sleep(closeAfter)
					err = p.Close(w.ctx)
					time.Sleep(time.Second)
					if got := r.received(); err != nil || !strings.Contains(got, "1:1") || !strings.Contains(got, "2:1") {
						t.Errorf("Close gave %v, and the relay had received %q", err, got)
					}
				})
			})
		}
	}
}

func TestTheRelayIsToldTheAgeOfAGroupThatEndedBeforeItAsked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		p, _ := w.publisher()
		w.until(10 * time.Second)
		track, err := p.AddTrack(client.TrackConfig{Name: "captions"})
		if err != nil {
			t.Fatal(err)
		}
		written := time.Now()
		writeCaption(t, track, 1)
		time.Sleep(1200 * time.Millisecond)
		r.with(func() { r.lives[0].puller.Pull("captions") })
		time.Sleep(time.Second)
		writeCaption(t, track, 2)
		time.Sleep(time.Second)
		r.with(func() {
			if births := r.lives[0].births; len(births) != 1 || births[0].Sub(written).Abs() > 2*oneWay {
				t.Errorf("it was written at %v, and the relay was told %v", written, births)
			}
		})
	})
}

// The relay reads each group's stream by itself, so in some runs the last of them overtakes others.
func TestABurstJustBeforeTheEndArrivesWhole(t *testing.T) {
	for range 100 {
		inWorld(t, 1, func(w *world) {
			p, track := w.publisher()
			for seq := range uint64(20) {
				writeCaption(t, track, seq)
			}
			err := p.Close(w.ctx)
			time.Sleep(time.Second)
			if got := w.relays[0].received(); err != nil || strings.Count(got, ":1 ") != 20 {
				t.Errorf("Close gave %v, and the relay received %q", err, got)
			}
		})
	}
}

// Hanging up ends the relay's wait for groups that were overtaken, and takes the source from edges that have yet to ask for them.
func TestCloseLeavesTheRelayItsTimeForTheLastGroups(t *testing.T) {
	for closes := 2 * time.Second; closes < 2200*time.Millisecond; closes += 10 * time.Millisecond {
		inWorld(t, 1, func(w *world) {
			r := w.relays[0]
			p, track := w.publisher()
			w.until(closes)
			writeCaption(t, track, 1)
			var after190ms string
			time.AfterFunc(190*time.Millisecond, func() {
				got := r.received()
				r.with(func() { after190ms = got })
			})
			err := p.Close(w.ctx)
			time.Sleep(time.Second)
			r.with(func() {
				if err != nil || after190ms != "1:1" {
					t.Errorf("Close at %v gave %v, and 190 ms later the relay had %q", closes, err, after190ms)
				}
			})
			w.expectReceived(0, "1:1 finished")
		})
	}
}

func TestCloseDoesNotWaitLongForATrackThatNobodyWants(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.relays[0].with(func() { w.relays[0].stalled = true })
		p, track := w.publisher()
		writeCaption(t, track, 1)
		if err := p.Close(w.ctx); err != nil || time.Since(w.start) > 2500*time.Millisecond {
			t.Errorf("Close gave %v after %v", err, time.Since(w.start))
		}
	})
}

func TestCloseTakesTheEndToAnotherRelayUnlessTheFirstHasPassedItOn(t *testing.T) {
	for name, fault := range map[string]func(*relay){"crash": (*relay).crash, "pause": func(r *relay) { r.freeze(time.Minute) }} {
		for after := time.Duration(0); after < 400*time.Millisecond; after += 10 * time.Millisecond {
			inWorld(t, 2, func(w *world) {
				p, track := w.publisher()
				w.until(3 * time.Second)
				writeCaption(t, track, 1)
				first := make(chan string, 1)
				time.AfterFunc(after, func() {
					first <- w.relays[0].received()
					fault(w.relays[0])
				})
				err := p.Close(w.ctx)
				time.Sleep(time.Second)
				if got := <-first + ", " + w.relays[1].received(); err != nil || !strings.Contains(got, "1:1 finished") {
					t.Errorf("with a %s after %v, Close gave %v, and the relays had %q", name, after, err, got)
				}
			})
		}
	}
}

func TestASourceThatClosesAtOnceStaysUntilFarEdgesHaveAsked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, track := w.publisher()
		writeCaption(t, track, 1)
		time.AfterFunc(1500*time.Millisecond, func() { w.expectReceived(0, "1:1") })
		if err := p.Close(w.ctx); err != nil || time.Since(w.start) > 2*time.Second {
			t.Errorf("Close gave %v after %v", err, time.Since(w.start))
		}
		w.expectReceived(0, "1:1 finished")
		time.Sleep(2 * time.Second)
	})
}
