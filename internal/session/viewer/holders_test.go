package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestTheCoreIsToldOfAShortBudgetButKeepsTheDefault(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		const short = 2500 * ms
		r.connect(0, false).subscribe("video", lite.Terms{MaxLatency: short})
		sleep(time.Second)
		r.mu.Lock()
		defer r.mu.Unlock()
		if want := [2]time.Duration{short, media.DefaultBudget}; r.budgets != want {
			r.Errorf("the core was told %v, want %v", r.budgets, want)
		}
	})
}
