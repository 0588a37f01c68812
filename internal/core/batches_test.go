package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Each group is sent when it is over, and takes up to 40 ms to read. The source has no timestamps, and falls 5 s behind in its first groups.
func TestALateSourceOfWholeGroupsIsNotServedStale(t *testing.T) {
	const period, ms = 2 * time.Second, time.Millisecond
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 181, 310, 747} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 1))
			lags := time.Duration(30+dice.IntN(10)) * time.Second
			var waits, takes [100]time.Duration
			for n := range waits {
				waits[n], takes[n] = time.Duration(dice.IntN(30))*ms, time.Duration(dice.IntN(3)*dice.IntN(3)*dice.IntN(3))*5*ms
			}
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{unstamped: true, sent: func(made time.Duration) time.Duration {
				n := int(made / period)
				return stepAt(lags+1, 5*time.Second)(time.Duration(n+1)*period + waits[n] + time.Duration(float64(takes[n])*float64(made%period)/float64(period)))
			}})
			s := m.view("video", media.DefaultBudget)
			m.run(lags + 19*time.Second - m.clock())
			if s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * period }); len(s.groups) == 0 {
				t.Error("no group came")
			}
		})
	}
}
