package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The expiry of a certificate that has been renewed does the same, but is looked for only every 10 s.
func TestLinksOutliveCertificatesThatWereReplacedInTime(t *testing.T) {
	o := operate(t, "", "a,b")
	next := t.TempDir()
	create := o.Command("init", "a=127.0.0.1:1", "b=127.0.0.1:2")
	create.Dir = next
	o.check(create.Run())
	install := func(flag int, files ...string) {
		for _, relay := range []string{"a", "b"} {
			for _, name := range files {
				path := filepath.Join("relays", relay, name)
				data, err := os.ReadFile(filepath.Join(next, path))
				o.check(err)
				f, err := os.OpenFile(o.dir.Path(path), os.O_WRONLY|flag, 0)
				o.check(err)
				_, err = f.Write(data)
				o.check(err)
				o.check(f.Close())
			}
			o.hangUp(relay)
		}
		time.Sleep(2 * time.Second)
	}
	o.awaitLog("a", "link up")
	install(os.O_APPEND, "ca.crt")
	install(os.O_TRUNC, "relay.crt", "relay.key")
	install(os.O_TRUNC, "ca.crt")
	for line := range strings.Lines(o.Relay("a").Log()) {
		if strings.Contains(line, "link down") && strings.Contains(line, "unknown authority") {
			t.Error("the link was closed for a certificate that neither relay has any longer")
		}
	}
}
