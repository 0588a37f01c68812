package session_test

import (
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// Firefox would throw the answer away.
func TestAnAnsweredTrackRequestIsNotStopped(t *testing.T) {
	p := newRig(t, nil).dial("ws", "/", lite.V05, lite.RoleSubscriber)
	question := lite.TrackRequest{Path: lite.NoticePath}.Append(nil)
	first := p.request(question)
	must(io.ReadAll(first))
	for range 3 { // a stop would come before these answers
		must(io.ReadAll(p.request(question)))
	}
	if _, err := first.Write([]byte{0}); err != nil {
		t.Errorf("the client's side was stopped: %v", err)
	}
}

// @moq/net would not subscribe without an answer, and gives up after 10 s.
func TestATrackThatHasHadNoEventIsDescribedAndItsFirstHasThatTimescale(t *testing.T) {
	firstEventHasTheTimescaleTold(t, "captions", false)
}

// The Go library does not wait for the answer.
func TestASubscriptionThatCameBeforeItsQuestionHasTheTimescaleTold(t *testing.T) {
	firstEventHasTheTimescaleTold(t, "captions", true)
}

func firstEventHasTheTimescaleTold(t *testing.T, track string, subscribesFirst bool) {
	t.Helper()
	r := newRig(t, nil)
	r.undescribed.Store(true)
	p := r.dial("ws", "/", lite.V05, lite.RoleSubscriber)
	if subscribesFirst {
		p.subscribe(0, "news", track)
	} else {
		r.dial("ws", "/", lite.V05, lite.RoleSubscriber).subscribe(0, "news", track) // so that the track keeps its sink
	}
	sink := receive(t, r.sinks)
	ask := func() *lite.Reader {
		return lite.NewReader(p.request(lite.TrackRequest{Path: "news", Track: track}.Append(nil)), lite.V05)
	}
	question := ask()
	sink.(contract.Rester).Rests(true)
	told := must(question.TrackInfo()).Timescale
	if !subscribesFirst {
		p.subscribe(0, "news", track)
	}

	g := &media.Group{Seq: 1, Born: time.Now(), Frames: []media.Frame{media.AppendFrame(nil, 3*90_000, []byte("cue"))}}
	sink.Info(media.Info{Timescale: 90_000})
	sink.Open(g.Seq, g.Born)
	sink.Append(g.Frames[0])
	sink.Deliver(g)
	group := lite.NewReader(receive(t, p.groups), lite.V05)
	must(group.GroupHeader())
	if at, _, err := group.FrameHeader(); err != nil || at != 3*int64(told) {
		t.Errorf("a frame from 3 s is at %d in a timescale of %d: %v", at, told, err)
	}
	if again := must(ask().TrackInfo()).Timescale; again != told {
		t.Errorf("it was told %d, and then %d", told, again)
	}
}
