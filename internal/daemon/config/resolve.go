package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/hitless/hitless/internal/auth"
)

// Input is what a relay's command line and environment say.
type Input struct {
	flags  *pflag.FlagSet
	getenv func(string) string
}

// NewInput defines the relay's flags, to be read once they have been parsed.
func NewInput(flags *pflag.FlagSet, getenv func(string) string) Input {
	flags.SortFlags = false
	flags.String("config", "", "the mesh `FILE`, reread when it changes")
	flags.String("name", "", "this relay's `NAME` (default: the host name, up to its first dot)")
	// --dev saves making certificates and tokens, so use it to try things on one machine. It is
	// off because it lets anybody publish and link, and no variable or file turns it on, so it
	// can't be inherited by accident. It has no gain to measure. journal/access.md has what it drops.
	flags.Bool("dev", false, "need no certificates or tokens, accept ws://, and bind loopback only")
	for _, d := range settings {
		if d.setList != nil {
			flags.StringArray(d.key, nil, d.usage)
		} else {
			flags.String(d.key, "", d.usage)
		}
	}
	return Input{flags, getenv}
}

// StateDir is the function of that name, for the Input's environment.
func (in Input) StateDir(s Settings) string { return StateDir(in.getenv, s) }

// StateDir returns where a process keeps takes and revocations: in the directory that systemd or the container gives it, or else with its credentials.
func StateDir(getenv func(string) string, s Settings) string {
	first, _, _ := strings.Cut(getenv("STATE_DIRECTORY"), ":") // systemd lists all of a unit's
	return cmp.Or(first, s.Credentials)
}

// Variable returns the environment variable that stands for a flag.
func Variable(flag string) string {
	return "HITLESS_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// lookup returns a flag's values, or else its variable's, and which it was.
func (in Input) lookup(key string) (values []string, from string) {
	flag := in.flags.Lookup(key)
	list, isList := flag.Value.(pflag.SliceValue)
	env := in.getenv(Variable(key))
	switch {
	case flag.Changed && isList:
		return list.GetSlice(), "--" + key
	case flag.Changed:
		return []string{flag.Value.String()}, "--" + key
	case env != "" && isList:
		return strings.Fields(strings.ReplaceAll(env, ",", " ")), Variable(key)
	case env != "":
		return []string{env}, Variable(key)
	}
	return nil, ""
}

// Path returns the mesh file's path, or "" if there is none.
func (in Input) Path() string {
	if values, from := in.lookup("config"); from != "" {
		return values[0]
	}
	return ""
}

// Resolve reads the mesh file, if any, and returns it with the relay's settings. A flag
// beats a variable, then the relay's entry in the file, then the file's defaults.
func (in Input) Resolve() (s Settings, mesh *Mesh, err error) {
	if path := in.Path(); path != "" {
		if mesh, err = Load(path); err != nil {
			return s, nil, err
		}
	}
	s, err = in.settings(mesh)
	return s, mesh, err
}

func (in Input) settings(mesh *Mesh) (Settings, error) {
	name, err := in.name()
	if err != nil {
		return Settings{}, err
	}
	s := defaultSettings()
	if mesh != nil {
		if s, err = mesh.Settings(name); err != nil {
			return s, err
		}
	}
	s.Name = name
	s.Dev, _ = in.flags.GetBool("dev")
	for _, d := range settings {
		if values, from := in.lookup(d.key); from != "" {
			if err := d.apply(&s, values); err != nil {
				return s, fmt.Errorf("%s: %w", from, err)
			}
		}
	}
	if s.dropRevoked(); s.Dev {
		return s, errors.Join(bindLoopback("listen", &s.Listen), bindLoopback("admin", &s.Admin))
	}
	if s.Credentials == "" {
		return s, errors.New(`a relay needs certificates and a token key. Create them with
    hitless init NAME=HOST:PORT...
and pass --config mesh.yaml --name NAME. To try it on this machine alone, pass --dev`)
	}
	return s, s.checkPublicPair()
}

func (in Input) name() (string, error) {
	values, from := in.lookup("name")
	if from == "" {
		host, err := os.Hostname()
		if err != nil {
			return "", err
		}
		host, _, _ = strings.Cut(host, ".")
		values, from = []string{host}, "no --name, and the host name"
	}
	if err := CheckName(values[0]); err != nil {
		return "", fmt.Errorf("%s: %w", from, err)
	}
	return values[0], nil
}

func bindLoopback(key string, addr *string) error {
	host, port, _ := net.SplitHostPort(*addr)
	if host == "" {
		*addr = net.JoinHostPort("127.0.0.1", port)
	} else if !IsLoopback(host) {
		return fmt.Errorf("--%s %s: --dev has no access control, so it binds loopback only; 'hitless init' sets up a mesh across machines", key, *addr)
	}
	return nil
}

func (s Settings) checkPublicPair() error {
	if (s.PublicCert == "") != (s.PublicKey == "") {
		return errors.New("public-cert and public-key go together")
	}
	return nil
}

// Auth says where the relay's credentials are, and whom it admits.
func (s Settings) Auth() auth.Options {
	o := auth.Options{Name: s.Name, Dir: s.Credentials, PublicCert: s.PublicCert, PublicKey: s.PublicKey, Public: s.Public}
	o.Audience, o.Revoked, o.IgnoredClaims = s.TokenAudience, s.RevokedTokens, s.IgnoredClaims
	o.Pools, o.NoSources = s.Pools, s.Pooled
	for name := range s.Sites {
		o.Relays = append(o.Relays, name)
	}
	return o
}

// Settings returns what the file alone says for one relay.
func (m *Mesh) Settings(name string) (Settings, error) {
	s := defaultSettings()
	r := m.Entry(name)
	if r == nil {
		return s, fmt.Errorf("%s has no relay %q; --name must be one of: %s", m.Path, name, strings.Join(m.Names(), " "))
	}
	s.Name, s.Address, s.Credentials = name, r.Address, m.Dir().RelayDir(name)
	if _, port, err := net.SplitHostPort(r.Address); err == nil {
		s.Listen = ":" + port
	}
	for _, entries := range [][]entry{m.defaults, r.entries} {
		for _, e := range entries {
			values := e.values
			if e.setting.isPath {
				path := strings.ReplaceAll(values[0], "{name}", name)
				if !filepath.IsAbs(path) {
					path = filepath.Join(string(m.Dir()), path)
				}
				values = []string{path}
			}
			if err := e.setting.apply(&s, values); err != nil {
				return s, err
			}
		}
	}
	s.Channels = m.Channels
	s.Sites, s.Pools.All, s.Pooled = map[string]string{}, m.pools(), r.IsPool()
	for _, other := range m.Relays {
		if !other.IsPool() {
			s.Sites[other.Name] = other.Site
		}
	}
	for _, l := range m.Links {
		if other := l.other(r); other != nil && other.Address != "" {
			s.Peers = append(s.Peers, Peer{Name: other.Name, Addr: other.Address, Cost: l.Cost})
		}
	}
	s.dropRevoked()
	return s, nil
}

// dropRevoked treats a revoked relay that has an entry of its own as one that has been removed.
func (s *Settings) dropRevoked() {
	for _, name := range s.Pools.Revoked {
		if len(s.Sites) > 1 { // with none, every relay would be trusted
			delete(s.Sites, name)
		}
		s.Peers = slices.DeleteFunc(s.Peers, func(p Peer) bool { return p.Name == name })
	}
}
