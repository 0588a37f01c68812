package auth

import (
	"strings"
	"testing"
)

func TestRestoreGivesBackWhatTheMeshLastShared(t *testing.T) {
	// A letter is a key, and what follows it an edit.
	entries := func(text string) (list []entry) {
		for _, word := range strings.Fields(text) {
			list = append(list, entry{name: word, id: word[:1], version: word, native: len(word) == 1})
		}
		return list
	}
	for name, c := range map[string]struct{ backup, copied, lon, fra, want string }{
		"a later key":                  {"a", "a b", "a b", "a b", "a b"},
		"one that has reached only it": {"a", "a b", "a b", "a", "a b"},
		"a retired key":                {"a", "b", "b", "a b", "b"},
		"its own key":                  {"a", "a", "a p", "a", "a"},
		"its own scope":                {"a", "a b", "a1 b1", "a2 b", "b a"},
		"a key that only it deleted":   {"a", "a b", "a", "a b", "a b"},
		"one that all have deleted":    {"a b", "a b", "a", "a", "a"},
		"one edit everywhere":          {"a", "a b", "a b1", "a b1", "a b1"},
		"different edits everywhere":   {"a", "a b", "a b1", "a b2", ""},
		"no list":                      {"a r", "", "a1 b p", "a b", "b a"},
	} {
		var before copied
		if c.copied != "" {
			before = copied{}
		}
		for _, e := range entries(c.copied) {
			before[e.id] = e.version
		}
		left := copies{chosen: entries(c.lon), backup: entries(c.backup), relays: [][]entry{entries(c.lon), entries(c.fra)}}
		shared, err := left.shared(before)
		var got []string
		for _, e := range shared {
			got = append(got, e.version)
		}
		if strings.Join(got, " ") != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%s: got %v (%v), want %q", name, got, err, c.want)
		}
	}
}
