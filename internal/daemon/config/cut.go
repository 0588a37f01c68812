package config

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/auth"
)

// endMarker is YAML's, with nothing but comments after it.
var endMarker = regexp.MustCompile(`[\r\n]\.\.\.(\s+(#[^\r\n]*)?)*$`)

// promise is a comment, so that a relay of any release loads a file that has it.
const promise = "# hitless: this file ends with a line of three dots"

var promised = regexp.MustCompile(`(?m)^` + promise + `\s*$`)

// Sealed returns the text of a mesh file in a form of which no first part loads.
func Sealed(text string) string { return promise + "\n" + text + "...\n" }

// checkEnd holds a file to its promise. That needs no file in force, and so protects a relay that starts.
func checkEnd(path string, text []byte) error {
	if !promised.Match(text) || endMarker.Match(text) {
		return nil
	}
	const advice = "the file says that it ends with a line of three dots (...), but does not; it was cut short, or has lines below that one"
	return Problems{{path, bytes.Count(bytes.TrimSpace(text), []byte("\n")) + 1, "", advice}}
}

// Whole reports whether the file shows where it ends.
func (m *Mesh) Whole() bool { return endMarker.Match(m.text) }

// WithoutStump returns values without the one in which the file stops. That may be only the start of another.
func (m *Mesh) WithoutStump(values []string) []string {
	return slices.DeleteFunc(slices.Clone(values), m.stopsIn)
}

func (m *Mesh) stopsIn(value string) bool { return bytes.HasSuffix(m.text, []byte(value)) }

// CheckWhole returns an error if m may be only the first part of a file, and a relay that
// took it in place of the one in force would lose a peer, or let in somebody whom it keeps out.
// Most of the ways to cut YAML short leave a valid file.
func (m *Mesh) CheckWhole(inForce *Mesh, relay string) error {
	if m.Whole() {
		return nil
	}
	for _, loss := range []func(*Mesh, string) string{m.lostRelay, m.lostLink, m.lostRevocation, m.lostLaterRevocation, m.lostRevokedRelay, m.lostPrivacy, m.lostLineup} {
		if what := loss(inForce, relay); what != "" {
			return fmt.Errorf("%s may have been cut short, since it %s; if it is whole, end it with a line of three dots (...), or send SIGHUP", m.Path, what)
		}
	}
	return nil
}

// open reports whether more text at the file's end could add to the value at a path of keys.
func (m *Mesh) open(path ...string) bool {
	node := m.root
	for _, key := range path {
		if node.Kind != yaml.MappingNode || node.Style&yaml.FlowStyle != 0 {
			break
		}
		i := keyIndex(node, key)
		if i < 0 {
			break
		}
		if i+2 < len(node.Content) {
			return false
		}
		node = node.Content[i+1]
	}
	return node.Style&(yaml.FlowStyle|yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
}

func keyIndex(mapping *yaml.Node, key string) int {
	for i := 0; i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return i
		}
	}
	return -1
}

func (m *Mesh) lostRelay(old *Mesh, _ string) string {
	if !m.open("relays") {
		return ""
	}
	for _, r := range old.Relays {
		if is := m.Relay(r.Name); is != nil && is.Address != r.Address && strings.HasPrefix(r.Address, is.Address) && m.open("relays", r.Name, "address") {
			return "ends without the address of " + r.Name
		}
		// Links that come before the relays would still name one that was cut off, which is a mistake.
		unlinked := len(m.Links) > 0 && slices.ContainsFunc(old.Links, func(l Link) bool { return l.other(r) != nil })
		if m.Relay(r.Name) == nil && !unlinked {
			return "ends without the relay " + r.Name
		}
	}
	return ""
}

// lostLink looks for a link that no item which is left came after. Links come last in most files, so
// any that is dropped might be in a missing part, and the order has to tell.
func (m *Mesh) lostLink(old *Mesh, relay string) string {
	if !m.open("links") {
		return ""
	}
	kept := map[[2]string]bool{}
	for _, l := range m.Links {
		kept[l.ends()] = true
	}
	var lost Link
	for _, l := range old.Links {
		switch {
		case kept[l.ends()]:
			if l.key != lost.key {
				lost = Link{}
			}
		case l.other(old.Entry(relay)) != nil && m.Relay(l.A.Name) != nil && m.Relay(l.B.Name) != nil:
			lost = l
		}
	}
	if lost.A == nil {
		return ""
	}
	return "ends without the link between " + lost.A.Name + " and " + lost.B.Name
}

