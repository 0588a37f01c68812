package lite

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Role is what a client says that it will do.
type Role uint8

// The roles.
const (
	RoleBoth Role = iota
	RolePublisher
	RoleSubscriber
)

const (
	paramProbe = 1
	paramPath  = 2
	paramRole  = 3
)

// Setup is the only message on the setup stream that each end opens (lite-05).
type Setup struct {
	Probe bool   // the sender answers probe streams
	Path  string // path and query, on transports that have no URL
	Role  Role
}

// Append appends the stream's type and the message.
func (m Setup) Append(b []byte) []byte {
	b = append(b, StreamSetup)
	start := len(b)
	b = append(b, 0)
	if m.Probe {
		b = append(b, paramProbe, 1, 1)
		b[start]++
	}
	if m.Path != "" {
		b = appendString(append(b, paramPath), m.Path)
		b[start]++
	}
	if m.Role != RoleBoth {
		b = append(b, paramRole, 1, byte(m.Role))
		b[start]++
	}
	return sized(b, start)
}

// Setup reads a Setup, and ignores parameters that it does not know.
func (r *Reader) Setup() (Setup, error) {
	var m Setup
	f := r.message()
	count := f.uint()
	if count > maxParams {
		f.fail("%d setup parameters", count)
	}
	for seen := []uint64(nil); count > 0 && f.err == nil; count-- {
		id := f.uint()
		if slices.Contains(seen, id) {
			f.fail("setup parameter %d is repeated", id)
		}
		seen = append(seen, id)
		if id == paramPath {
			m.Path = f.string()
			continue
		}
		value := fields{b: f.bytes()}
		switch n := value.uint(); {
		case id == paramProbe:
			m.Probe = n > 0
		case id == paramRole && n <= uint64(RoleSubscriber):
			m.Role = Role(n)
		}
	}
	return m, f.done()
}

// Goaway opens a stream of its own, and asks the peer to move to another relay.
type Goaway struct {
	URI string // empty: any that the peer knows
}

// Append appends the stream's type and the message.
func (m Goaway) Append(b []byte) []byte {
	b = append(b, StreamGoaway)
	return sized(appendString(b, m.URI), len(b))
}

// Goaway reads a Goaway.
func (r *Reader) Goaway() (Goaway, error) {
	f := r.message()
	m := Goaway{URI: f.string()}
	return m, f.done()
}

// RenewEvery is how often a source may send a Renewal.
const RenewEvery = 2 * time.Second

// Renewal opens a stream of its own, on which a source shows a later token. The relay finishes the stream if it takes that, and else resets it.
type Renewal struct {
	Token string
}

// Append appends the stream's type and the message.
func (m Renewal) Append(b []byte) []byte {
	b = appendUint(b, StreamRenewal)
	return sized(appendString(b, m.Token), len(b))
}

// Renewal reads a Renewal.
func (r *Reader) Renewal() (Renewal, error) {
	f := r.message()
	m := Renewal{Token: f.string()}
	return m, f.done()
}

// AnnounceRequest opens an announce stream: it asks for the paths under a prefix.
type AnnounceRequest struct {
	Prefix     string
	ExcludeHop uint64
}

// Append appends the stream's type and the message.
func (m AnnounceRequest) Append(b []byte) []byte {
	b = append(b, StreamAnnounce)
	return sized(appendUint(appendString(b, m.Prefix), m.ExcludeHop), len(b))
}

// AnnounceRequest reads an AnnounceRequest.
func (r *Reader) AnnounceRequest() (AnnounceRequest, error) {
	f := r.message()
	m := AnnounceRequest{Prefix: f.path(), ExcludeHop: f.uint()}
	return m, f.done()
}

// AnnounceOK is the first reply on an announce stream (lite-05).
type AnnounceOK struct {
	Hop    uint64 // the sender's id: never 0, and below 2^53 for JavaScript
	Active uint64 // how many of the announcements that follow were there already
}

// Append appends the message.
func (m AnnounceOK) Append(b []byte) []byte {
	return sized(appendUint(appendUint(b, m.Hop), m.Active), len(b))
}

// AnnounceOK reads an AnnounceOK.
func (r *Reader) AnnounceOK() (AnnounceOK, error) {
	f := r.message()
	m := AnnounceOK{Hop: f.uint(), Active: f.uint()}
	return m, f.done()
}

// Announce says that the path at Suffix, under the requested prefix, has begun or ended.
type Announce struct {
	Active bool
	Suffix string
	Hops   []uint64 // on lite-04 the sender lists itself too
	// Track, if set, makes this a declaration for a channel that is already announced. See TakesTiming.
	Track    string
	Declared media.Declaration
}

// Append appends the message.
func (m Announce) Append(b []byte) []byte {
	start := len(b)
	b = appendString(appendBool(b, m.Active), m.Suffix)
	b = appendUint(b, uint64(len(m.Hops)))
	for _, hop := range m.Hops {
		b = appendUint(b, hop)
	}
	if m.Track != "" {
		b = appendDeclaration(appendString(b, m.Track), m.Declared)
	}
	return sized(b, start)
}

// Announce reads an Announce. A "restart" reads as active.
func (r *Reader) Announce() (Announce, error) {
	f := r.message()
	status := f.byte()
	if status > 2 {
		f.fail("announce status %d", status)
	}
	m := Announce{Active: status != 0, Suffix: f.path()}
	count := f.uint()
	if count > MaxHops {
		f.fail("%d hops", count)
	}
	for ; count > 0 && f.err == nil; count-- {
		m.Hops = append(m.Hops, f.uint())
	}
	if len(f.b) > 0 {
		m.Track, m.Declared = f.string(), f.declaration()
	}
	return m, f.done()
}
