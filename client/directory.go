package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/names"
)

const (
	// addressMark stands between a URL and one of its host's addresses, in what the policies call a relay.
	addressMark = "\x00"
	// neighbourMemory is how long a neighbour's name is followed after a relay last named it.
	neighbourMemory = 2 * time.Minute
	// secondLook is how long a wrong certificate waits for a look-up to show that the address was out of date.
	secondLook = 2 * time.Second
)

var errMoved = errors.New("the name no longer has that address")

// directory turns one client's URLs into the relays that its policy chooses from: one for each address of a listed name.
// The first is the bare URL, which can therefore be dialled before the name has an answer.
type directory struct {
	mesh    *Mesh
	listed  []string // URLs, in order of preference
	changed func()   // relays may return something else
	seed    maphash.Seed

	mu    sync.Mutex
	hosts map[string]*host // by URL, for those with a name to look up; nil once closed
}

// host is the name in one URL.
type host struct {
	*names.Name
	udp, listed bool
	first       netip.Addr // what the bare URL stands for, once there is an answer

	// A neighbour that is not listed is one relay, whichever of its addresses answers.
	named time.Time // when a relay last did so
	dials int
}

func newDirectory(mesh *Mesh, listed []string, changed func()) *directory {
	d := &directory{mesh: mesh, listed: listed, changed: changed, seed: maphash.MakeSeed(), hosts: map[string]*host{}}
	for _, relay := range listed {
		d.follow(relay)
	}
	return d
}

// urlOf returns a relay's URL, as listed or as the mesh named it.
func urlOf(relay string) string {
	u, _, _ := strings.Cut(relay, addressMark)
	return u
}

// follow returns nil for a URL whose host is an address, or is for the application's Dial to look up.
func (d *directory) follow(rawURL string) *host {
	if h := d.hosts[rawURL]; h != nil || d.hosts == nil {
		return h
	}
	u, _ := url.Parse(rawURL) // it has been checked
	book, changed, listed := d.mesh.names, d.changed, slices.Contains(d.listed, rawURL)
	if book == nil && (d.mesh.Dial == nil || overUDP(u.Scheme)) {
		book = names.System
	}
	if !listed {
		changed = nil
	}
	if name := book.Follow(u.Hostname(), changed); name != nil {
		d.hosts[rawURL] = &host{Name: name, udp: overUDP(u.Scheme), listed: listed, named: time.Now()}
	}
	return d.hosts[rawURL]
}

func (d *directory) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range d.hosts {
		h.Close()
	}
	d.hosts = nil
}

// relays returns the listed relays. The names take turns, since all of one name's relays may fail together.
func (d *directory) relays() []string {
	var rounds [][]string
	for _, rawURL := range d.listed {
		for i, relay := range d.relaysAt(rawURL) {
			if i == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[i] = append(rounds[i], relay)
		}
	}
	return slices.Concat(rounds...)
}

// relaysAt returns the relays behind a URL, in an order of this client's own.
func (d *directory) relaysAt(rawURL string) (relays []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.hosts[rawURL]
	if h == nil || !h.listed || h.Last() == nil {
		return []string{rawURL}
	}
	for _, addrs := range d.sorted(h) {
		if addrs[0] == h.first {
			relays = slices.Insert(relays, 0, rawURL)
		} else {
			relays = append(relays, rawURL+addressMark+addrs[0].String())
		}
	}
	return relays
}

// sorted returns the addresses of each of h's relays, and chooses the first. h has an answer.
func (d *directory) sorted(h *host) [][]netip.Addr {
	answer := h.Last()
	relays := answer.Relays(h.udp)
	slices.SortFunc(relays, func(a, b []netip.Addr) int {
		return cmp.Compare(maphash.Comparable(d.seed, a[0]), maphash.Comparable(d.seed, b[0]))
	})
	if !h.first.IsValid() {
		if h.first = relays[0][0]; d.mesh.InOrder { // the server's order, rotated for a crowd as the server would
			h.first = answer.All(h.udp, h.Turn)[0]
		}
	}
	return relays
}

// expect looks up the names of neighbours that may have to be dialled, and lets go of those no longer named.
func (d *directory) expect(neighbours []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, rawURL := range neighbours {
		if h := d.follow(rawURL); h != nil {
			h.named = time.Now()
		}
	}
	maps.DeleteFunc(d.hosts, func(_ string, h *host) bool {
		stale := len(neighbours) > 0 && !h.listed && time.Since(h.named) > neighbourMemory
		if stale {
			h.Close()
		}
		return stale
	})
}

// doubt has a relay's name looked up again, in case it has moved.
func (d *directory) doubt(relay string) {
	if h := d.host(relay); h != nil {
		h.Refresh()
	}
}

func (d *directory) host(relay string) *host {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.follow(urlOf(relay))
}

// addresses returns where a relay is. h has an answer.
func (d *directory) addresses(h *host, relay string) []netip.Addr {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !h.listed {
		h.dials++
		return h.Last().All(h.udp, h.dials-1)
	}
	relays, own := d.sorted(h), h.first
	if _, address, marked := strings.Cut(relay, addressMark); marked {
		own = netip.MustParseAddr(address)
	}
	if i := slices.IndexFunc(relays, func(addrs []netip.Addr) bool { return addrs[0] == own }); i >= 0 {
		return relays[i]
	}
	return []netip.Addr{own}
}

// logger returns one that says which relay it speaks of.
func (d *directory) logger(relay string) *slog.Logger {
	log := d.mesh.Logger.With("relay", withoutQuery(relay))
	if h := d.host(relay); h != nil && h.listed && h.Last() != nil {
		return log.With("address", d.addresses(h, relay)[0])
	}
	return log
}

// reach calls dial with a relay's addresses, or with none if its URL needs none. While
// that lasts the name is looked up again every so often, since the relay may have moved.
func (d *directory) reach(ctx context.Context, relay string, every time.Duration, dial func([]netip.Addr) (transport.Session, error)) (transport.Session, error) {
	h := d.host(relay)
	if h == nil {
		return dial(nil)
	}
	if _, err := h.ForDial(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for {
			select {
			case <-time.After(every):
				h.Refresh()
			case <-ctx.Done():
				return
			}
		}
	}()
	addrs := d.addresses(h, relay)
	sess, err := dial(addrs)
	if rejected(err) { // which can end the client, though a stranger may simply have the address by now
		ctx, cancel := context.WithTimeout(ctx, secondLook)
		defer cancel()
		if answer, _ := h.Latest(ctx); !slices.Contains(answer, addrs[0]) {
			return nil, fmt.Errorf("%s at %v: %w", withoutQuery(relay), addrs[0], errMoved)
		}
	}
	return sess, err
}
