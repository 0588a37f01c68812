package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// The secrets in a mesh directory. No relay needs either.
const (
	CAKeyFile      = "ca.key"
	SigningKeyFile = "token-signing.json"
)

// Lifetimes of the certificates that this package issues.
const (
	CALifetime    = 20 * 365 * 24 * time.Hour
	RelayLifetime = 2 * 365 * 24 * time.Hour
	// Browsers accept a pinned certificate only if it lasts under 14 days.
	devLifetime = 10 * 24 * time.Hour
	// A certificate starts a day early, so a machine with a slow clock accepts it.
	backdate = 24 * time.Hour
)

// Mesh is the directory that holds a mesh's authority and token key, and a
// credentials directory for each of its relays.
type Mesh string

// Path returns the path of a file in the mesh directory.
func (m Mesh) Path(file string) string { return filepath.Join(string(m), file) }

// RelayDir returns a relay's credentials directory.
func (m Mesh) RelayDir(name string) string { return filepath.Join(string(m), "relays", name) }

// Init creates the authority and the token key. It never replaces either.
func (m Mesh) Init() error {
	for _, file := range []string{CAKeyFile, SigningKeyFile} {
		if _, err := os.Stat(m.Path(file)); err == nil {
			return fmt.Errorf("%s: %w", m.Path(file), fs.ErrExist)
		}
	}
	if err := os.MkdirAll(string(m), 0o755); err != nil {
		return err
	}
	ca, err := issue(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "hitless mesh " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, CALifetime, nil)
	if err != nil {
		return err
	}
	if err := writePair(m.Path(CAFile), m.Path(CAKeyFile), ca); err != nil {
		return err
	}
	return m.AddTokenKey()
}

// AddTokenKey makes a new key the one that signs tokens. Earlier keys stay in
// the set, so their tokens stay valid.
func (m Mesh) AddTokenKey() error {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	key := jose.JSONWebKey{Key: private, KeyID: rand.Text()[:12], Algorithm: "ES256"}
	// Earlier keys are kept as they were written, with their scopes.
	var set struct {
		Keys []any `json:"keys"`
	}
	if data, err := os.ReadFile(m.Path(TokenKeysFile)); err == nil {
		if err := json.Unmarshal(data, &set); err != nil {
			return fmt.Errorf("%s: %w", m.Path(TokenKeysFile), err)
		}
		if set.Keys == nil {
			set.Keys = []any{json.RawMessage(data)}
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if _, noSigner := os.Stat(m.Path(SigningKeyFile)); noSigner == nil {
		return fmt.Errorf("%s is missing, and a new one would refuse every earlier token; copy it from a relay", m.Path(TokenKeysFile))
	}
	set.Keys = append(set.Keys, key.Public())
	if err := writeJSON(m.Path(TokenKeysFile), set); err != nil {
		return err
	}
	return writeJSON(m.Path(SigningKeyFile), key)
}

// IssueRelay writes a relay's credentials directory, replacing any earlier one.
// The certificate is also good for sources and viewers that reach the relay by
// one of hosts, or on loopback.
func (m Mesh) IssueRelay(name string, hosts []string) error {
	ca, err := loadPair(m.Path(CAFile), m.Path(CAKeyFile))
	if err != nil {
		return err
	}
	cert, err := issue(relayTemplate(name, hosts), RelayLifetime, ca)
	if err != nil {
		return err
	}
	dir := m.RelayDir(name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := m.Share(name); err != nil {
		return err
	}
	return writePair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile), cert)
}

// RelayHosts returns the hosts in a relay's certificate, or nil if it has none that can be read.
func (m Mesh) RelayHosts(name string) []string {
	data, _ := os.ReadFile(filepath.Join(m.RelayDir(name), CertFile))
	block, _ := pem.Decode(data)
	if block == nil {
		return nil
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	hosts := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// Share copies the authority's certificate and the token keys into a relay's
// credentials directory.
func (m Mesh) Share(name string) error {
	for _, file := range []string{CAFile, TokenKeysFile} {
		data, err := os.ReadFile(m.Path(file))
		if err != nil {
			return err
		}
		if err := replaceFile(filepath.Join(m.RelayDir(name), file), data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func devCertificate(name string) (*tls.Certificate, error) {
	return issue(relayTemplate(name, nil), devLifetime, nil)
}

func relayTemplate(name string, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	hosts = append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// issue makes a P-256 key and its certificate, self-signed if ca is nil.
func issue(template *x509.Certificate, lifetime time.Duration, ca *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore = time.Now().Add(-backdate)
	template.NotAfter = time.Now().Add(lifetime)
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func writePair(certPath, keyPath string, cert *tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return err
	}
	if err := replaceFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600); err != nil {
		return err
	}
	return replaceFile(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Leaf.Raw}), 0o644)
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(data, '\n'), 0o600)
}

// replaceFile renames the new contents into place, so that a running relay
// never reads half of them.
func replaceFile(path string, data []byte, perm fs.FileMode) error {
	if err := os.WriteFile(path+".new", data, perm); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
