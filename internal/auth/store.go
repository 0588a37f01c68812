// Package auth decides who may link, publish and watch: relays by the mesh's
// certificates, sources and viewers by tokens. It also issues both.
package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/pool"
	"github.com/hitless/hitless/internal/core/revocation"
	"github.com/hitless/hitless/internal/format/textfile"
)

// The files in a relay's credentials directory.
const (
	CAFile        = "ca.crt"
	CertFile      = "relay.crt"
	KeyFile       = "relay.key"
	TokenKeysFile = "token-keys.json"
)

// Options say where a Store's contents come from.
type Options struct {
	// Name is the relay's name, which its mesh certificate must carry.
	Name string
	// Dir is the credentials directory.
	Dir string
	// PublicCert and PublicKey, if set, are shown to sources and viewers in
	// place of the mesh certificate, unless they ask for that one.
	PublicCert, PublicKey string
	// Public lists the path prefixes that may be watched without a token.
	Public []string
	// Audience is what a token's aud must name, if it has one.
	Audience string
	// IgnoredClaims may be in a token, and mean nothing. Any other that is not known refuses it.
	IgnoredClaims []string
	// Revoked lists tokens that are refused, whole or by their ids.
	Revoked []string
	// Relays, if not empty, are the only names accepted as peers. Dropping a
	// name revokes its certificates.
	Relays []string
	// Pools have further peers.
	Pools pool.Pools
	// NoSources takes from every token its right to publish.
	NoSources bool
}

// Files lists the files that Load reads.
func (o Options) Files() []string {
	var files []string
	for _, name := range []string{CAFile, CertFile, KeyFile, TokenKeysFile} {
		files = append(files, filepath.Join(o.Dir, name))
	}
	if o.PublicCert != "" {
		files = append(files, o.PublicCert, o.PublicKey)
	}
	return files
}

// Store holds one relay's credentials. It is safe for concurrent use, and the
// tls.Configs that it returns follow every Reload.
type Store struct {
	dev         bool
	current     atomic.Pointer[credentials]
	alsoRevoked atomic.Pointer[func(revocation.ID) bool]
}

// credentials are never changed once built, but for seen.
type credentials struct {
	mesh, public *tls.Certificate
	sealer       *tls.Config // of tickets, for public
	roots        *x509.CertPool
	authorities  []string // see Store.Authorities
	keys         []tokenKey
	retired      []string // keys, by fingerprint
	password     string
	open         patterns // watched without a token
	audience     string
	otherClaims  []string        // that a token may have beside its scope
	revoked      map[string]bool // by id
	relays       []string
	pools        pool.Pools
	noSources    bool
	seen         seenTokens
}

// Load reads and checks a relay's credentials.
func Load(o Options) (*Store, error) {
	s := new(Store)
	if err := s.Reload(o); err != nil {
		return nil, err
	}
	return s, nil
}

// Dev returns a Store that allows everything and trusts every peer, with a
// throwaway self-signed certificate. It is only for relays bound to loopback.
func Dev(name string) *Store {
	cert, err := devCertificate(name)
	if err != nil {
		panic(err) // only a name that is not UTF-8 fails, and callers check names
	}
	s := &Store{dev: true}
	s.current.Store(&credentials{mesh: cert, public: cert, password: passwordOf(nil)})
	return s
}

// Reload replaces the credentials for later handshakes and joins; established
// connections learn of it from Grant.Revoked. On error the old ones stay.
func (s *Store) Reload(o Options) error {
	roots, err := LoadRoots(filepath.Join(o.Dir, CAFile))
	if err != nil {
		return err
	}
	certPath := filepath.Join(o.Dir, CertFile)
	mesh, err := loadPair(certPath, filepath.Join(o.Dir, KeyFile))
	if err != nil {
		return err
	}
	if got := mesh.Leaf.Subject.CommonName; got != o.Name {
		return fmt.Errorf("%s is for relay %q, and this relay is %q", certPath, got, o.Name)
	}
	if err := verifyRelay(mesh.Leaf, roots); err != nil {
		return fmt.Errorf("%s: %w", certPath, err)
	}
	c := &credentials{mesh: mesh, public: mesh, roots: roots, relays: o.Relays, otherClaims: slices.Concat(registeredFields, o.IgnoredClaims)}
	c.open, c.audience, c.revoked = subtrees("", o.Public), o.Audience, RevokedIDs(o.Revoked)
	c.pools, c.noSources = o.Pools, o.NoSources
	if o.PublicCert != "" {
		if c.public, err = loadPair(o.PublicCert, o.PublicKey); err != nil {
			return err
		}
		// A relay that has no better certificate runs with this one, since its peers don't see it.
		if err, old := inDate(c.public.Leaf), s.current.Load(); err != nil && old != nil && inDate(old.public.Leaf) == nil {
			return fmt.Errorf("%s: %w", o.PublicCert, err)
		}
	}
	if c.authorities, err = loadAuthorities(filepath.Join(o.Dir, CAFile)); err != nil {
		return err
	}
	if c.keys, err = loadKeys(filepath.Join(o.Dir, TokenKeysFile)); err != nil {
		return err
	}
	if c.retired, err = readRetired(filepath.Join(o.Dir, TokenKeysFile)); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(o.Dir, TokenKeysFile), err)
	}
	c.sealer, c.password = sealerFor(c.public), passwordOf(c.keys)
	s.current.Store(c)
	return nil
}

