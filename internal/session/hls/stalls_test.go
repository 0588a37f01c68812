package hls

import (
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestPlayersReportsOfFreezesAreCounted(t *testing.T) {
	for data, want := range map[string]uint64{
		`bs`: 1, `bl=0,bs,ot=v`: 1, `bs=?1,su`: 1, `cid="a,\"b",bs`: 1, `rtp=100, bs`: 1,
		``: 0, `bl=0,ot=v`: 0, `bs=?0`: 0, `bsa=2`: 0, `cid="a,bs,b"`: 0, `com.example-bs`: 0,
	} {
		onAir(t, func(t *testing.T, r *relay) {
			expect(t, r.get("video.101.m4s?CMCD="+url.QueryEscape(data)), http.StatusOK)
			expect(t, r.get("access", "CMCD-Status", data), http.StatusNoContent)
			if got := r.Stalls()["news/one"]; got != 2*want {
				t.Errorf("two requests with %s count as %d freezes", data, got)
			}
		})
	}
}

// A player reports at its first group after an outage, which can come before the channel is announced again.
func TestAFreezeIsCountedThoughItsChannelIsYetToBeAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.table.edge = lateEdge{r, time.Now().Add(time.Second)}
		expect(t, r.get("access?CMCD=bs"), http.StatusNoContent)
		if got := r.Stalls()["news/one"]; got != 1 {
			t.Errorf("it counts %d freezes", got)
		}
	})
}
