package relay

import (
	"testing"
	"time"
)

func TestRelaysThatStartWithAPeerOutOfReachSuspectACut(t *testing.T) {
	t.Parallel()
	far, home := start(t, "far"), start(t, "home")
	_ = far.Close()
	near := start(t, "near", home, far)
	for deadline := time.Now().Add(time.Minute); !near.hub.CutOff() || time.Since(near.hub.Epoch()) < 4*time.Second; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it does not count itself cut off")
		}
	}
}
