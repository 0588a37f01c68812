package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func TestTracksAreDeclaredHoweverLateTheRelayAnswers(t *testing.T) {
	for freezeAt := time.Duration(0); freezeAt < 10*oneWay; freezeAt += oneWay / 2 {
		inWorld(t, 1, func(w *world) {
			r := w.relays[0]
			r.with(func() { r.stalled = true }) // it pulls nothing
			p, _ := w.publisher()
			if _, err := p.AddTrack(client.TrackConfig{Name: "timed", Period: 2 * time.Second}); err != nil {
				t.Fatal(err)
			}
			w.until(freezeAt)
			r.freeze(600 * time.Millisecond)
			w.until(5 * time.Second)
			w.expectReceived(0, "timed:declared")
		})
	}
}

// The relay first asks for the track while the encoder is 5 s behind, which its frames alone could never show.
func TestARelayIsToldWhenALateGroupWasDue(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r, start := w.relays[0], time.Now()
		r.with(func() { r.stalled = true })
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv"})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		track, err := p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1, Period: 2 * time.Second})
		if err = errors.Join(err, track.Begin(0), track.Write(0, nil), track.Finish()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(7 * time.Second)
		if err := errors.Join(track.Begin(1), track.Write(2, nil)); err != nil {
			t.Fatal(err)
		}
		r.with(func() { r.lives[0].puller.Pull("video") })
		time.Sleep(time.Second)
		r.with(func() {
			// It may err towards older by the way from the relay, and towards younger by what clocks drift.
			due := start.Add(2 * time.Second)
			if births := r.lives[0].births; len(births) != 1 || births[0].Before(due.Add(-2*oneWay)) || births[0].After(due.Add(10*time.Millisecond)) {
				t.Errorf("it was due at %v, and the relay was told %v", due, births)
			}
		})
	})
}

// The picture goes still: a group of 50 frames is followed by one of a single frame, which is written when its time is over.
func TestARelayIsToldWhatFramesABirthGoesBy(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const frame, period = 40 * time.Millisecond, 2 * time.Second
		r := w.relays[0]
		r.with(func() { r.stalled = true })
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv"})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		track, err := p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1000, Period: period})
		err = errors.Join(err, track.Begin(0))
		for at := time.Duration(0); at < period; at += frame {
			time.Sleep(frame)
			err = errors.Join(err, track.Write(at.Milliseconds(), nil))
		}
		err = errors.Join(err, track.Finish())
		time.Sleep(period)
		if err = errors.Join(err, track.Begin(1), track.Write(period.Milliseconds(), nil)); err != nil {
			t.Fatal(err)
		}
		r.with(func() { r.lives[0].puller.Pull("video") })
		time.Sleep(time.Second)
		r.with(func() {
			if covers := r.lives[0].covers; len(covers) == 0 || covers[len(covers)-1] != frame {
				t.Errorf("the relay was told %v", covers)
			}
		})
	})
}
