package viewer

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// A viewer that is killed, or whose address changes, leaves a session that takes up to a minute to time out.
// So when a token's seats are all taken, those who hold them are asked for a sign of life.

const (
	// mostCalled bounds the work for a token that a crowd shares.
	mostCalled = 16
	// Holders have callPolls times callPoll to answer. It is counted in polls, so that a pause of the relay's is not held against them.
	callPoll, callPolls = 20 * time.Millisecond, 75
	// callSpacing is how long the answers stand.
	callSpacing = time.Second
)

// call is a ping that has yet to be answered.
type call struct {
	before   transport.Progress
	answered func() bool
}

// rollCall ends the subscriptions of the viewers that give no sign of life, and returns those.
//
// TCP's acknowledgements may be a balancer's, so they only earn a second wait, in which a slow line can empty the
// balancer's buffers. A holder is excused if its ping is still behind earlier bytes after that.
func rollCall(viewers []*Viewer) (vanished []*Viewer) {
	silent := map[*Viewer]call{}
	for _, v := range viewers {
		silent[v] = call{v.Session.Progress(), v.Session.Ping()}
	}
	for _, last := range []bool{false, true} {
		awaitAnswers(silent)
		for v, c := range silent {
			if acked := v.Session.Progress().Answered - c.before.Answered; acked == 0 || last && acked > uint64(c.before.InFlight) {
				v.Stop(lite.CodeLimit)
				vanished = append(vanished, v)
				delete(silent, v)
			}
		}
	}
	return vanished
}

// awaitAnswers deletes the calls that are answered in time.
func awaitAnswers(silent map[*Viewer]call) {
	for polls := 0; ; polls++ {
		if maps.DeleteFunc(silent, func(_ *Viewer, c call) bool { return c.answered() }); len(silent) == 0 || polls == callPolls {
			return
		}
		time.Sleep(callPoll)
	}
}
