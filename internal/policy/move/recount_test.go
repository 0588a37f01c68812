package move_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/policy/move"
)

// A relay that has restarted with its source cannot say renumbered, since it knows of no earlier count.
func TestALowerNumberAfterASignalIsANewCountIfItIsNewer(t *testing.T) {
	const last = 10 // born at 20 s
	for name, c := range map[string]struct {
		seq  uint64
		born move.Time
		want string
	}{
		"a new count":                     {1, 32_000, "unavailable renumbered"},
		"one that is two groups behind":   {last - 1, 32_000, "unavailable renumbered"},
		"a standby that lags by 16 s":     {last - 2, 32_000, "unavailable"},
		"a stalled source's last group":   {last, 32_000, "unavailable"},
		"an old group in a long budget":   {last - 3, 14_000, "unavailable"},
		"one that is dated a little late": {last - 1, 21_000, "unavailable"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.seq == last-1 && c.born == 32_000 { // it arrives just as a lagging standby's does
				knownbug.Always(t, `10@a unavailable"`)
			}
			w := newWorld(t, "a", "a", inOrder)
			w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: 30_000})
			w.until(19_000)
			w.relay("a").stalled = true
			w.until(30_000)
			w.tell(move.Event{Kind: move.Group, Sub: 1, Conn: w.conns[0].id, Seq: c.seq, At: c.born})
			if story := strings.Join(w.story, " "); !strings.HasSuffix(story, fmt.Sprint(last, "@a ", c.want)) {
				t.Errorf("%s: %q", name, story)
			}
			if c.seq == 1 || c.seq == last || c.seq == last-2 {
				w.share(fmt.Sprint("lower-number-", c.seq))
			}
		})
	}
}
