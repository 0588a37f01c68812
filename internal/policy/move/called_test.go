package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

func TestASuccessorCallsAViewerFromARelayThatStillAnswers(t *testing.T) {
	w := parked(t, 25_000)
	w.until(9000)
	w.tell(move.Event{Kind: move.Alarm, Conn: w.conns[1].id, Shed: true})
	w.until(13_000)
	w.expectPlaying("b", 100)
	w.share("successor-calls")
}
