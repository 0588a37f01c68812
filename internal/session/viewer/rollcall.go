package viewer

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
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

// rollCall ends the subscriptions of the viewers that give no sign of life, and returns those.
func rollCall(viewers []*Viewer) (vanished []*Viewer) {
	silent := map[*Viewer]func() bool{}
	for _, v := range viewers {
		before, answered := v.Session.Progress().Answered, v.Session.Ping()
		silent[v] = func() bool { return answered() || v.Session.Progress().Answered > before }
	}
	for range callPolls {
		if maps.DeleteFunc(silent, func(_ *Viewer, lives func() bool) bool { return lives() }); len(silent) == 0 {
			return nil
		}
		time.Sleep(callPoll)
	}
	for v := range silent {
		v.Stop(lite.CodeLimit)
		vanished = append(vanished, v)
	}
	return vanished
}
