package link

import (
	"fmt"
	"maps"

	"github.com/hitless/hitless/internal/format/wire"
)

// A link outlasts the certificates of its handshake, and TLS has no way to replace them. So a relay that
// may have a new one signs the link's own secret with it.

// Sealer signs with the relay's certificate, and checks a signature by any that is valid in the mesh. See auth.Store.
type Sealer interface {
	Seal(content any) (string, error)
	Unseal(text string, content any) error
}

// ShowCertificate gives every peer the proof that this relay holds its present certificate.
func (m *Manager) ShowCertificate(s Sealer) {
	for _, l := range m.allLinks() {
		if proof, err := s.Seal(l.claim(m.cfg.Name)); err == nil {
			l.tell(wire.Certificate{Proof: []byte(proof)})
			l.control.flush()
		}
	}
}

// CloseUntrusted closes the links whose peers have shown no certificate that would pass a new handshake.
func (m *Manager) CloseUntrusted(s Sealer) {
	verify := m.cfg.ClientTLS().VerifyConnection
	for _, l := range m.allLinks() {
		if err := verify(l.lanes[controlLane].conn.ConnectionState()); err != nil && !l.renewed(s) {
			l.close(closeWith(wire.Failed, "%v", err))
		}
	}
}

func (l *link) renewed(s Sealer) bool {
	var claim string
	proof := l.proof.Load()
	return proof != nil && s.Unseal(*proof, &claim) == nil && claim == l.claim(l.peer)
}

// claim is what one end signs. It is good for no other link, nor for the other end.
func (l *link) claim(end string) string {
	state := l.lanes[controlLane].conn.ConnectionState()
	secret, _ := state.ExportKeyingMaterial("hitless link certificate", nil, 32) // TLS 1.3 always has one
	return fmt.Sprintf("%x %s", secret, end)
}

func (m *Manager) allLinks() map[string]*link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.links)
}
