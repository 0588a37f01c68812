package session_test

import (
	"io"
	"testing"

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
