package move_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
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

func TestAnExpiryIsReportedThoughOneRelayIsAway(t *testing.T) {
	for name, c := range map[string]struct {
		verdict move.Cause
		viewers int
		away    func(*relay)
		want    string
	}{
		"ended":   {move.Ended, 0, func(r *relay) { r.refuses = move.Gone }, "ended rejected"},
		"off-air": {move.Unavailable, 5000, func(r *relay) { r.thaw = move.Never }, "unavailable rejected"},
		"crowd":   {"", 5000, func(r *relay) { r.thaw = move.Never }, "rejected"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "abcd", "abcd", inOrder)
			w.each("abcd", func(r *relay) { r.viewers = c.viewers })
			w.watch()
			w.until(5000)
			w.each("abcd", func(r *relay) { r.verdict = c.verdict })
			w.until(15_000)
			c.away(w.relay("a"))
			w.each("bcd", func(r *relay) { r.refuses = move.Rejected })
			w.dismiss("bcd")
			w.until(30_000)
			if story := strings.Join(w.story, " "); !strings.HasSuffix(story, c.want) {
				t.Errorf("%s: %q", name, story)
			}
			w.share("expiry-" + name)
		})
	}
}

// No group comes to end the search while a channel is off the air, however long that is.
func TestARejectionIsForgottenOnceThatRelayTakesTheToken(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.each("ab", func(r *relay) { r.verdict = move.Unavailable })
	w.relay("a").refuses = move.Rejected
	w.watch()
	w.until(1000)
	w.relay("a").refuses = ""
	w.until(40_000)
	w.relay("b").refuses = move.Rejected
	w.dismiss("b")
	w.until(45_000)
	w.relay("a").verdict = ""
	w.until(50_000)
	if story := strings.Join(w.story, " "); !strings.HasSuffix(story, "@a") {
		t.Errorf("%q", story)
	}
	w.share("rejection-forgotten")
}

// dismiss has relays close the viewer's connections for its token.
func (w *world) dismiss(names string) {
	for _, c := range slices.Clone(w.conns) {
		if c.up && strings.Contains(names, c.relay.name) {
			w.tell(move.Event{Kind: move.Down, Conn: c.id, Cause: move.Rejected})
		}
	}
}

func TestAPauseOfTheOneRelayThatTakesTheTokenEndsNoWatch(t *testing.T) {
	for from := move.Time(5000); from < 25_000; from += 500 {
		w := newWorld(t, "abcd", "abcd", inOrder)
		w.each("bcd", func(r *relay) { r.refuses = move.Rejected })
		w.watch()
		w.until(5000)
		w.relay("a").verdict = move.Unavailable
		w.until(from)
		w.pause("a", 2000)
		w.until(40_000)
		w.relay("a").verdict = ""
		w.until(50_000)
		if story := strings.Join(w.story, " "); !strings.HasSuffix(story, "@a") {
			t.Errorf("from %d: %q", from, story)
		}
	}
}

// Without a crowd the connection is given up after 3 s of silence, and in one it is kept.
func TestALongerPauseOfThatRelayEndsNoWatchEither(t *testing.T) {
	for _, viewers := range []int{0, 5000} {
		for _, lasts := range []move.Time{1000, 4000, 6000} {
			for from := move.Time(5000); from < 25_000; from += 500 {
				w := newWorld(t, "abcd", "abcd", inOrder)
				w.each("abcd", func(r *relay) { r.viewers = viewers })
				w.each("bcd", func(r *relay) { r.refuses = move.Rejected })
				w.watch()
				w.until(5000)
				w.relay("a").verdict = move.Unavailable
				w.until(from)
				w.pause("a", lasts)
				w.until(40_000)
				w.relay("a").verdict = ""
				w.until(50_000)
				if story := strings.Join(w.story, " "); !strings.HasSuffix(story, "@a") {
					t.Errorf("%d viewers, for %d from %d: %q", viewers, lasts, from, story)
				}
				if viewers == 0 && lasts == 6000 && from == 7000 {
					w.share("pause-among-rejections")
				}
			}
		}
	}
}
