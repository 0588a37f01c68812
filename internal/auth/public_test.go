package auth

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReloadKeepsAValidPublicCertificateOverOneThatIsOutOfDate(t *testing.T) {
	dir := t.TempDir()
	public := func(o Options, name string) Options {
		o.PublicCert, o.PublicKey = filepath.Join(dir, name), filepath.Join(dir, "key")
		return o
	}
	write := func(name string, lifetime time.Duration) {
		o := public(Options{}, name)
		check(t, certify(o.PublicCert, o.PublicKey, relayTemplate("www", nil), lifetime, nil))
	}
	write("early", time.Hour) // virtual time starts years before the real one
	synctest.Test(t, func(t *testing.T) {
		write("valid", time.Hour)
		write("expired", -time.Hour)
		o := options(newMesh(t, "a"), "a")
		s := must(Load(public(o, "valid")))
		for _, name := range []string{"expired", "early"} {
			if err := s.Reload(public(o, name)); err == nil || s.CheckPublicDates() != nil {
				t.Errorf("the relay took the %s certificate", name)
			}
		}
		// One that expires in place must stop neither a revocation nor a start.
		time.Sleep(2 * time.Hour)
		check(t, s.Reload(public(o, "valid")))
		must(Load(public(o, "valid")))
	})
}
