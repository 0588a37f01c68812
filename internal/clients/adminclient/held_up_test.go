package adminclient_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/clients/adminclient"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

// stalledTunnel holds up the command's reading for 3 s, in which another operator takes a source.
type stalledTunnel struct {
	later status.Take
	sent  report.TakeRequest
}

func (s *stalledTunnel) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		time.Sleep(2 * time.Second)
		s.later = status.Take{Channel: "news", Source: "main", Holder: "bob", Version: status.Stamp(time.Now(), status.Take{})}
		time.Sleep(time.Second)
	} else if err := json.NewDecoder(r.Body).Decode(&s.sent); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(s.later)
	return w.Result(), err
}

func TestATakeWhoseReadingWasHeldUpGivesWayToALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := &stalledTunnel{}
		c := adminclient.Client{Addr: "localhost:4480", Web: &http.Client{Transport: tunnel}}
		_, _ = c.Take(t.Context(), "", report.TakeRequest{Channel: "news", Source: "backup"}) // to fail would be right too
		if tunnel.sent.Stamp > tunnel.later.Version {
			t.Errorf("the earlier take's stamp is %d above the later one's", tunnel.sent.Stamp-tunnel.later.Version)
		}
	})
}
