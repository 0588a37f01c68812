package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/pool"
)

// Mesh is a mesh file without mistakes.
type Mesh struct {
	Path     string
	Relays   []*Relay
	Links    []Link
	Channels []lineup.Rule

	text     []byte
	root     *yaml.Node
	defaults []entry
	byName   map[string]*Relay
	doubts   Problems // values that may not be what was meant
	unstated Problems // see Notes

	revokedSince []revocation // by later files, which were not taken whole
}

// Relay is one relay's entry.
type Relay struct {
	Name, Site string
	// Address is where peers dial it. A relay without one only dials out.
	Address string

	line    int
	entries []entry
}

// IsPool reports whether the entry is for every relay whose name matches its own.
func (r *Relay) IsPool() bool { return strings.Contains(r.Name, "*") }

// Link joins two relays.
type Link struct {
	A, B *Relay
	Cost uint32

	line  int
	key   string
	aside bool // its item is there to link a pool to both ends, so it gives way to any other
}

// entry is a setting that the file gives.
type entry struct {
	setting *setting
	values  []string
}

// Load reads a mesh file. If it has mistakes, the error is Problems with all of them.
func Load(path string) (*Mesh, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Dir returns the directory that holds the file, and by default the credentials.
func (m *Mesh) Dir() auth.Mesh { return auth.Mesh(filepath.Dir(m.Path)) }

// Relay returns the relay with a name, or nil.
func (m *Mesh) Relay(name string) *Relay { return m.byName[name] }

// Entry returns a relay's own entry, or else its pool's, or nil.
func (m *Mesh) Entry(name string) *Relay {
	p, _ := pool.Pools{All: m.pools()}.Of(name)
	return cmp.Or(m.Relay(name), m.Relay(p.Pattern))
}

func (m *Mesh) pools() (all []pool.Pool) {
	for _, r := range m.Relays {
		if r.IsPool() {
			all = append(all, pool.Pool{Pattern: r.Name, Site: r.Site})
		}
	}
	return all
}

// Warnings returns the values that may be slips, the mesh's Weaknesses, and the limits that it passes.
func (m *Mesh) Warnings() Problems { return slices.Concat(m.doubts, m.Weaknesses(), m.excesses()) }

// Names returns the relays' names, in the file's order.
func (m *Mesh) Names() []string { return names(m.Relays) }

// Callers returns the names of the relays that are linked to one, and that it can't dial.
func (m *Mesh) Callers(name string) (callers []string) {
	for _, l := range m.Links {
		if other := l.other(m.Relay(name)); other != nil && other.Address == "" && !other.IsPool() {
			callers = append(callers, other.Name)
		}
	}
	return callers
}

func names(relays []*Relay) []string {
	list := make([]string, len(relays))
	for i, r := range relays {
		list[i] = r.Name
	}
	return list
}

// other returns the link's far end as seen from r, or nil if r is not on it.
func (l Link) other(r *Relay) *Relay {
	switch r {
	case l.A:
		return l.B
	case l.B:
		return l.A
	}
	return nil
}

// Problem is a mistake or a risk at a place in a mesh file.
type Problem struct {
	Path string
	Line int
	Key  string
	Text string
}

// String leaves out any token that the problem quotes, since that may still be good.
func (p Problem) String() string {
	if p.Key != "" {
		p.Text = p.Key + ": " + p.Text
	}
	return fmt.Sprintf("%s:%d: %s", p.Path, p.Line, auth.Redact(p.Text))
}

// Problems is an error with a line for each problem.
type Problems []Problem

func (ps Problems) Error() string {
	lines := make([]string, len(ps))
	for i, p := range ps {
		lines[i] = p.String()
	}
	return strings.Join(lines, "\n")
}

func (ps Problems) sorted() Problems {
	slices.SortStableFunc(ps, func(a, b Problem) int { return a.Line - b.Line })
	return ps
}

// RevokedEverywhere returns the tokens and the relays that the file revokes for every relay.
func (m *Mesh) RevokedEverywhere() (tokens, relays []string) {
	return valuesOf(m.defaults, revokedKey), valuesOf(m.defaults, revokedRelaysKey)
}
