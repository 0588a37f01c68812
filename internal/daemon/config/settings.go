// Package config turns a mesh file, the environment and flags into one relay's
// settings. Each setting has one name, which is its key in the file and its flag.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/pool"
	"github.com/hitless/hitless/internal/format/media"
)

// Defaults that other commands and the documentation refer to.
const (
	DefaultPort  = "4443"
	DefaultAdmin = "127.0.0.1:4480"
	MaxCost      = 1_000_000
)

const revokedKey, revokedRelaysKey = "revoked-tokens", "revoked-relays"

// Settings are everything that one relay is told.
type Settings struct {
	Name string
	Dev  bool

	Listen, Admin         string
	Address               string // in the mesh file
	PublicAddress         string
	Credentials           string
	PublicCert, PublicKey string
	Public                []string
	CookieOrigins         []string
	Balancers, Caches     []netip.Prefix
	TokenAudience         string
	IgnoredClaims         []string
	RevokedTokens         []string
	StateTracks           []string
	Capacity, Egress      uint64 // bit/s; 0 leaves the choice to the relay
	DrainTimeout          time.Duration
	LogLevel              slog.Level
	LogFormat             string

	Timing   lineup.Timing // of channels whose entries don't say
	Channels []lineup.Rule

	Peers []Peer
	// Sites has every relay that the mesh file names, with its site or "". It is nil
	// without a file.
	Sites  map[string]string
	Pools  pool.Pools
	Pooled bool // this relay belongs to one
}

// Peer is a relay to dial. Name is known only for a link from the mesh file.
type Peer struct {
	Name, Addr string
	Cost       uint32
}

func defaultSettings() Settings {
	return Settings{
		Listen:       ":" + DefaultPort,
		Admin:        DefaultAdmin,
		StateTracks:  core.DefaultStateTracks,
		DrainTimeout: 30 * time.Second,
		LogFormat:    "text",
	}
}

// setting has either set or setList. Its usage names its value in backquotes.
type setting struct {
	key, usage string
	set        func(s *Settings, value string) error
	setList    func(s *Settings, values []string) error
	isPath     bool // relative to the mesh file, when given there
	notInFile  bool
}

