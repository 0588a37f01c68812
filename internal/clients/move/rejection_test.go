package move_test

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/clients/move"
)

func TestRejectionsEndAWatchThoughSomeRelaysNeverAnswer(t *testing.T) {
	for name, fault := range map[string]func(*relay){
		"gone":   func(r *relay) { r.refuses = move.Gone },
		"paused": func(r *relay) { r.thaw = move.Never },
	} {
		w := newWorld(t, "abcdefg", "abcdefg", inOrder)
		w.each("abc", func(r *relay) { r.refuses = move.Rejected })
		w.each("defg", fault)
		w.watch()
		w.until(20_000)
		if story := strings.Join(w.story, " "); !strings.HasSuffix(story, "rejected") {
			t.Errorf("%s: %q", name, story)
		}
		w.share("rejected-or-" + name)
	}
}

// A crowd's dials are spaced, so the last relay's turn comes after the viewer has said unavailable.
func TestACrowdFindsTheOneRelayThatTakesItsToken(t *testing.T) {
	w := newWorld(t, "abcdefg", "abcdefg", inOrder)
	w.each("abcdefg", func(r *relay) { r.viewers = 25_000 })
	w.watch()
	w.until(3000)
	w.each("bcdef", func(r *relay) { r.refuses = move.Rejected })
	w.relay("a").refuses = move.Gone
	w.until(90_000)
	if story := strings.Join(w.story, " "); !strings.HasSuffix(story, "@g") {
		t.Errorf("%q", story)
	}
}
