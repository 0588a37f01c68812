package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

func TestARelayThatIsCutOffDoesNotRepeatAnOldEnd(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.signal(contract.Ended)
		r.gone, r.cutOff = true, true
		time.Sleep(3 * time.Second)
		equal(t, r.outline(t), "100 101 102 end")

		time.Sleep(2 * time.Second)
		for _, file := range []string{indexFile, "video.list.m3u8"} {
			expect(t, r.get(file), http.StatusServiceUnavailable)
			expect(t, r.try(file), http.StatusForbidden)
		}
		expect(t, r.get("video.102.m4s"), http.StatusOK)

		r.inView = true
		equal(t, r.outline(t), "100 101 102 end")
		expect(t, r.try("video.list.m3u8"), http.StatusOK)

		r.cutOff, r.inView = false, false
		equal(t, r.outline(t), "100 101 102 end")
	})
}

// The channel may be back beyond the cut. But a player that reloads its playlist is owed the end.
func TestANewPlayerAtARelayThatHasJustBeenCutOffGetsNoOldEnd(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.signal(contract.Ended)
		r.gone, r.cutOff = true, true
		for range 4 {
			expect(t, r.get(indexFile), http.StatusServiceUnavailable)
			expect(t, r.try(indexFile), http.StatusForbidden)
			equal(t, r.outline(t), "100 101 102 end")
			time.Sleep(time.Second)
		}
	})
}
