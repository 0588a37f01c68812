package media

import "testing"

func TestABridgeHasOneName(t *testing.T) {
	const name = ".bridge/studio%20(a)%2F%C3%A9%2B*/video/low" // as JavaScript writes it
	if avoid, track, ok := CutBridge(name); !ok || avoid != "studio (a)/é+*" || track != "video/low" {
		t.Errorf("got %q, %q, %v", avoid, track, ok)
	}
	for _, other := range []string{"video", ".bridge/main", ".bridge/%6Dain/video", ".bridge/%/video"} {
		if _, _, ok := CutBridge(other); ok {
			t.Errorf("%s is taken for a bridge", other)
		}
	}
}
