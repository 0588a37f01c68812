package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/auth"
)

func TestTheManualsInstallBringsWhatThePackagedSettingsName(t *testing.T) {
	o := operate(t, "", "lon,fra")
	read := func(path string) string {
		data, err := os.ReadFile(path)
		o.check(err)
		return string(data)
	}
	copied := strings.Fields(regexp.MustCompile(`(?m)^tar c (.*) \| ssh`).FindStringSubmatch(read("../../docs/deployment.md"))[1])
	settings, _ := filepath.Glob("../../packaging/*.env")
	for _, path := range settings {
		for _, named := range regexp.MustCompile(`--(?:ca|config) /etc/hitless/(\S+)`).FindAllStringSubmatch(read(path), -1) {
			if !slices.Contains(copied, named[1]) {
				t.Errorf("%s names %s, which the manual does not install", path, named[1])
			}
		}
		if advice := regexp.MustCompile(`'hitless (token [^']*)'`).FindStringSubmatch(read(path)); advice != nil {
			if e := auth.ExpiryOf(o.run(strings.Fields(advice[1])...)); e.At.Sub(e.Notice) < auth.LongestNotice {
				t.Errorf("the token of %s lasts only until %v", path, e.At)
			}
		}
	}
	// nginx makes only the last folder of the path.
	if cache := regexp.MustCompile(`proxy_cache_path (\S+)`).FindStringSubmatch(read("../../packaging/nginx-hls.conf"))[1]; filepath.Dir(cache) != "/var/cache" {
		t.Errorf("not every machine has the parent of %s", cache)
	}
}

func TestARelayWithNoPublicCertificateReportsOneExpiry(t *testing.T) {
	o := operate(t, "", "a,b")
	metrics, err := o.Relay("a").Admin().Get(t.Context(), "/metrics")
	o.check(err)
	if got := regexp.MustCompile(`certificate_expiry_timestamp_seconds\{.*\}`).FindAllString(string(metrics), -1); len(got) != 1 {
		t.Errorf("the relay reports %q", got)
	}
}
