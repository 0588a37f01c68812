package lastmile

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// bursts has packets waiting for the first part of every 2 s, for a minute.
type bursts struct {
	start time.Time
	busy  time.Duration
}

func (b bursts) read([]byte) (_ int, waited bool, _ error) {
	since := time.Since(b.start)
	if since > time.Minute {
		return 0, false, io.EOF
	}
	if into := since % (2 * time.Second); into > b.busy {
		time.Sleep(2*time.Second - into)
		waited = true
	}
	time.Sleep(100 * time.Microsecond)
	return 0, waited, nil
}

func TestAForwarderThatNeverCatchesUpSaysSo(t *testing.T) {
	for busy, want := range map[time.Duration]bool{1600 * time.Millisecond: false, 2 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			swamped := false
			newForwarder(&plan.Plan{}, downstream, io.Discard).run(bursts{time.Now(), busy}.read, func() { swamped = true })
			if swamped != want {
				t.Errorf("busy for %v in every 2 s, it says that it is swamped: %v", busy, swamped)
			}
		})
	}
}
