package ingest

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/internal/check/manual"
)

func TestManualHasEveryMetric(t *testing.T) {
	s := &Server{
		refusals: map[reason]*atomic.Int64{"any": {}},
		feeds:    map[sourceName]*feed{{"news/one", "main"}: {sender: &udpPort{}}},
	}
	scrape := httptest.NewRecorder()
	s.Admin().ServeHTTP(scrape, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	manual.Check(t, "../../../docs/ingest.md", "metrics", manual.Metrics(scrape.Body.String()))
}
