package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/go-jose/go-jose/v4"
	"github.com/google/renameio/v2"

	"github.com/hitless/hitless/internal/format/textfile"
)

// The secrets in a mesh directory. No relay needs either.
const (
	CAKeyFile      = "ca.key"
	SigningKeyFile = "token-signing.json"
)

// unfinishedFile is there while Init runs. It tells what an interrupted Init
// left from a working mesh whose other files are kept elsewhere.
const unfinishedFile = ".hitless-unfinished"

// Mesh is the directory that holds a mesh's authority and token key, and a
// credentials directory for each of its relays.
type Mesh string

// Path returns the path of a file in the mesh directory.
func (m Mesh) Path(file string) string { return filepath.Join(string(m), file) }

// RelayDir returns a relay's credentials directory.
func (m Mesh) RelayDir(name string) string { return filepath.Join(string(m), "relays", name) }

// Unfinished reports whether an Init was interrupted here.
func (m Mesh) Unfinished() bool { return exists(m.Path(unfinishedFile)) }

// Init creates the authority and the token key, and then runs the steps that complete the mesh. It finishes
// an Init that was interrupted, and fails with fs.ErrExist in a directory that has any other credentials.
func (m Mesh) Init(steps ...func() error) error {
	if err := m.Vacant(CAKeyFile, SigningKeyFile, CAFile, TokenKeysFile); err != nil {
		return err
	}
	if err := os.MkdirAll(string(m), 0o755); err != nil {
		return err
	}
	if err := WriteFile(m.Path(unfinishedFile), nil, 0o644); err != nil {
		return err
	}
	if !exists(m.Path(CAFile)) {
		if err := certify(m.Path(CAFile), m.Path(CAKeyFile), authorityTemplate(), CALifetime, nil); err != nil {
			return err
		}
	}
	if !exists(m.Path(SigningKeyFile)) {
		if err := m.AddTokenKey(); err != nil {
			return err
		}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return os.Remove(m.Path(unfinishedFile))
}

// Vacant fails with fs.ErrExist if the directory has a relay's credentials or
// any of files, unless an interrupted Init left them.
func (m Mesh) Vacant(files ...string) error {
	if relays, _ := os.ReadDir(m.RelayDir("")); len(relays) > 0 {
		files = append(files, filepath.Join("relays", relays[0].Name()))
	}
	for _, file := range files {
		if exists(m.Path(file)) && !m.Unfinished() {
			return fmt.Errorf("%s: %w; a new mesh needs a directory of its own", m.Path(file), fs.ErrExist)
		}
	}
	return nil
}

// AddTokenKey makes a new key the one that signs tokens. Earlier keys stay in
// the set as they were written, so their tokens stay valid.
func (m Mesh) AddTokenKey() error {
	set, err := tokenKeys.read(m.Path(TokenKeysFile))
	if missing := errors.Is(err, fs.ErrNotExist); err != nil && !missing {
		return err
	} else if missing && !m.Unfinished() {
		return fmt.Errorf("%s is missing, and a new one would refuse every earlier token; add --restore-from RELAY to hitless certs, to copy it from a relay", m.Path(TokenKeysFile))
	}
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	key := jose.JSONWebKey{Key: private, KeyID: rand.Text()[:12], Algorithm: "ES256"}
	if err := m.setAsideSigner(key.KeyID); err != nil {
		return err
	}
	retired, _ := readRetired(m.Path(TokenKeysFile)) // a new mesh has no file yet
	if err := writeKeys(m.Path(TokenKeysFile), append(set, entry{text: indented(key.Public())}), retired); err != nil {
		return err
	}
	return WriteFile(m.Path(SigningKeyFile), indented(key), 0o600)
}

// setAsideSigner copies a signing key that the operator brought, since there may be no other copy.
func (m Mesh) setAsideSigner(successor string) error {
	data, err := os.ReadFile(m.Path(SigningKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if keys, _ := splitKeys(data); len(keys) == 1 && keys[0].native {
		return nil
	}
	return WriteFile(m.Path("token-signing.before-"+successor+".json"), data, 0o600)
}

// IssueRelay gives a relay a new certificate, and the rest of its credentials directory. The
// certificate is also good for sources and viewers that reach the relay by one of hosts, or on loopback.
func (m Mesh) IssueRelay(name string, hosts []string) error {
	ca, err := loadPair(m.Path(CAFile), m.Path(CAKeyFile))
	if err != nil {
		return err
	}
	if _, err := m.Share(name); err != nil {
		return err
	}
	dir := m.RelayDir(name)
	if cert := m.certificate(name); cert != nil && cert.Subject.CommonName != name {
		// The key is another relay's too, and that one may have been revoked.
		if _, err := newKeyAt(filepath.Join(dir, KeyFile)); err != nil {
			return err
		}
	}
	if err := certify(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile), relayTemplate(name, hosts), RelayLifetime, ca); err != nil {
		return err
	}
	return m.CheckRelay(name)
}

// CheckRelay returns why a relay could not start with its credentials directory.
func (m Mesh) CheckRelay(name string) error {
	_, err := Load(Options{Name: name, Dir: m.RelayDir(name)})
	return err
}

// certificate returns the one in a relay's directory, or nil if there is none that can be read.
func (m Mesh) certificate(name string) *x509.Certificate {
	data, _ := textfile.Read(filepath.Join(m.RelayDir(name), CertFile))
	block, _ := pem.Decode(data)
	if block == nil {
		return nil
	}
	cert, _ := x509.ParseCertificate(block.Bytes)
	return cert
}

// RelayHosts returns the hosts in a relay's certificate, or nil if it has none of its own that can be read.
func (m Mesh) RelayHosts(name string) []string {
	cert := m.certificate(name)
	if cert == nil || cert.Subject.CommonName != name {
		return nil
	}
	hosts := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// WriteFile replaces a file of a mesh directory in one step, so that neither a running
// relay nor a crash finds half of it. A symbolic link to the file stays.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return renameio.WriteFile(path, data, perm, renameio.WithTempDir(filepath.Dir(path)))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
