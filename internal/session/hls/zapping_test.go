package hls

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
)

var playerQuery = regexp.MustCompile(`player=\w+`)

// tune gets a steered index and then its playlist. It returns that playlist, or "" if either is refused.
func (s *seating) tune(address string) string {
	request, w := httptest.NewRequest(http.MethodGet, "https://a.example/hls/news/one/"+indexFile, nil), httptest.NewRecorder()
	request.RemoteAddr = address
	s.Steering = Steering{Address: "a.example:443", Refer: func(bool) (lite.Referral, bool) {
		return lite.Referral{Near: []lite.Neighbour{{Address: "b.example:443", Public: true, RoomOnTCP: true}}}, true
	}}
	s.ServeHTTP(w, request)
	list := "video" + listSuffix + "?wait=never&" + playerQuery.FindString(w.Body.String())
	if w.Code != http.StatusOK || s.from(address, list) != http.StatusOK {
		return ""
	}
	return list
}

// rush returns how many tune in at once.
func (s *seating) rush(from func(i int) string) (in int) {
	for in < 500 && s.tune(from(in)) != "" {
		in++
	}
	return in
}

func TestASteeredPlayerThatChangesChannelHoldsOneSeat(t *testing.T) {
	var fit int
	withSeats(t, func(_ *testing.T, s *seating) { fit = s.rush(home) })
	if fit < 10 || fit == 500 {
		t.Fatalf("%d fit", fit)
	}
	withSeats(t, func(t *testing.T, s *seating) {
		for round := range 15 {
			for i := range fit * 9 / 10 {
				if s.tune(home(i)) == "" {
					t.Fatalf("player %d was refused at change %d, where %d fit", i, round, fit)
				}
			}
			s.next()
		}
	})
	withSeats(t, func(t *testing.T, s *seating) { // two share a connection, and then a rush does
		first := s.tune(looper)
		s.next()
		second := s.tune(looper)
		equal(t, s.from(looper, first), http.StatusOK)
		equal(t, s.from(looper, second), http.StatusOK)
		s.next()
		if in := s.rush(func(int) string { return looper }); in > fit {
			t.Errorf("%d got in on one connection, where %d fit", in, fit)
		}
	})
}

func TestAPlayerThatCannotBeSteeredHasNoID(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.steered("video")
		for agent, want := range map[string]bool{
			"Mozilla/5.0": true, "VLC/3.0.20 LibVLC/3.0.20": false, "GStreamer souphttpsrc 1.22.0 libsoup/3.2.2": false, "Lavf/59.27.100": false,
		} {
			w := r.do(http.MethodGet, "https://a.example/hls/news/one/"+indexFile, "User-Agent", agent)
			if expect(t, w, http.StatusOK); strings.Contains(w.Body.String(), playerParam+"=") != want {
				t.Errorf("%s should have an id: %v", agent, want)
			}
		}
	})
}
