package hls

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/format/media"
)

// A Hole is some numbers of a recording that have no picture, or no sound and no silence for it.
//
// A browser can't play those, and hls.js passes EXT-X-GAP slowly, and after a seek backwards not at all. So a browser's playlists
// have one discontinuity in its place. The index writes the holes into their URLs, which keeps their numbering the same for every
// track, reload and recorder, even if a hole is filled later.
// See journal/bugs/hls-js-stops-at-a-gap-in-a-recording.md.
type Hole struct {
	From, To media.Seq // To is the first number after it
	Runs     int       // how many begin from From to To, both included
}

// Holes are in order, and apart.
type Holes []Hole

// MostHoles bounds a URL.
const MostHoles = 100

const holesParam, holeFormat = "skip", "%d-%d-%d"

// text counts each hole from the one before, and the first from an index's first number.
func (hs Holes) text(first media.Seq) string {
	var parts []string
	for _, h := range hs {
		parts, first = append(parts, fmt.Sprintf(holeFormat, h.From-first, h.To-h.From, h.Runs)), h.To
	}
	return strings.Join(parts, ".")
}

func parseHoles(text string, first media.Seq) (hs Holes, _ error) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '.' }) {
		var after, length, runs uint32
		if _, err := fmt.Sscanf(part, holeFormat, &after, &length, &runs); err != nil || len(hs) == MostHoles {
			return nil, errors.New(holesParam + " must be as the index gave it")
		}
		from := first + media.Seq(after)
		first = from + media.Seq(length)
		hs = append(hs, Hole{from, first, int(runs)})
	}
	return hs, nil
}

// skip returns the entries outside the holes, each hole as one discontinuity, and the media sequence number of the first.
func (hs Holes) skip(entries []Entry) (_ []Entry, sequence media.Seq) {
	next := hs
	entries = slices.DeleteFunc(entries, func(e Entry) bool {
		for len(next) > 0 && next[0].To <= e.Number {
			next = next[1:]
		}
		return len(next) > 0 && next[0].From <= e.Number
	})
	if len(entries) == 0 {
		return nil, 0
	}
	sequence, added := entries[0].Number, 0
	for i, e := range entries {
		for ; len(hs) > 0 && hs[0].To <= e.Number; hs = hs[1:] {
			if added += 1 - hs[0].Runs; i == 0 {
				sequence -= hs[0].To - hs[0].From
			}
		}
		entries[i].Run += added
	}
	return entries, sequence
}
