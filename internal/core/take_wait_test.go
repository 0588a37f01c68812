package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

func TestATakenSourceIsBackSoonHoweverOftenItHasFailed(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(4*time.Second, "main backup")
	for failures := 1; failures <= 6; failures++ {
		backup.stallFor(3 * time.Second)
		viewer.mustSee(28*time.Second, "main backup"+strings.Repeat(" main backup", failures))
	}
}

func TestATakenSourceThatKeepsStallingDoesNotOscillate(t *testing.T) {
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	viewer.mustSee(4*time.Second, "main backup")
	for range 8 {
		backup.stallFor(2 * time.Second)
		m.run(16 * time.Second)
	}
	viewer.mustSee(0, "main backup main")
}
