package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// sealed is a JWT that a relay signs with its mesh key. No token key verifies it, so it is no token.
type sealed struct {
	Content     json.RawMessage `json:"content"`
	Certificate []byte          `json:"certificate"`
	jwt.RegisteredClaims
}

// Seal returns text that a client can keep for the mesh. Any relay can Unseal it, and nobody else can make or change it.
func (s *Store) Seal(content any) (string, error) { return s.seal(content, jwt.RegisteredClaims{}) }

func (s *Store) seal(content any, claims jwt.RegisteredClaims) (string, error) {
	mesh := s.current.Load().mesh
	data, err := json.Marshal(content)
	if err != nil {
		return "", err
	}
	method := "PS256"
	switch key := mesh.Leaf.PublicKey.(type) {
	case *ecdsa.PublicKey:
		method = fmt.Sprint("ES", min(max(key.Params().BitSize, 256), 512))
	case ed25519.PublicKey:
		method = "EdDSA"
	}
	return jwt.NewWithClaims(jwt.GetSigningMethod(method), sealed{Content: data, Certificate: mesh.Leaf.Raw, RegisteredClaims: claims}).SignedString(mesh.PrivateKey)
}

// Unseal reads what a relay has sealed, if that relay could link to this one.
func (s *Store) Unseal(text string, content any) error {
	_, _, err := s.unseal(text, content, s.trustRelay)
	return err
}

// UnsealRemoved is Unseal for what a relay may still do after it has been removed from the mesh file, unless it was revoked.
func (s *Store) UnsealRemoved(text string, content any) error {
	_, _, err := s.unseal(text, content, s.knowRelay)
	return err
}

// UnsealNamed is Unseal for what a pool's relay has no say in.
func (s *Store) UnsealNamed(text string, content any) error {
	_, sealer, err := s.unseal(text, content, s.trustRelay)
	if named := s.current.Load().relays; err == nil && len(named) > 0 && !slices.Contains(named, sealer) {
		return fmt.Errorf("relay %q belongs to a pool", sealer)
	}
	return err
}

func (s *Store) unseal(text string, content any, trust func(*x509.Certificate) error) (_ jwt.RegisteredClaims, sealer string, err error) {
	var claims sealed
	_, err = jwt.ParseWithClaims(text, &claims, func(*jwt.Token) (any, error) {
		cert, err := x509.ParseCertificate(claims.Certificate)
		if err != nil {
			return nil, err
		}
		sealer = cert.Subject.CommonName
		return cert.PublicKey, trust(cert)
	}, jwt.WithValidMethods([]string{"ES256", "ES384", "ES512", "PS256", "EdDSA"}))
	if err != nil {
		return jwt.RegisteredClaims{}, "", err
	}
	return claims.RegisteredClaims, sealer, json.Unmarshal(claims.Content, content)
}

// trustRelay returns an error unless a certificate is that of a relay of this mesh.
func (s *Store) trustRelay(cert *x509.Certificate) error {
	err := s.knowRelay(cert)
	if name := cert.Subject.CommonName; err == nil && !s.current.Load().lists(name) {
		return fmt.Errorf("relay %q is not in this relay's mesh file", name)
	}
	return err
}

func (c *credentials) lists(relay string) bool {
	return len(c.relays) == 0 || slices.Contains(c.relays, relay) || c.pools.Have(relay)
}

// knowRelay returns an error unless this mesh gave a certificate to a relay that it has not revoked.
func (s *Store) knowRelay(cert *x509.Certificate) error {
	if s.dev {
		return nil
	}
	c := s.current.Load()
	if err := verifyRelay(cert, c.roots); err != nil {
		return err
	}
	if name := cert.Subject.CommonName; slices.Contains(c.pools.Revoked, name) || s.revokes(RevokedRelay(name)) {
		return fmt.Errorf("relay %q has been revoked", name)
	}
	return nil
}
