package record_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// 1.5 million viewers take 150 processes, whose records must be easy to collect
// even if everything went wrong everywhere.
func TestRecordOfACollapseStaysSmall(t *testing.T) {
	const drill, limit = 275 * time.Second, 250 << 10
	rng := rand.New(rand.NewPCG(1, 1))
	spread := func(h *record.Histogram, n int) {
		for range n {
			h.Add(time.Duration(rng.ExpFloat64() * float64(time.Second)))
		}
	}
	r := record.Record{Timeline: record.NewTimeline(drill)}
	for i := range r.Timeline {
		spread(&r.Timeline[i].Lateness, 10_000)
	}
	for relay := range 60 {
		r.AddSpot(fmt.Sprint("r", relay), record.Spot{Trouble: record.Trouble{Skipped: rng.IntN(1e5), Froze: rng.IntN(1e5)}})
	}
	story := func() record.Example {
		e := record.Example{Who: fmt.Sprint("viewer ", rng.IntN(1e6))}
		for range 12 {
			e.Story = append(e.Story, fmt.Sprintf("%.3fs delivered: group %d of source a at r%d", rng.Float64()*275, 1e6+rng.IntN(140), rng.IntN(60)))
		}
		return e
	}
	for range 100_000 {
		key := record.HarmKey{Second: rng.IntN(275), Relay: fmt.Sprint("r", rng.IntN(60)), Stock: rng.IntN(2) == 0, Course: fmt.Sprint(rng.IntN(14))}
		r.AddHarm(record.Harm{HarmKey: key, Froze: 1, Gap: time.Duration(rng.IntN(9000)) * time.Millisecond}, story)
	}
	for entry := range 11 {
		for tenth := range 30 {
			h := r.Hit(record.HitKey{Entry: entry, Class: tenth / 10, Tenth: tenth % 10})
			spread(&h.Hits, 300)
			spread(&h.Aside, 30)
		}
	}
	path := filepath.Join(t.TempDir(), "r"+record.Suffix)
	if err := r.Write(path); err != nil {
		t.Fatal(err)
	}
	if file, err := os.Stat(path); err != nil || file.Size() > limit {
		t.Errorf("the record has %d bytes (%v), want at most %d", file.Size(), err, limit)
	}
}
