// Package names keeps the addresses of relays' DNS names, so that no failover waits for a name server.
//
// A Book looks a name up as soon as somebody follows it, and again in the background. It keeps the last answer through
// any failure. All of a process's viewers, sources and links share one, so a crowd asks no more often than one of them.
package names

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A name is looked up every one to two periods, and on request, but never within leastGap of the last time.
	period, leastGap = 30 * time.Second, time.Second
	// lookupLimit lets the resolver go through several servers that are down.
	lookupLimit = time.Minute
	// mostKept is the size at which a Book forgets the names that nobody follows.
	mostKept = 4096
)

// System asks this machine's resolver.
var System = NewBook(func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
})

// Book holds the last answer for each name.
type Book struct {
	lookup func(ctx context.Context, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	entries map[string]*entry
}

// NewBook returns an empty Book. lookup returns an error or at least one address.
func NewBook(lookup func(ctx context.Context, host string) ([]netip.Addr, error)) *Book {
	return &Book{lookup: lookup, entries: map[string]*entry{}}
}

// entry belongs to its Book's lock.
type entry struct {
	book      *Book
	host      string
	followers map[*Name]func()
	joined    int // followers, ever

	answer   Answer
	err      error // of the last look-up
	failures int   // in a row
	ended    time.Time
	asking   chan struct{} // closed when the look-up under way ends; nil if there is none
	next     *time.Timer
}

// Name is one follower's hold on a name.
type Name struct {
	*entry
	// Turn is how many have followed the name before.
	Turn int
}

// Follow keeps host looked up until Close. It calls changed, unless that is nil, from another goroutine when the
// addresses change. It returns nil if there is nothing to look up: host is an address, or b is nil.
func (b *Book) Follow(host string, changed func()) *Name {
	if _, err := netip.ParseAddr(host); err == nil || host == "" || b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[host]
	if e == nil {
		if len(b.entries) >= mostKept {
			maps.DeleteFunc(b.entries, func(_ string, e *entry) bool { return len(e.followers) == 0 })
		}
		e = &entry{book: b, host: host, followers: map[*Name]func(){}}
		b.entries[host] = e
	}
	n := &Name{e, e.joined}
	if e.followers[n], e.joined = changed, e.joined+1; len(e.followers) == 1 {
		e.askAfter(leastGap)
	}
	return n
}

// Close ends the hold, if n is not nil. The Book keeps the answer for the next follower.
func (n *Name) Close() {
	if n == nil {
		return
	}
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	if delete(n.followers, n); len(n.followers) == 0 && n.next != nil {
		n.next.Stop()
	}
}

// Refresh has the name looked up soon, since its relay may have moved.
func (n *Name) Refresh() {
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	n.askAfter(leastGap)
}

// Last returns the last answer, or nil if there has been none.
func (n *Name) Last() Answer {
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	return n.answer
}

// ForDial is Refresh and then Last, but it waits for a first answer.
func (n *Name) ForDial(ctx context.Context) (Answer, error) {
	n.Refresh()
	if answer := n.Last(); answer != nil {
		return answer, nil
	}
	return n.Latest(ctx)
}

// Latest waits for the look-up under way, if there is one. It fails only if the name has never had an answer.
func (n *Name) Latest(ctx context.Context) (Answer, error) {
	n.book.mu.Lock()
	asking := n.asking
	n.book.mu.Unlock()
	if asking != nil {
		select {
		case <-asking:
		case <-ctx.Done():
		}
	}
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	switch {
	case n.answer != nil:
		return n.answer, nil
	case n.err != nil:
		return nil, n.err
	}
	return nil, &net.DNSError{Err: "no answer yet", Name: n.host, IsTimeout: true, UnwrapErr: ctx.Err()}
}

// Unknown reports whether no name server has yet given an address, or said that there is none.
func (n *Name) Unknown() bool {
	n.book.mu.Lock()
	defer n.book.mu.Unlock()
	failure, ok := errors.AsType[*net.DNSError](n.err)
	return n.answer == nil && (!ok || !failure.IsNotFound)
}

// askAfter has the next look-up begin that long after the last one ended.
func (e *entry) askAfter(gap time.Duration) {
	if e.asking != nil || len(e.followers) == 0 {
		return
	}
	if e.next != nil {
		e.next.Stop()
	}
	if wait := time.Until(e.ended.Add(gap)); wait > 0 {
		e.next = time.AfterFunc(wait, (&Name{entry: e}).Refresh)
		return
	}
	e.asking = make(chan struct{})
	go e.ask()
}

func (e *entry) ask() {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	addrs, err := e.book.lookup(ctx, e.host)
	for _, changed := range e.record(NewAnswer(addrs), err) {
		if changed != nil {
			changed()
		}
	}
}

// record ends a look-up, and returns whom to tell.
func (e *entry) record(answer Answer, err error) (tell []func()) {
	e.book.mu.Lock()
	defer e.book.mu.Unlock()
	close(e.asking)
	e.asking, e.err, e.ended = nil, err, time.Now()
	gap := period
	if err != nil {
		gap, e.failures = min(leastGap<<min(e.failures, 8), period), e.failures+1
	} else if e.failures = 0; !answer.same(e.answer) {
		e.answer, tell = answer, slices.Collect(maps.Values(e.followers))
	}
	e.askAfter(gap + rand.N(gap))
	return tell
}
