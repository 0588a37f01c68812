package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

// Authorities returns fingerprints of the keys that the relay trusts to vouch for its peers. They tell one mesh from another.
func (s *Store) Authorities() []string { return s.current.Load().authorities }

// loadAuthorities returns those of a PEM file's certificates.
func loadAuthorities(path string) (prints []string, err error) {
	data, err := readPEM(path)
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			prints = append(prints, fmt.Sprintf("%x", sha256.Sum256(cert.RawSubjectPublicKeyInfo)))
		}
	}
	return prints, err
}
