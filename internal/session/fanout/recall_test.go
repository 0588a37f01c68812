package fanout

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// watches is an edge that keeps the sinks which are open.
type watches struct {
	contract.Edge
	sinks map[time.Duration]contract.Sink // by budget
}

type watch struct{ close func() }

func (watch) Set(int, time.Duration, time.Duration) {}
func (w watch) Close()                              { w.close() }

func (watches) IsState(string) bool { return false }

func (w watches) Watch(_, _ string, budget time.Duration, sink contract.Sink) (contract.Demand, error) {
	w.sinks[budget] = sink
	return watch{func() { delete(w.sinks, budget) }}, nil
}

type nobody struct{}

func (nobody) Wake(Change, *View) time.Duration { return 0 }
func (nobody) Reprice(*View)                    {}

func TestATapGetsThePastOfATrackThatOthersHaveJustStarted(t *testing.T) {
	for name, c := range map[string]struct {
		fetched []media.Seq
		want    string
		waits   time.Duration
	}{
		"it comes":         {[]media.Seq{5, 6, 7, 8}, "[5 6 7 8 9]", 0},
		"there is none":    {[]media.Seq{8}, "[8 9]", 0},
		"it is slow":       {[]media.Seq{5, 6}, "[8 9]", recallWait},
		"of another count": {[]media.Seq{5, 6, 20}, "[8 9]", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			edge := watches{sinks: map[time.Duration]contract.Sink{}}
			h := NewHub(Config{Edge: edge, Outages: new(Outages), Live: func(string) bool { return true }, NewAudience: func(*Track) Audience { return nobody{} }})
			defer h.Close()
			deliver := func(budget time.Duration, numbers ...media.Seq) {
				for _, seq := range numbers {
					born := time.Now().Add(-time.Duration(10-min(seq, 9)) * 2 * time.Second)
					edge.sinks[budget].Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{media.AppendFrame(nil, 0, []byte("\x00\x00\x00\x09moof."))}})
				}
			}
			if _, err := h.Acquire(nil, "news", "video", media.DefaultBudget); err != nil {
				t.Fatal(err)
			}
			deliver(media.DefaultBudget, 8, 9)
			tap, err := h.Tap("news", "video", TapReach)
			if err != nil || edge.sinks[TapReach] == nil {
				t.Fatal("the past was not asked for: ", err)
			}
			began, early := time.Now(), tap.Snapshot()
			deliver(TapReach, c.fetched...)
			<-early.Changed
			var got []media.Seq
			for _, g := range append(early.Groups, tap.Snapshot().Groups...) {
				got = append(got, g.Seq)
			}
			if fmt.Sprint(got) != c.want || time.Since(began) != c.waits || len(edge.sinks) != 1 {
				t.Errorf("%s: the tap had %v after %v, and %d watches are open", name, got, time.Since(began), len(edge.sinks))
			}
		})
	}
}
