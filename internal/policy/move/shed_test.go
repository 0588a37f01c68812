package move_test

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// shedding has relays lose every other group from 5 s on, as behind a slow link.
func shedding(t *testing.T, relays string, viewers int) *world {
	t.Helper()
	w := newWorld(t, "abc", "abc", inOrder)
	w.each("abc", func(r *relay) { r.viewers = viewers })
	w.watch()
	w.until(5000)
	w.each(relays, func(r *relay) { r.sheds = true })
	return w
}

func (w *world) expectEveryGroupFrom(from, to move.Time) {
	w.t.Helper()
	w.until(from)
	w.story = nil
	if w.until(to); len(w.story) != int((to-from)/period) {
		w.t.Errorf("from %d to %d ms it got only %s", from, to, strings.Join(w.story, " "))
	}
}

func TestASourceThatKeepsLosingGroupsCostsFewDials(t *testing.T) {
	w := shedding(t, "abc", 0)
	if w.until(305_000); len(w.dials) > 16 || len(w.story) < 75 {
		t.Errorf("in five minutes it made %d dials, and got %d groups", len(w.dials), len(w.story))
	}
}

func TestAViewerOnATightLineDoesNotAskAroundForALostGroup(t *testing.T) {
	w := shedding(t, "abc", 0)
	w.line = w.size * int(step) / 500 // a group takes half a second
	if w.until(41_000); len(w.dials) > 1 || len(w.story) < 9 {
		t.Errorf("it dialled %v, and got %v", w.dials, w.story)
	}
	w.share("tight-line-loses-groups")
}

// behindALink is shedding by relays that know the cause, and say so.
func behindALink(t *testing.T, relays string, viewers int) *world {
	t.Helper()
	w := shedding(t, relays, viewers)
	w.each(relays, func(r *relay) { r.knows = true })
	return w
}

func TestARelayThatLosesGroupsIsLeftAtOnce(t *testing.T) {
	w := behindALink(t, "a", 0)
	w.expectEveryGroupFrom(5000, 41_000)
	w.expect("dials", w.dials, "a b")
	w.share("behind")
}

func TestACrowdLeavesARelayThatKeepsLosingGroups(t *testing.T) {
	behindALink(t, "a", 5000).expectEveryGroupFrom(31_000, 61_000)
}

func TestAViewerPassesASecondRelayThatIsBehindTheLink(t *testing.T) {
	w := behindALink(t, "ab", 5000)
	w.expectEveryGroupFrom(31_000, 61_000)
	w.expect("dials", w.dials, "a b c")
	w.share("behind-twice")
}

func TestACrowdThatIsBehindALinkEverywhereTriesFewRelays(t *testing.T) {
	w := behindALink(t, "abc", 5000)
	if w.until(305_000); len(w.dials) > 7 || len(w.story) < 75 || len(w.conns) > 1 {
		t.Errorf("in five minutes it made %d dials, kept %d and got %d groups", len(w.dials), len(w.conns), len(w.story))
	}
}
