package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/port"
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
	r.signal(port.Unavailable)
}

func (r *relay) heal() {
	r.cutOff, r.gone = false, false
	r.signal(port.Flowing)
}

func TestARelayThatIsCutOffSendsOnlyACacheThatTriesElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newRelay(), newRelay()
		play(1, 4, "main", first, second)
		list := first.join(t)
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
		list := r.join(t)
		r.lose(false)
		time.Sleep(10 * time.Second)
		expect(t, r.try(list), http.StatusOK)
	})
}

// The ingress has died, so both relays miss one, and the source starts again at another.
func TestPlayersStayWithTheirCountIfNoRelayDidBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := carrying("main", runFrom(1, 100)), newRelay()
		broadcast(100, 103, first)
		list := first.join(t)
		first.lose(true)
		second.lose(true)
		time.Sleep(10 * time.Second)
		expect(t, first.try(list), http.StatusForbidden)
		expect(t, second.try(list), http.StatusForbidden)
		expect(t, first.insist(list), http.StatusOK)

		first.restart(runFrom(2, 0))
		first.gone, second.gone, second.stated = false, false, first.stated
		first.signal(port.Flowing)
		time.Sleep(period - promptly/2)
		time.AfterFunc(promptly/2, func() {
			for _, r := range []*relay{second, first} {
				r.send(0, 0, period, "video")
			}
		})
		expect(t, second.try(list), http.StatusForbidden)
		synctest.Wait()
		equal(t, first.try(list).Body.String(), first.get(list).Body.String())
	})
}

func TestACacheComesBackFromAnotherRelayToItsNumbersAndNoGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list, witness, cold := afterARestart(t)
		expect(t, witness.try(list), http.StatusOK)
		witness.lose(true)
		for seq := range media.Seq(6) {
			broadcast(8+seq, 8+seq, cold)
			expect(t, witness.try(list), http.StatusForbidden)
			expect(t, cold.try(list), http.StatusOK)
			expect(t, witness.get(list), http.StatusOK) // a player of its own
		}
		witness.heal()
		go witness.try(list)
		broadcast(14, 19, witness, cold)
		own := witness.position(list)
		for _, w := range []*httptest.ResponseRecorder{witness.try(list), witness.insist(list)} {
			equal(t, strings.Join(segmentLinks.FindAllString(w.Body.String(), -1), " "), strings.Join(cold.segments(list), " "))
			equal(t, strings.Contains(w.Body.String(), "#EXT-X-GAP"), false)
		}
		equal(t, witness.position(list), own)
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
