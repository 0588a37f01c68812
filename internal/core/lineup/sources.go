package lineup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The errors of Admit. No relay would take a source with the wrong name, but another may take one that came to the wrong relay.
var (
	ErrWrongName  = errors.New("the line-up does not list this source")
	ErrWrongRelay = errors.New("the line-up does not let this source enter here")
)

// RelaysOf returns the relays at which a source may enter, or nil if it is not listed.
func (e Entry) RelaysOf(source string) []string {
	for _, s := range e.Sources {
		if s.Name == source {
			return s.Relays
		}
	}
	return nil
}

// Admit returns an error, for the source's operator, unless a source may enter at a relay.
func (e Entry) Admit(source, relay string) error {
	switch relays := e.RelaysOf(source); {
	case len(e.Sources) == 0 || slices.Contains(relays, relay):
		return nil
	case relays != nil:
		return fmt.Errorf("%w: %s may use %s, and this is %s", ErrWrongRelay, source, strings.Join(relays, " or "), relay)
	}
	names := make([]string, len(e.Sources))
	for i, s := range e.Sources {
		names[i] = s.Name
	}
	return fmt.Errorf("%w: name it %s, with --source NAME or ?source=NAME", ErrWrongName, strings.Join(names, " or "))
}

// Bars reports whether the entry lists sources, and none of that name.
func (e Entry) Bars(source string) bool { return len(e.Sources) > 0 && e.RelaysOf(source) == nil }

// Merge returns one entry for those of several ingresses, which differ while a new file is being rolled out.
// The first that states anything gives the period and the tracks. A source may enter wherever any of them lets it.
func Merge(entries []Entry) (merged Entry) {
	for _, e := range entries {
		if merged.IsZero() {
			merged.Period, merged.Tracks = e.Period, e.Tracks
		}
		merged.Prefer, merged.Manual = cmp.Or(merged.Prefer, e.Prefer), merged.Manual || e.Manual
		for _, s := range e.Sources {
			if i := slices.IndexFunc(merged.Sources, func(m Source) bool { return m.Name == s.Name }); i < 0 {
				merged.Sources = append(merged.Sources, s)
			} else {
				merged.Sources[i].Relays = slices.Compact(slices.Sorted(slices.Values(slices.Concat(merged.Sources[i].Relays, s.Relays))))
			}
		}
	}
	for _, e := range entries {
		merged.Encoders = cmp.Or(merged.Encoders, e.Encoders)
	}
	return merged
}
