package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/textfile"
	"github.com/hitless/hitless/internal/format/yamlfile"
)

// parser walks the YAML tree itself, because decoding into structs loses the
// line of a bad value and stops short of naming every mistake.
type parser struct {
	mesh     *Mesh
	problems Problems
	linked   map[[2]string]Link // by its ends in order
	revoked  []field            // relays
}

// field is a value with its place in the file.
type field struct {
	*yaml.Node
	name string // the last part of key
	key  string
	line int
}

// Parse is Load for a file that has already been read.
func Parse(path string, data []byte) (*Mesh, error) {
	data = textfile.Decode(data)
	if err := checkEnd(path, data); err != nil {
		return nil, err
	}
	mesh, err := parse(path, data)
	if err != nil {
		if line, advice := yamlfile.Slip(data); line > 0 {
			return nil, Problems{{path, line, "", advice}}
		}
	}
	return mesh, err
}

func parse(path string, data []byte) (*Mesh, error) {
	p := &parser{mesh: &Mesh{Path: path, byName: map[string]*Relay{}}, linked: map[[2]string]Link{}}
	var doc yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(&doc); errors.Is(err, io.EOF) {
		return nil, Problems{{path, 1, "relays", "the file is empty"}}
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var extra yaml.Node
	if err := decoder.Decode(&extra); err == nil {
		p.fail(field{line: extra.Line}, "a second YAML document starts here; remove the ---")
	} else if !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}

	if p.mesh.text = data; !p.mesh.Whole() { // the tree is large, and only tells what a cut file may lack
		p.mesh.root = doc.Content[0]
	}
	var links []field
	var channels field
	for _, f := range p.fields(field{Node: doc.Content[0], line: 1}) {
		switch f.name {
		case "defaults":
			for _, f := range p.fields(f) {
				p.setting(f, &p.mesh.defaults)
			}
		case "relays":
			for _, f := range p.fields(f) {
				p.relay(f)
			}
		case "links":
			links = p.items(f)
		case "channels":
			channels = f
		default:
			p.unknown(f, "defaults", "relays", "links", "channels")
		}
	}
	for _, f := range p.revoked {
		if p.mesh.Entry(f.Value) == nil {
			p.warn(f, "no relay or pool has %s, so it is refused anyway; check its spelling", f.Value)
		}
	}
	for _, f := range links {
		p.link(f)
	}
	if channels.Node != nil {
		p.channels(channels)
	}
	if len(p.problems) == 0 {
		p.checkWhole()
	}
	if len(p.problems) > 0 {
		return nil, p.problems.sorted()
	}
	return p.mesh, nil
}

func (p *parser) checkWhole() {
	if len(p.mesh.Relays) == 0 {
		p.fail(field{key: "relays", line: 1}, "there are no relays")
	} else if len(p.mesh.Relays) == len(p.mesh.pools()) {
		p.fail(field{key: "relays", line: 1}, "there are only pools, so no source could enter")
	}
	owners := map[string]string{}
	for _, r := range p.mesh.Relays {
		at := field{key: "relays." + r.Name, line: r.line}
		s, err := p.mesh.Settings(r.Name)
		p.check(at, errors.Join(err, s.checkPublicPair()))
		if owner, taken := owners[r.Address]; taken && r.Address != "" {
			p.fail(at, "%s has the address %s too", owner, r.Address)
		}
		owners[r.Address] = r.Name
	}
}

func (p *parser) relay(f field) {
	r := &Relay{Name: f.name, line: f.line}
	if !r.IsPool() {
		p.check(f, CheckName(f.name))
	} else if f.name[0] == '*' || CheckName(strings.ReplaceAll(f.name, "*", "x")) != nil {
		p.fail(f, "a pool's name is a relay's with * in it, but not at its start, such as edge-lon-*")
	}
	p.mesh.Relays, p.mesh.byName[r.Name] = append(p.mesh.Relays, r), r
	for _, f := range p.fields(f) {
		switch f.name {
		case "address":
			if r.IsPool() {
				p.fail(f, "a pool's relays dial out, so it has no address; viewers find them by public-address")
			} else if p.scalar(f) {
				p.check(f, CheckAddress(f.Value))
			}
			r.Address = f.Value
		case "site":
			p.scalar(f)
			r.Site = f.Value
		default:
			p.setting(f, &r.entries, "address", "site")
		}
	}
}

func (p *parser) setting(f field, into *[]entry, otherKeys ...string) {
	i := slices.IndexFunc(settings, func(d setting) bool { return d.key == f.name && !d.notInFile })
	if i < 0 {
		for _, d := range settings {
			if !d.notInFile {
				otherKeys = append(otherKeys, d.key)
			}
		}
		p.unknown(f, otherKeys...)
		return
	}
	e := entry{setting: &settings[i], values: []string{}}
	values := []field{f}
	if e.setting.setList != nil && f.Kind == yaml.SequenceNode {
		values = p.items(f)
	}
	for _, v := range values {
		if !p.scalar(v) {
			return
		}
		if e.setting.setList != nil && (v.Tag == "!!bool" || strings.Contains(v.Value, ",") && v.Style == 0) {
			p.fail(v, "want a list, such as [one, two], and not %s", v.Value)
		}
		if e.setting.setList != nil {
			p.doubt(v)
		}
		if f.name == revokedKey && auth.HoldsBrokenToken(v.Value) {
			p.warn(v, "this is only a part of a token, which revokes nothing")
		}
		if f.name == revokedRelaysKey {
			p.revoked = append(p.revoked, v)
		}
		e.values = append(e.values, v.Value)
	}
	p.check(f, e.setting.apply(new(Settings), e.values))
	*into = append(*into, e)
}

