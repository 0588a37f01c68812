package core_test

import (
	"testing"
	"time"
)

func TestViewersFailBackThoughTheFeedOfBothSourcesComesInBatches(t *testing.T) {
	failBack := func(t *testing.T, batch, batchesFrom time.Duration) {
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
		viewer.mustSee(15*time.Second, "main backup main")
	}
	for _, batch := range []time.Duration{360 * time.Millisecond, 400 * time.Millisecond, 440 * time.Millisecond} {
		t.Run(batch.String()+" from the start", func(t *testing.T) { failBack(t, batch, 0) })
		t.Run(batch.String()+" lately", func(t *testing.T) { failBack(t, batch, time.Minute) })
	}
}

func TestATakeIsObeyedAsTheFeedOfBothSourcesTurnsBursty(t *testing.T) {
	for _, batch := range []time.Duration{360 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		for from := 49 * time.Second; from < 54*time.Second; from += 700 * time.Millisecond {
			feed := func(delay time.Duration) programme {
				return programme{declared: byLibrary, sent: func(at time.Duration) time.Duration {
					if at < from {
						return at + delay
					}
					return at.Truncate(batch) + batch + delay
				}}
			}
			m := pair(t)
			m.airVideo("in1", "main", 0, feed(0))
			m.airVideo("in2", "backup", 100, feed(30*time.Millisecond))
			m.run(5 * time.Second)
			viewer := m.watch("edge", "news", "video")
			m.run(50500*time.Millisecond - m.clock())
			m.take("in1", "backup")
			if m.run(4500 * time.Millisecond); viewer.sources() != "main backup" {
				t.Errorf("with batches of %v from %v, the viewer has seen %q", batch, from, viewer.sources())
			}
		}
	}
}

// ffmpeg packs about 0.3 s of sound together, so a group ends anywhere in a batch.
func TestViewersFailBackToASourceWhoseBatchesDriftThroughItsGroups(t *testing.T) {
	for _, batch := range []time.Duration{240 * time.Millisecond, 280 * time.Millisecond, 360 * time.Millisecond} {
		feed := programme{declared: byLibrary, sent: func(at time.Duration) time.Duration { return at.Truncate(batch) + batch }}
		m := pair(t)
		main := m.airVideo("in1", "main", 0, feed)
		m.airVideo("in2", "backup", 100, feed)
		m.run(5 * time.Second)
		viewer, want := m.watch("edge", "news", "video"), "main"
		for _, hold := range []time.Duration{6 * time.Second, 12 * time.Second} {
			m.run(40 * time.Second)
			main.leave(false)
			m.run(4 * time.Second)
			main, want = m.airVideo("in1", "main", 0, feed), want+" backup main"
			if m.run(hold + 16*time.Second); viewer.sources() != want {
				t.Errorf("with batches of %v, the viewer has seen %q", batch, viewer.sources())
			}
		}
	}
}
