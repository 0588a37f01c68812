package client

import (
	"cmp"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/clients/move"
	"github.com/hitless/hitless/internal/format/lite"
)

// referral puts what c's relay says of its neighbours in the policy's terms.
func (c *conn) referral(text string) move.Event {
	r := lite.ParseReferral(text)
	e := move.Event{Kind: move.Referral, Name: r.From, Shed: r.Shed}
	for _, n := range r.Near {
		relay, listed := c.w.listed[strings.ToLower(n.Address)]
		if !listed {
			relay = withAddress(c.w.template(c), n.Address)
		}
		near := move.Neighbour{Relay: relay, Public: n.Public && !c.w.cfg.ListedOnly, Room: n.RoomOnTCP, Spare: n.SpareOnTCP}
		if scheme, _, _ := strings.Cut(relay, ":"); overUDP(scheme) {
			near.Room, near.Spare = n.RoomOnUDP, n.SpareOnUDP
		}
		if relay != "" {
			e.Near = append(e.Near, near)
		}
	}
	return e
}

// noteFailed keeps the latest news of c's relay, if that is listed.
func (c *conn) noteFailed(failed bool) {
	u, _ := url.Parse(c.relay) // it has been dialled
	address := addressOf(u)
	if c.w.failed = without(c.w.failed, address); failed && c.w.listed[address] != "" {
		c.w.failed = append(c.w.failed, address)
	}
}

// noteUnanswered counts a relay as failed until it answers, if a live one would have let a newcomer in or refused it by now.
// A dead one is silent on QUIC, and by the time that its dial fails, a newcomer whom another refuses asks only every 20 s.
func (w *Watcher) noteUnanswered() {
	const answeredWithin = 3 * time.Second
	for _, c := range w.conns {
		if c.sess == nil && c.err == nil && time.Since(c.dialled) > answeredWithin {
			c.noteFailed(true)
		}
	}
}

// others returns where the viewer could go from relay. That relay admits no more viewers than those could take in time.
// Those that have failed are left out. If all have, they stay for the sake of their return, and the standing says so.
func (w *Watcher) others(relay string) lite.Others {
	most := lite.MaxOthers
	if w.cfg.InOrder {
		most = 1 // no referral changes which is next
	}
	listed := w.listedBesides(relay)
	if !w.allFailed(listed) {
		listed = slices.DeleteFunc(listed, func(address string) bool { return slices.Contains(w.failed, address) })
	}
	return lite.Others{Public: !w.cfg.ListedOnly, Listed: listed[:min(len(listed), most)]}
}

// listedBesides returns the addresses of the list's other relays, from the one after relay on.
func (w *Watcher) listedBesides(relay string) (addresses []string) {
	own, _ := url.Parse(relay) // it is listed, or made from one that is
	next := slices.Index(w.order, relay) + 1
	for _, other := range slices.Concat(w.order[next:], w.order[:next]) {
		u, _ := url.Parse(other)
		if address := addressOf(u); address != addressOf(own) && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (w *Watcher) allFailed(addresses []string) bool {
	return len(addresses) > 0 && !slices.ContainsFunc(addresses, func(address string) bool { return !slices.Contains(w.failed, address) })
}

// tellStandings follows the start or end of a connection, which can change what a move from each of the others would take.
func (w *Watcher) tellStandings() {
	for _, c := range w.conns {
		if c.sess == nil || c.err != nil || c.spare && len(c.requests) == 0 {
			continue
		}
		standing := lite.Unready
		if slices.ContainsFunc(w.conns, func(other *conn) bool { return other != c && other.spare && other.sess != nil }) {
			standing = lite.Ready
		} else if len(w.failed) > 0 && w.allFailed(w.listedBesides(c.relay)) {
			standing = lite.Stranded
		}
		if c.sess.standing.Swap(uint32(standing)) != uint32(standing) {
			c.ask()
		}
	}
}

// template returns the URL whose transport, path and query serve for c's unlisted neighbours.
func (w *Watcher) template(c *conn) string {
	u, _ := url.Parse(c.relay) // it has been dialled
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
