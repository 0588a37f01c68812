package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

func (r *relay) try(file string) *httptest.ResponseRecorder {
	return r.get(file, failoverHeader, string(trying))
}

func (r *relay) insist(file string) *httptest.ResponseRecorder {
	return r.get(file, failoverHeader, string(insisting))
}

func (r *relay) lose(cutOff bool) {
	r.cutOff, r.gone = cutOff, true
	r.signal(contract.Unavailable)
}

func (r *relay) heal() {
	r.cutOff, r.gone = false, false
	r.signal(contract.Flowing)
}

func TestARelayThatIsCutOffSendsOnlyACacheThatTriesElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newRelay(), newRelay()
		play(1, 4, "main", first, second)
		list := first.join(t, "video")
		first.lose(true)
		second.cutOff = true // it misses the first
		play(5, 10, "main", second)
		began := time.Now()
		for _, file := range []string{indexFile, list, "video.10.m4s"} {
			expect(t, first.try(file), http.StatusForbidden, "Cache-Control", "no-store")
			expect(t, second.try(file), http.StatusOK)
		}
		if took := time.Since(began); took > promptly {
			t.Errorf("that took %v", took)
		}
		for _, w := range []*httptest.ResponseRecorder{first.get(list), first.get(list, "Via", "1.1 cache"), first.insist(list)} {
			expect(t, w, http.StatusOK)
			equal(t, strings.Contains(w.Body.String(), "#EXT-X-GAP"), true)
		}
	})
}

func TestAnOutageOfTheSourcesMovesNoCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		play(1, 4, "main", r)
		list := r.join(t, "video")
		r.lose(false)
		time.Sleep(10 * time.Second)
		expect(t, r.try(list), http.StatusOK)
	})
}

// The ingress has died, so both relays miss one, and the source starts again at another.
func TestPlayersStayWithTheirRelayIfNoRelayDidBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := carrying("main", runFrom(1, 100)), newRelay()
		broadcast(100, 103, first)
		list := first.join(t, "video")
		first.lose(true)
		second.lose(true)
		time.Sleep(10 * time.Second)
		expect(t, first.try(list), http.StatusForbidden)
		expect(t, second.try(list), http.StatusForbidden)
		expect(t, first.insist(list), http.StatusOK)

		first.stated = runFrom(2, 109)
		first.gone, second.gone, second.stated = false, false, first.stated
		first.signal(contract.Flowing)
		time.Sleep(period - promptly/2)
		time.AfterFunc(promptly/2, func() {
			for _, r := range []*relay{second, first} {
				r.send(109, 109*period, period, "video")
			}
		})
		expect(t, second.try(list), http.StatusForbidden)
		synctest.Wait()
		equal(t, first.try(list).Body.String(), first.get(list).Body.String())
	})
}

func TestACacheComesBackFromAnotherRelayToNoGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := carrying("main", runFrom(1, 100))
		second := carrying("main", first.stated)
		broadcast(100, 107, first, second)
		list := first.join(t, "video")
		first.lose(true)
		for seq := media.Seq(108); seq < 114; seq++ {
			broadcast(seq, seq, second)
			expect(t, first.try(list), http.StatusForbidden)
			expect(t, second.try(list), http.StatusOK)
			expect(t, first.get(list), http.StatusOK) // a player of its own
		}
		first.heal()
		for seq := media.Seq(114); seq < 119; seq++ {
			broadcast(seq, seq, first, second)
			expect(t, first.try(list), http.StatusForbidden)
		}
		broadcast(119, 119, first, second)
		for _, w := range []*httptest.ResponseRecorder{first.try(list), first.insist(list)} {
			equal(t, w.Body.String(), second.get(list).Body.String())
			equal(t, strings.Contains(w.Body.String(), "#EXT-X-GAP"), false)
		}
	})
}

func TestACacheThatTriesIsAnsweredWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		play(1, 1, "main", r)
		began := time.Now()
		expect(t, r.try(indexFile), http.StatusGatewayTimeout)
		equal(t, time.Since(began), promptly)
		expect(t, r.insist(indexFile), http.StatusOK)
	})
}
