package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
)

// Relays that show the same certificate take each other's session tickets, which spares a viewer's second connection
// the certificate and its signature. The ticket key is derived from the certificate's, whose holder could pose as any of
// them already. TLS 1.3 exchanges keys afresh when it resumes, so that key reveals no recorded session.

// derive returns a secret that only the holders of a certificate's key have.
func derive(cert *tls.Certificate, label string) []byte {
	key, _ := x509.MarshalPKCS8PrivateKey(cert.PrivateKey) // it takes every key that crypto/tls loads
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

// sealerFor returns a config that only seals and opens tickets.
func sealerFor(cert *tls.Certificate) *tls.Config {
	sealer := new(tls.Config)
	sealer.SetSessionTicketKeys([][32]byte{[32]byte(derive(cert, "hitless session tickets"))})
	return sealer
}

// shareTickets makes conf seal its tickets so, for the names in the certificate.
func (s *Store) shareTickets(conf *tls.Config) *tls.Config {
	own := new(tls.Config) // with random keys, which it replaces daily
	sealer := func(cs tls.ConnectionState) *tls.Config {
		if c := s.current.Load(); !s.dev && cs.Version >= tls.VersionTLS13 && c.public.Leaf.VerifyHostname(cs.ServerName) == nil {
			return c.sealer
		}
		return own
	}
	conf.WrapSession = func(cs tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return sealer(cs).EncryptTicket(cs, session)
	}
	conf.UnwrapSession = func(ticket []byte, cs tls.ConnectionState) (*tls.SessionState, error) {
		return sealer(cs).DecryptTicket(ticket, cs)
	}
	return conf
}
