package daemon

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestARelayLogsItsCertificatesExpiryOnce(t *testing.T) {
	var out strings.Builder
	log, start := slog.New(slog.NewTextHandler(&out, nil)), time.Now()
	for look := start; look.Sub(start) < time.Hour; look = look.Add(time.Minute) {
		logExpiries(log, look, look.Add(time.Minute), start.Add(10*time.Minute), time.Time{})
	}
	if got := out.String(); strings.Count(got, "has expired") != 1 || !strings.Contains(got, "use=mesh") {
		t.Errorf("it logged %q", got)
	}
}
