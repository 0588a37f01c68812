// Package pattern matches channels' paths, in the form that moq's tokens use: news/one, news/*, cam-* or news/**.
package pattern

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
)

// Pattern is a set of paths. They start with the segments of head. In an open
// pattern any number of segments may follow, and then those of tail.
type Pattern struct {
	head, tail []glob
	open       bool
}

// glob matches one segment: prefix alone or, if it is wild, prefix, anything and suffix.
type glob struct {
	prefix, suffix string
	wild           bool
}

var errBadPattern = errors.New("a pattern may have one * in each segment, and one segment that is **")

func segments(path string) []string {
	return strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
}

// Subtree returns the pattern of a path and all that lies under it. A * in the path is no wildcard.
func Subtree(path string) Pattern { return Pattern{open: true}.Under(path) }

// Under returns p as it is when taken relative to root.
func (p Pattern) Under(root string) Pattern {
	var head []glob
	for _, s := range segments(root) {
		head = append(head, glob{prefix: s})
	}
	p.head = append(head, p.head...)
	return p
}

// Parse reads a pattern.
func Parse(text string) (p Pattern, err error) {
	for _, s := range segments(text) {
		var g glob
		g.prefix, g.suffix, g.wild = strings.Cut(s, "*")
		switch {
		case s == "**" && !p.open:
			p.open = true
		case strings.Contains(g.suffix, "*"):
			return Pattern{}, errBadPattern
		case p.open:
			p.tail = append(p.tail, g)
		default:
			p.head = append(p.head, g)
		}
	}
	return p, nil
}

// MustParse is Parse for a constant.
func MustParse(text string) Pattern {
	p, err := Parse(text)
	if err != nil {
		panic(err)
	}
	return p
}

// UnmarshalJSON parses a string.
func (p *Pattern) UnmarshalJSON(data []byte) (err error) {
	var text *string
	if err := json.Unmarshal(data, &text); err != nil || text == nil {
		return errBadPattern
	}
	*p, err = Parse(*text)
	return err
}

// Stem returns the text with which all of p's paths begin, and whether that is its only path.
func (p Pattern) Stem() (stem string, exact bool) {
	var names []string
	exact = !p.open
	for _, g := range p.head {
		if names = append(names, g.prefix); g.wild {
			exact = false
			break
		}
	}
	return strings.TrimSuffix(strings.Join(names, "/"), "/"), exact
}

func (g glob) matches(segment string) bool {
	rest, ok := strings.CutPrefix(segment, g.prefix)
	return ok && (rest == "" || g.wild) && strings.HasSuffix(rest, g.suffix)
}

func (g glob) contains(other glob) bool {
	if !other.wild {
		return g.matches(other.prefix)
	}
	return g.wild && strings.HasPrefix(other.prefix, g.prefix) && strings.HasSuffix(other.suffix, g.suffix)
}

// Matches reports whether a clean path is in the set.
func (p Pattern) Matches(path string) bool {
	for _, g := range p.head {
		var first string
		if first, path, _ = strings.Cut(path, "/"); first == "" || !g.matches(first) {
			return false
		}
	}
	for _, g := range slices.Backward(p.tail) {
		slash := strings.LastIndexByte(path, '/')
		if path == "" || !g.matches(path[slash+1:]) {
			return false
		}
		path = path[:max(slash, 0)]
	}
	return p.open || path == ""
}

// Reaches reports whether any path of the set is root, or lies under it.
func (p Pattern) Reaches(root string) bool {
	for i, s := range segments(root) {
		if i == len(p.head) {
			return p.open
		}
		if !p.head[i].matches(s) {
			return false
		}
	}
	return true
}

// Contains reports whether every path of other is in p. It says no where that
// would depend on a * of p lining up with the ** of other.
func (p Pattern) Contains(other Pattern) bool {
	if !p.open {
		return !other.open && slices.EqualFunc(p.head, other.head, glob.contains)
	}
	if len(other.head) < len(p.head) {
		return false
	}
	end := other.tail
	if !other.open {
		end = other.head[len(p.head):]
	}
	return len(end) >= len(p.tail) &&
		slices.EqualFunc(p.head, other.head[:len(p.head)], glob.contains) &&
		slices.EqualFunc(p.tail, end[len(end)-len(p.tail):], glob.contains)
}
