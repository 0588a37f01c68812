package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// maxAuthorities is more than a mesh has at once. A longer list is a public bundle.
const maxAuthorities = 8

// AuthorityALPN returns the ALPN tokens by which a client names the authorities that it
// was given, so that a relay with a public certificate still shows it the mesh's.
// TLS has an extension for this, which crypto/tls neither sends nor shows to a server.
func AuthorityALPN(roots *x509.CertPool) (tokens []string) {
	if roots == nil {
		return nil
	}
	//nolint:staticcheck // it is deprecated for leaving out the system's roots, which is what is wanted
	if subjects := roots.Subjects(); len(subjects) <= maxAuthorities {
		for _, subject := range subjects {
			tokens = append(tokens, authorityToken(subject))
		}
	}
	return tokens
}

func authorityToken(subject []byte) string {
	sum := sha256.Sum256(subject)
	return "hitless-ca-" + hex.EncodeToString(sum[:8])
}

// trusts reports whether a client names cert's issuer, and asks for no host that cert lacks.
func trusts(hello *tls.ClientHelloInfo, cert *x509.Certificate) bool {
	return slices.Contains(hello.SupportedProtos, authorityToken(cert.RawIssuer)) &&
		(hello.ServerName == "" || cert.VerifyHostname(hello.ServerName) == nil)
}
