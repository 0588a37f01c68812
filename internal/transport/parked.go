package transport

import (
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
)

// ParkedIdle replaces QUICIdle for a spare connection. Its client speaks every 25 s, so the relay sends it no keep-alive.
const ParkedIdle = time.Minute

// parkers are the addresses from which a spare's first packet has lately come. quic-go settles a connection's
// idle timeout before it reads the hello, and shows only the address by then.
//
// Other connections from such an address are our library's too, and ask for QUICIdle themselves.
type parkers struct {
	mu            sync.Mutex
	recent, older map[string]bool
}

func (p *parkers) add(addr net.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recent == nil || len(p.recent) == remembered {
		p.recent, p.older = map[string]bool{}, p.recent
	}
	p.recent[addr.String()] = true
}

// configure has a listener offer them ParkedIdle.
func (p *parkers) configure(conf *quic.Config) {
	usual, parked := conf.Clone(), conf.Clone()
	parked.MaxIdleTimeout, parked.KeepAlivePeriod = ParkedIdle, ParkedIdle/2
	conf.GetConfigForClient = func(client *quic.ClientInfo) (*quic.Config, error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if addr := client.RemoteAddr.String(); p.recent[addr] || p.older[addr] {
			return parked, nil
		}
		return usual, nil
	}
}