func (l Link) ends() [2]string { return [2]string{min(l.A.Name, l.B.Name), max(l.A.Name, l.B.Name)} }

const lacksRevocation = "ends without a token that is revoked"

// lostRevocation goes by the order too: an entry was dropped on purpose if one that came after it is left.
func (m *Mesh) lostRevocation(old *Mesh, relay string) string {
	s, _ := m.Settings(relay)
	revoked := auth.RevokedIDs(s.RevokedTokens)
	lifts := func(before, after []entry) bool {
		listed := valuesOf(before, revokedKey)
		for i, value := range slices.Backward(listed) {
			if slices.Index(listed, value) < i {
				continue // what is left may be its first mention
			}
			// Or the start of another entry: a new user-12 if it is user-1, or an earlier one of several lines.
			stump := m.stopsIn(value) || slices.ContainsFunc(listed[:i], func(e string) bool { return strings.HasPrefix(e, value+" ") })
			if !stump && slices.Contains(valuesOf(after, revokedKey), value) {
				break
			}
			for id := range auth.RevokedIDs([]string{value}) {
				if !revoked[id] {
					return true
				}
			}
		}
		return false
	}
	if m.open("defaults", revokedKey) && lifts(old.defaults, m.defaults) || m.open("relays", m.Entry(relay).Name, revokedKey) && lifts(old.Entry(relay).entries, m.Entry(relay).entries) {
		return lacksRevocation
	}
	return ""
}

type revocation struct {
	value string
	stump bool // its file stopped in it
}

// WithRevocations returns the file in force at a relay that has taken only some revocations from a later one.
func (m *Mesh) WithRevocations(values []string, later *Mesh) *Mesh {
	with := *m
	with.revokedSince = slices.Clip(m.revokedSince)
	for _, value := range values {
		with.revokedSince = append(with.revokedSince, revocation{value, later.stopsIn(value)})
	}
	return &with
}

// lostLaterRevocation has no order to go by, since those came from several files.
func (m *Mesh) lostLaterRevocation(old *Mesh, relay string) string {
	if !m.open("defaults", revokedKey) && !m.open("relays", m.Entry(relay).Name, revokedKey) {
		return ""
	}
	s, _ := m.Settings(relay)
	revoked := auth.RevokedIDs(s.RevokedTokens)
	for _, r := range old.revokedSince {
		if r.stump && slices.ContainsFunc(s.RevokedTokens, func(value string) bool { return strings.HasPrefix(value, r.value) }) {
			continue
		}
		for id := range auth.RevokedIDs([]string{r.value}) {
			if !revoked[id] {
				return lacksRevocation
			}
		}
	}
	return ""
}

func (m *Mesh) lostRevokedRelay(old *Mesh, relay string) string {
	was, _ := old.Settings(relay)
	is, _ := m.Settings(relay)
	admitted := func(name string) bool { return m.Entry(name) != nil && !slices.Contains(is.Pools.Revoked, name) }
	open := m.open("defaults", revokedRelaysKey) || m.open("relays", m.Entry(relay).Name, revokedRelaysKey)
	if i := slices.IndexFunc(was.Pools.Revoked, admitted); open && i >= 0 {
		return "no longer revokes " + was.Pools.Revoked[i]
	}
	return ""
}

// lostPrivacy looks for a prefix that is public because its end is missing, or because the relay's own list is.
func (m *Mesh) lostPrivacy(old *Mesh, relay string) string {
	const key = "public"
	was, _ := old.Settings(relay)
	is, _ := m.Settings(relay)
	ownOpen := m.open("relays", m.Entry(relay).Name, key)
	inLastLine := !bytes.HasSuffix(m.text, []byte("\n")) && (ownOpen || m.open("defaults", key))
	ownLost := ownOpen && valuesOf(old.Entry(relay).entries, key) != nil && valuesOf(m.Entry(relay).entries, key) == nil
	for _, prefix := range is.Public {
		if !slices.Contains(was.Public, prefix) && (ownLost || inLastLine && bytes.HasSuffix(m.text, []byte(prefix))) {
			return fmt.Sprintf("makes %q public", prefix)
		}
	}
	return ""
}

// lostLineup needs no order, since a file that has any of its line-up left has the end marker too.
func (m *Mesh) lostLineup(old *Mesh, _ string) string {
	if len(old.Channels) > 0 {
		return "ends without the channels"
	}
	return ""
}

func valuesOf(entries []entry, key string) []string {
	for _, e := range entries {
		if e.setting.key == key {
			return e.values
		}
	}
	return nil
}
