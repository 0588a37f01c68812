package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestStatusCountsHLSPlayersAmongItsViewers(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"name": "a", "viewers": 1, "totals": {"hls_players": 8}, "matching": 1, "channels": [{"name": "news", "viewers": 1}]}`)
	}))
	defer relay.Close()
	if _, out := invoke(t, "status --admin "+relay.Listener.Addr().String()); !strings.Contains(out, "; 9 viewers;") {
		t.Error(out)
	}
}

func TestStatusOfANameThatMatchesNothingDoesNotReadAsNoRisk(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"name": "a", "matching": %d}`, strings.Count(r.FormValue("match"), "news"))
	}))
	defer relay.Close()
	for args, fails := range map[string]bool{"": false, "news": false, "--json nwes": true, "nwes": true} {
		code, out := invoke(t, "status --admin "+relay.Listener.Addr().String()+" "+args)
		if (code == 1) != fails || fails && (strings.Contains(out, "at risk") || !strings.Contains(out, `matches "nwes"`)) {
			t.Errorf("status %s: exit %d:\n%s", args, code, out)
		}
	}
}