// ServerTLS returns a new config for accepting sources and viewers. The caller
// adds NextProtos, as for the two peer configs.
func (s *Store) ServerTLS() *tls.Config {
	return s.shareTickets(&tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			c := s.current.Load()
			if c.public != c.mesh && trusts(hello, c.mesh.Leaf) {
				return c.mesh, nil
			}
			return c.public, nil
		},
	})
}

// PeerServerTLS returns a new config for accepting peers.
func (s *Store) PeerServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}, // the larger curves cost ten times as much
		VerifyConnection:       s.verifyPeer,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return s.current.Load().mesh, nil
		},
	}
}

// PeerClientTLS returns a new config for dialling peers. A peer is known by the
// name in its certificate, so it may be reached at any address.
func (s *Store) PeerClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{s.Password()},
		InsecureSkipVerify: true, // verifyPeer checks the chain
		VerifyConnection:   s.verifyPeer,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return s.current.Load().mesh, nil
		},
	}
}

// PeerName returns the name of the relay at the other end of a connection made
// with PeerServerTLS or PeerClientTLS, and "" for any other accepted connection.
func PeerName(cs tls.ConnectionState) string {
	if len(cs.PeerCertificates) == 0 {
		return ""
	}
	return cs.PeerCertificates[0].Subject.CommonName
}

// RestartSecret returns a secret that only this relay has, and has again after a restart
// with the same key. A Dev store's key does not last, so its secret is only its name.
func (s *Store) RestartSecret() []byte {
	mesh := s.current.Load().mesh
	label := "hitless restart secret " + mesh.Leaf.Subject.CommonName
	if s.dev {
		mesh = new(tls.Certificate)
	}
	return derive(mesh, label)
}

// Expiry returns when the certificates for peers and for viewers expire. The second is zero if viewers are shown the first.
func (s *Store) Expiry() (mesh, public time.Time) {
	c := s.current.Load()
	if c.public != c.mesh {
		public = c.public.Leaf.NotAfter
	}
	return c.mesh.Leaf.NotAfter, public
}

// CheckPublicDates returns an error if sources and viewers would refuse the relay's certificate for its dates.
func (s *Store) CheckPublicDates() error { return inDate(s.current.Load().public.Leaf) }

func inDate(cert *x509.Certificate) error {
	err := x509.CertificateInvalidError{Cert: cert, Reason: x509.Expired}
	switch now := time.Now(); {
	case now.After(cert.NotAfter):
		err.Detail = "it expired at " + cert.NotAfter.Format(time.RFC3339)
	case now.Before(cert.NotBefore):
		err.Detail = "it starts at " + cert.NotBefore.Format(time.RFC3339)
	default:
		return nil
	}
	return err
}

func (s *Store) verifyPeer(cs tls.ConnectionState) error {
	if PeerName(cs) == "" {
		return errors.New("the peer's certificate names no relay")
	}
	return s.trustRelay(cs.PeerCertificates[0])
}

func verifyRelay(cert *x509.Certificate, roots *x509.CertPool) error {
	_, err := cert.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return fmt.Errorf("the certificate of %q is not valid in this mesh: %w", cert.Subject.CommonName, err)
	}
	return nil
}

// LoadRoots reads a PEM file of one or more certificate authorities.
func LoadRoots(path string) (*x509.CertPool, error) {
	data, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

func loadPair(certPath, keyPath string) (*tls.Certificate, error) {
	chain, err := readPEM(certPath)
	if err != nil {
		return nil, err
	}
	key, err := textfile.Read(keyPath)
	if err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certPath, keyPath, err)
	}
	return &cert, nil
}

// readPEM refuses a file that stops within a block. The standard library would skip
// that one, and so lose an authority or a chain's link in silence.
func readPEM(path string) ([]byte, error) {
	data, err := textfile.Read(path)
	if last := bytes.LastIndex(data, []byte("\n-----BEGIN")); err == nil && last >= 0 {
		if block, _ := pem.Decode(data[last:]); block == nil {
			return nil, fmt.Errorf("%s was cut short, or its last PEM block is damaged", path)
		}
	}
	return data, err
}
