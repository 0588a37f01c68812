package client

import (
	"cmp"
	"net"
	"net/url"
	"strings"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/move"
)

// referral puts what c's relay says of its neighbours in the policy's terms.
func (c *conn) referral(text string) move.Event {
	r, cfg := lite.ParseReferral(text), &c.w.cfg
	e := move.Event{Kind: move.Referral, Name: r.From, Shed: r.Shed}
	for _, n := range r.Near {
		relay, listed := c.w.listed[strings.ToLower(n.Address)]
		if !listed {
			relay = withAddress(c.w.template(c), n.Address)
		}
		scheme, rest, _ := strings.Cut(relay, ":")
		near, spare := move.Neighbour{Relay: relay, Public: n.Public && !cfg.ListedOnly, Room: n.RoomOnTCP}, n.SpareOnTCP
		if overUDP(scheme) {
			near.Room, spare = n.RoomOnUDP, n.SpareOnUDP
		}
		switch {
		case relay == "":
			continue
		case spare:
			near.Spare = relay
		case n.SpareOnUDP && cfg.Dial == nil && scheme != "ws":
			// QUIC takes none of the relay's open files. It would go round an application's own dialler.
			near.Spare = "moql:" + rest
		}
		e.Near = append(e.Near, near)
	}
	return e
}

// template returns the URL whose transport, path and query serve for c's unlisted neighbours.
func (w *Watcher) template(c *conn) string {
	u, _ := url.Parse(c.relay) // it has been dialled
	return cmp.Or(w.listed[addressOf(u)], w.first)
}

// withAddress returns relay with another HOST:PORT, or "" if that is none.
func withAddress(relay, address string) string {
	u, _ := url.Parse(relay) // it is listed
	if _, _, err := net.SplitHostPort(address); err != nil {
		return ""
	}
	u.Host = address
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
