package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestViewersFailBackThoughTheFeedOfBothSourcesComesInBatches(t *testing.T) {
	failBack := func(t *testing.T, batchesFrom time.Duration) {
		const batch = 400 * time.Millisecond
		feed := programme{declared: byLibrary, sent: func(at time.Duration) time.Duration {
			if at < batchesFrom {
				return at
			}
			return at.Truncate(batch) + batch
		}}
		m := pair(t)
		m.airVideo("in1", "main", 0, feed)
		m.airVideo("in2", "backup", 100, feed)
		m.run(5 * time.Second)
		viewer := m.watch("edge", "news", "video")
		m.run(50*time.Second - m.clock())
		m.take("in1", "backup")
		viewer.mustSee(20*time.Second, "main backup")
		m.take("in1", "")
		viewer.mustSee(25*time.Second, "main backup main")
	}
	t.Run("from the start", func(t *testing.T) { failBack(t, 0) })
	t.Run("lately", func(t *testing.T) {
		knownbug.Always(t, `has seen "main backup", want "main backup main"`)
		failBack(t, time.Minute)
	})
}
