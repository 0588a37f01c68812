package client

import (
	"cmp"
	"net"
	"net/url"
	"strings"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/policy/move"
	"github.com/hitless/hitless/internal/transport"
)

// referral puts what c's relay says of its neighbours in the policy's terms.
func (c *conn) referral(text string) move.Event {
	r := lite.ParseReferral(text)
	e := move.Event{Kind: move.Referral, Name: r.From, Shed: r.Shed, Park: r.Park}
	var expected []string
	for _, n := range r.Near {
		relay, listed := c.w.listed[strings.ToLower(n.Address)]
		if !listed {
			relay = withAddress(c.w.template(c), n.Address)
		}
		near := move.Neighbour{Public: n.Public && !c.w.cfg.ListedOnly, Room: n.RoomOnTCP, Spare: n.SpareOnTCP}
		if scheme, _, _ := strings.Cut(relay, ":"); overUDP(scheme) {
			near.Room, near.Spare = n.RoomOnUDP, n.SpareOnUDP
		} else {
			near.Borrow = n.FewFiles && n.SpareOnUDP && scheme == "tls" && c.w.cfg.mayUseUDP()
		}
		if relay == "" {
			continue
		}
		if near.Public || listed {
			expected = append(expected, relay)
		}
		for _, near.Relay = range c.w.cfg.directory.relaysAt(relay) {
			e.Near = append(e.Near, near)
		}
	}
	c.w.cfg.directory.expect(expected)
	return e
}

// alsoFull returns the listed relays for which a refusal holds too.
func (w *Watcher) alsoFull(err error) (full []move.Neighbour) {
	for address, listed := range w.listed {
		if transport.AlsoFull(err, address) {
			for _, relay := range w.cfg.directory.relaysAt(listed) {
				full = append(full, move.Neighbour{Relay: relay})
			}
		}
	}
	return full
}

// template returns the URL whose transport, path and query serve for c's unlisted neighbours.
func (w *Watcher) template(c *conn) string {
	u, _ := url.Parse(urlOf(c.relay)) // it has been dialled
	return cmp.Or(w.listed[addressOf(u)], w.order[0])
}

// withAddress returns relay with another HOST:PORT, or "" if that is none.
func withAddress(relay, address string) string {
	u, _ := url.Parse(relay) // it is listed
	if _, _, err := net.SplitHostPort(address); err != nil {
		return ""
	}
	u.Host = address
	if _, err := url.Parse(u.String()); err != nil {
		return ""
	}
	return u.String()
}

// byAddress indexes relays by HOST:PORT. Of several with one address, the first counts.
func byAddress(relays []string) map[string]string {
	index := make(map[string]string, len(relays))
	for _, relay := range relays {
		if u, err := url.Parse(relay); err == nil && index[addressOf(u)] == "" {
			index[addressOf(u)] = relay
		}
	}
	return index
}

func addressOf(u *url.URL) string {
	return strings.ToLower(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")))
}

func overUDP(scheme string) bool { return scheme == "moql" || scheme == "moqt" || scheme == "https" }

// mayUseUDP reports false if the application routes TCP its own way, as through a proxy, and has made no way for UDP.
func (m *Mesh) mayUseUDP() bool { return m.Dial == nil || m.Sockets != nil || m.ListenPacket != nil }
