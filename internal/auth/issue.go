package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/hitless/hitless/internal/format/textfile"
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

const authorityPrefix = "hitless mesh "

func devCertificate(name string) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	return issue(key, relayTemplate(name, nil), devLifetime, nil)
}

func authorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityPrefix + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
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

// issue makes a key's certificate, self-signed if ca is nil.
func issue(key crypto.Signer, template *x509.Certificate, lifetime time.Duration, ca *tls.Certificate) (*tls.Certificate, error) {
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

// certify writes a certificate for the key at keyPath, and first makes one if there is none. A renewal so replaces
// one file, and can't leave a key beside another's certificate. It also leaves the relay's RestartSecret as it was.
func certify(certPath, keyPath string, template *x509.Certificate, lifetime time.Duration, ca *tls.Certificate) error {
	key, err := keyAt(keyPath)
	if err != nil {
		return err
	}
	cert, err := issue(key, template, lifetime, ca)
	if err != nil {
		return err
	}
	return WriteFile(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Leaf.Raw}), 0o644)
}

func keyAt(path string) (crypto.Signer, error) {
	data, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(data) == 0 {
		return newKeyAt(path)
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		// This reads each form that crypto/tls does, and needs no certificate.
		parsed, _ := ssh.ParseRawPrivateKey(pem.EncodeToMemory(block))
		if key, ok := parsed.(crypto.Signer); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no private key that can be read; delete it to get a new one", path)
}

func newKeyAt(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}