var settings = []setting{
	{key: "listen", usage: "`HOST:PORT` for sources, viewers and peers, TCP and UDP (default :" + DefaultPort + ")",
		set: func(s *Settings, v string) error { s.Listen = v; return CheckHostPort(v) }},
	{key: "admin", usage: "`HOST:PORT` for health, metrics and the live page (default " + DefaultAdmin + ")",
		set: func(s *Settings, v string) error { s.Admin = v; return CheckHostPort(v) }},
	{key: "peer", usage: "link to the relay at `HOST:PORT[?cost=N]`; repeatable, and replaces the file's links", notInFile: true,
		setList: setPeers},
	{key: "credentials", usage: "`DIR` with this relay's certificate and keys (default relays/NAME beside the mesh file)", isPath: true,
		set: func(s *Settings, v string) error { s.Credentials = v; return nil }},
	// With it, viewers who list one or two relays can move to any of the site's. It is off because
	// a relay's address may be private. Set it wherever every viewer can reach the relay. Its
	// gain was not measured apart from the site's other referrals. See journal/site.md.
	{key: "public-address", usage: "`HOST:PORT` at which any viewer can reach this relay; its neighbours then send viewers who don't list it",
		set: setPublicAddress},
	{key: "public-cert", usage: "certificate chain `FILE` shown to sources and viewers, except under --dev (default: the mesh certificate)", isPath: true,
		set: func(s *Settings, v string) error { s.PublicCert = v; return nil }},
	{key: "public-key", usage: "private key `FILE` of --public-cert", isPath: true,
		set: func(s *Settings, v string) error { s.PublicKey = v; return nil }},
	// Viewers of these prefixes need no token, which also saves the relay 62-71 µs for each that
	// it would verify. It is off so that a new mesh is closed. Set it for channels that are free
	// to all. See journal/access.md.
	{key: "public", usage: "let anyone watch the channels under `PREFIX`, or all of them for /; repeatable",
		setList: setPublic},
	// It lets those pages' players send cookies, as a CDN's signed ones need. It is off because browsers then want the origin
	// named, so a cache keeps a copy for each. Set it for such a CDN. It has no gain to measure. See journal/hls.md.
	{key: "cookie-origins", usage: "let pages of this `ORIGIN`, such as https://tv.example.com, send cookies with HLS requests; repeatable",
		setList: setCookieOrigins},
	// With it the log has clients' own addresses. It is off because whoever may send the header can claim any address.
	// Set it behind a balancer that passes TCP on with its own. It has no gain to measure. See journal/hls.md.
	{key: "proxy-protocol", usage: "take a PROXY header on TCP from balancers at this `ADDRESS`, such as 10.0.0.5 or 10.0.0.0/24; repeatable",
		setList: setBalancers},
	// An address that takes more HLS than its players' seats goes last, and gives way when room is short, unless it is listed. Set it for
	// every cache, CDN and HTTP balancer. It is off because nothing else tells one from a client in a loop. See journal/hls-seats.md.
	{key: "caches", usage: "keep room for all the HLS that caches or balancers at this `ADDRESS` or network fetch; repeatable",
		setList: setCaches},
	// It lets in the tokens of issuers that always write aud; set it for those. It is off so that
	// another service's tokens are refused. It has no gain to measure. See journal/access.md.
	{key: "token-audience", usage: "the `NAME` that a token's aud claim must hold, if it has one (default: such tokens are refused)",
		set: func(s *Settings, v string) error { s.TokenAudience = v; return nil }},
	// It lets in an entitlement service's tokens as they are; set it to that service's own claims. None is ignored by
	// default, since a claim may be meant to narrow a token. It has no gain to measure. See journal/master-control.md.
	{key: "ignored-claims", usage: "take tokens that have this `CLAIM`, and ignore it; repeatable (default: an unknown claim refuses a token)",
		setList: setIgnoredClaims},
	// This list adds to the one that it overrides, so that a relay's own cannot bring a token back.
	{key: revokedKey, usage: "refuse the token with this `ID`, and close its sessions; repeatable",
		setList: func(s *Settings, v []string) error {
			s.RevokedTokens = append(slices.Clip(s.RevokedTokens), v...)
			return nil
		}},
	{key: revokedRelaysKey, usage: "refuse the relay of this `NAME`, though the mesh file lists it or a pool matches it; repeatable",
		setList: func(s *Settings, v []string) (err error) {
			for _, name := range v {
				err = cmp.Or(err, CheckName(name))
			}
			s.Pools.Revoked = append(slices.Clip(s.Pools.Revoked), v...)
			return err
		}},
	{key: "state-tracks", usage: "`TRACK` whose latest group is always served; repeatable (default catalog.json)",
		setList: func(s *Settings, v []string) error { s.StateTracks = v; return nil }},
	// guess serves sources that state no period and send no times of capture. It is off because a guess can take
	// a backlog for live, and live for a backlog. Set it for such sources until they state one. See journal/line-up.md.
	{key: "timing", usage: "`MODE` for a picture or sound track with no clock: declared refuses it, and guess serves it (default declared, but not with --dev)",
		set: func(s *Settings, v string) (err error) { s.Timing, err = lineup.ParseTiming(v); return err }},
	{key: "capacity", usage: "most that viewers may be sent, as a `RATE` such as 20Gbit/s (default: what the cores can do)",
		set: func(s *Settings, v string) (err error) { s.Capacity, err = ParseRate(v); return err }},
	{key: "egress", usage: "`RATE` of the network towards viewers, such as 10Gbit/s (default: learnt)",
		set: func(s *Settings, v string) (err error) { s.Egress, err = ParseRate(v); return err }},
	{key: "drain-timeout", usage: "longest `DURATION` from SIGTERM to exit (default 30s)",
		set: func(s *Settings, v string) (err error) {
			if s.DrainTimeout, err = time.ParseDuration(v); err != nil || s.DrainTimeout < 0 {
				return fmt.Errorf("%q is not a duration, such as 30s", v)
			}
			return nil
		}},
	{key: "log-level", usage: "`LEVEL`: debug, info, warn or error (default info)",
		set: func(s *Settings, v string) error {
			if s.LogLevel.UnmarshalText([]byte(v)) != nil {
				return fmt.Errorf("%q is not debug, info, warn or error", v)
			}
			return nil
		}},
	{key: "log-format", usage: "`FORMAT`: text or json (default text)",
		set: func(s *Settings, v string) error {
			if s.LogFormat = v; v != "text" && v != "json" {
				return fmt.Errorf("%q is not text or json", v)
			}
			return nil
		}},
}

func (d *setting) apply(s *Settings, values []string) error {
	if d.setList != nil {
		return d.setList(s, values)
	}
	return d.set(s, values[len(values)-1])
}

