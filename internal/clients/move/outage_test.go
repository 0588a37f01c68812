package move_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/clients/move"
)

// Every relay but one is cut off, and that one is silent for a while: with the viewer's whole line, or alone.
func TestTheOnlyRelayWithAPathIsFoundAgainAfterASilence(t *testing.T) {
	fromF := func(event string) bool { return strings.HasSuffix(event, "@f") }
	for _, silent := range []string{"abcdef", "f"} {
		for _, browser := range []bool{false, true} {
			for lasts := move.Time(3000); lasts < 40_000; lasts += 300 {
				w := newWorld(t, "abcdef", "abcdef", inOrder)
				w.browser = browser
				w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
				w.tell(move.Event{Kind: move.Watch, Sub: 3, Channel: "tv", Budget: 4000})
				w.watch()
				w.until(4000)
				w.each("abcde", func(r *relay) { r.cutOff = true })
				w.until(12_500)
				w.pause(silent, lasts)
				w.until(12_500 + lasts)
				w.story, w.others = nil, nil
				if w.until(15_500 + lasts); !slices.ContainsFunc(w.story, fromF) || !slices.ContainsFunc(w.others, fromF) {
					t.Errorf("%s silent for %d ms, browser %v: got %v and %v", silent, lasts, browser, w.story, w.others)
				}
				if silent != "f" && !browser && lasts == 9000 {
					w.share("line-freezes-among-cut-off-relays")
				}
			}
		}
	}
}