// link adds a link between each pair of the relays that an item names.
func (p *parser) link(item field) {
	before := len(p.problems)
	var ends []*Relay
	cost := uint32(1)
	for _, f := range p.fields(item) {
		switch f.name {
		case "between":
			ends = p.relays(p.items(f))
		case "cost":
			if p.scalar(f) {
				var err error
				cost, err = parseCost(f.Value)
				p.check(f, err)
			}
		default:
			p.unknown(f, "between", "cost")
		}
	}
	if len(ends) < 2 && len(p.problems) == before {
		p.fail(item, "between needs two or more relays")
	}
	pooled := slices.ContainsFunc(ends, (*Relay).IsPool)
	for i, a := range ends {
		for _, b := range ends[i+1:] {
			if !a.IsPool() || !b.IsPool() {
				p.addLink(item, Link{A: a, B: b, Cost: cost, line: item.line, key: item.key, aside: pooled && !a.IsPool() && !b.IsPool()})
			}
		}
	}
}

func (p *parser) addLink(item field, l Link) {
	switch earlier, twice := p.linked[l.ends()]; {
	case twice && l.aside:
		return
	case twice && earlier.aside:
		p.mesh.Links = slices.DeleteFunc(p.mesh.Links, func(other Link) bool { return other == earlier })
	case twice:
		p.fail(item, "%s and %s are already linked on line %d", l.A.Name, l.B.Name, earlier.line)
	case l.A.Address == "" && l.B.Address == "":
		p.fail(item, "neither %s nor %s has an address to dial", l.A.Name, l.B.Name)
	}
	p.linked[l.ends()], p.mesh.Links = l, append(p.mesh.Links, l)
}

// relays returns the relays that some values name.
func (p *parser) relays(values []field) (relays []*Relay) {
	for _, f := range values {
		if !p.scalar(f) {
			continue
		}
		switch r := p.mesh.Relay(f.Value); {
		case r == nil:
			p.fail(f, "there is no relay %q under relays", f.Value)
		case slices.Contains(relays, r):
			p.fail(f, "%s is named twice", r.Name)
		default:
			relays = append(relays, r)
		}
	}
	return relays
}

// doubt warns of a name that was probably meant otherwise.
func (p *parser) doubt(f field) {
	if doubt := Doubt(f.Value); f.Style == 0 && doubt != "" {
		p.warn(f, "%s; if that is meant, put it in plain quotes", doubt)
	}
}

func (p *parser) fields(parent field) []field {
	if parent.Tag == "!!null" {
		return nil
	}
	if parent.Kind != yaml.MappingNode {
		p.fail(parent, "want keys with values, indented under it, and a space after each colon")
		return nil
	}
	var fields []field
	seen := map[string]int{}
	for pair := range slices.Chunk(parent.Content, 2) {
		name := pair[0].Value
		f := field{Node: dealias(pair[1]), name: name, key: strings.TrimPrefix(parent.key+"."+name, "."), line: pair[0].Line}
		if line, twice := seen[name]; twice {
			p.fail(f, "already given on line %d", line)
			continue
		}
		seen[name] = f.line
		fields = append(fields, f)
	}
	return fields
}

func (p *parser) items(parent field) []field {
	if parent.Kind != yaml.SequenceNode {
		if parent.Tag != "!!null" {
			p.fail(parent, "want a list")
		}
		return nil
	}
	items := make([]field, len(parent.Content))
	for i, node := range parent.Content {
		items[i] = field{Node: dealias(node), key: fmt.Sprintf("%s[%d]", parent.key, i), line: node.Line}
	}
	return items
}

func dealias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func (p *parser) scalar(f field) bool {
	if f.Kind != yaml.ScalarNode || f.Tag == "!!null" {
		p.fail(f, "want one value")
		return false
	}
	return true
}

func (p *parser) unknown(f field, known ...string) {
	p.fail(f, "unknown key; the keys here are %s", strings.Join(known, ", "))
}

func (p *parser) check(f field, err error) {
	if err != nil {
		p.fail(f, "%v", err)
	}
}

func (p *parser) fail(f field, format string, args ...any) {
	p.problems = append(p.problems, Problem{p.mesh.Path, f.line, f.key, fmt.Sprintf(format, args...)})
}

func (p *parser) warn(f field, format string, args ...any) {
	p.mesh.doubts = append(p.mesh.doubts, Problem{p.mesh.Path, f.line, f.key, fmt.Sprintf(format, args...)})
}