// setPublicAddress lets {name} stand for the relay's name, so that one default serves a whole mesh.
func setPublicAddress(s *Settings, address string) error {
	s.PublicAddress = address
	if example := strings.ReplaceAll(address, "{name}", "name"); CheckAddress(example) != nil {
		return fmt.Errorf("%q is not an address that viewers can dial, such as lon1.example.com:4443", address)
	}
	return nil
}

// ViewerAddress returns the HOST:PORT by which viewers know the relay, or "". A public
// certificate suggests that they use other names than peers do, which are not for them to see.
func (s Settings) ViewerAddress() string {
	address := cmp.Or(s.Address, s.Listen)
	switch {
	case s.PublicAddress != "":
		return strings.ReplaceAll(s.PublicAddress, "{name}", s.Name)
	case s.PublicCert != "" || CheckAddress(address) != nil:
		return ""
	}
	return address
}

// setPublic refuses "", which is what an unset shell variable leaves behind.
func setPublic(s *Settings, prefixes []string) error {
	for _, prefix := range prefixes {
		if prefix == "" {
			return errors.New("a prefix is empty; / makes every channel public")
		}
		if strings.Contains(prefix, "*") {
			return fmt.Errorf("%q: there are no wildcards; the prefix news covers all of news/", prefix)
		}
	}
	s.Public = prefixes
	return nil
}

func setIgnoredClaims(s *Settings, names []string) error {
	if i := slices.IndexFunc(names, auth.ReadsClaim); i >= 0 {
		return fmt.Errorf("relays read the claim %q, so it can't be ignored", names[i])
	}
	s.IgnoredClaims = names
	return nil
}

// Doubt says why a name was probably meant otherwise, as a list or in plain quotes. It is "" for most.
func Doubt(name string) string {
	if !strings.ContainsAny(name, ", \u00a0“”‘’") {
		return ""
	}
	return fmt.Sprintf("%q is taken as one name, with every character", name)
}

func setPeers(s *Settings, values []string) error {
	s.Peers = nil
	for _, v := range values {
		addr, query, hasQuery := strings.Cut(v, "?")
		if err := CheckAddress(addr); err != nil {
			return err
		}
		peer := Peer{Addr: addr, Cost: 1}
		if hasQuery {
			cost, ok := strings.CutPrefix(query, "cost=")
			if !ok {
				return fmt.Errorf("%q: only ?cost=N may follow the address", v)
			}
			var err error
			if peer.Cost, err = parseCost(cost); err != nil {
				return err
			}
		}
		s.Peers = append(s.Peers, peer)
	}
	return nil
}

// A rate needs its unit, since 10G could as well mean bytes.
var ratePattern = regexp.MustCompile(`^([0-9]{1,7}(?:\.[0-9]+)?) ?([kMG])(?:bit/s|bit|bps)$`)

// ParseRate reads a rate such as 800Mbit/s, in bit/s.
func ParseRate(v string) (uint64, error) {
	if m := ratePattern.FindStringSubmatch(v); m != nil {
		n, _ := strconv.ParseFloat(m[1], 64)
		if rate := uint64(n * map[string]float64{"k": 1e3, "M": 1e6, "G": 1e9}[m[2]]); rate > 0 {
			return rate, nil
		}
	}
	return 0, fmt.Errorf("%q is not a rate, such as 800Mbit/s or 2.5Gbit/s", v)
}

func parseCost(v string) (uint32, error) {
	n, err := strconv.ParseUint(v, 10, 32)
	if err != nil || n > MaxCost {
		return 0, fmt.Errorf("the cost %q is not a whole number from 0 to %d", v, MaxCost)
	}
	return uint32(n), nil
}

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]*$`)
)

// CheckName returns an error unless name can be a relay's.
func CheckName(name string) error {
	if !namePattern.MatchString(name) || len(name) > media.MaxName {
		return fmt.Errorf("%q is not a relay's name: use up to %d of A-Z a-z 0-9 . _ -, starting with a letter or digit", name, media.MaxName)
	}
	return nil
}

// CheckHostPort returns an error unless addr is a HOST:PORT, whose host may be empty.
func CheckHostPort(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not HOST:PORT", addr)
	}
	return nil
}

// CheckAddress returns an error unless addr is a HOST:PORT that can be dialled.
func CheckAddress(addr string) error {
	if err := CheckHostPort(addr); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(addr); host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q is not an address that another relay can dial", addr)
	}
	return nil
}

// IsLoopback reports whether a host can only mean this machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
