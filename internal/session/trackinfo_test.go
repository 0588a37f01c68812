package session_test

import (
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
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

// Firefox may then not show the refusal's code.
func TestARefusedTrackRequestIsNotStopped(t *testing.T) {
	knownbug.Always(t, "the client's side was stopped")
	p := newRig(t, nil).dial("ws", "/", lite.V05, lite.RoleSubscriber)
	refused := p.request(lite.TrackRequest{Path: "", Track: ""}.Append(nil))
	if _, err := io.ReadAll(refused); err == nil {
		t.Fatal("it was answered")
	}
	for range 500 {
		time.Sleep(10 * time.Millisecond)
		if _, err := refused.Write([]byte{0}); err != nil {
			t.Fatalf("the client's side was stopped: %v", err)
		}
	}
}
