package move_test

import "testing"

func TestASlateKeepsNobodyAtARelayThatIsCutOff(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.until(4000)
	w.relay("a").cutOff, w.relay("a").slate, w.relay("b").cutOff = true, true, true
	w.until(20_000)
	w.relay("b").cutOff = false
	w.until(26_000)
	w.expectPlaying("b", 1000)
	w.share("slate-at-a-cut-off-relay")
}

func TestViewersTakeOneCopyOfASlateThatEveryRelayHas(t *testing.T) {
	w := newWorld(t, "abcdef", "abcdef", inOrder)
	w.watch()
	w.until(4000)
	w.each("abcdef", func(r *relay) { r.cutOff, r.slate = true, true })
	w.until(20_000)
	w.share("slate-at-every-relay")
	w.requests, w.groups = 0, 0
	if w.until(140_000); w.requests > 8 || w.groups > 70 || len(w.story) != int(w.last) {
		t.Errorf("60 groups took %d copies and %d requests: %v", w.groups, w.requests, w.story)
	}
}
