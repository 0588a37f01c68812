package sim

import (
	"regexp"
	"slices"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// What Shrink tries to leave out: whole lines, and then the keys in those that remain.
var spares = []*regexp.Regexp{
	regexp.MustCompile(`.*\n`),
	regexp.MustCompile(`, (batch|jitter|skew|budget|unstamped|then|cost|free): [^,}]+`),
}

// shape matches the lines that Shrink keeps: without them a batch, or a link's rate, means something else.
var shape = regexp.MustCompile(`^ +(bitrate|group|frames|keyframe): `)

// namesSources counts the channels that name their sources. Any other gets a pair, at relays of its own.
func namesSources(text string) (count int) {
	if draft, err := scenario.Draft(text); err == nil {
		for _, c := range draft.Channels {
			count += min(len(c.Sources), 1)
		}
	}
	return count
}

// Shrink drops what a scenario does not need in order to break a rule. It works best with one entry on a line.
func Shrink(text, rule string) string {
	for before := ""; before != text; {
		before = text
		for _, spare := range spares {
			for _, at := range slices.Backward(spare.FindAllStringIndex(text, -1)) {
				if shape.MatchString(text[at[0]:at[1]]) {
					continue
				}
				less := text[:at[0]] + text[at[1]:]
				if r, err := Run("", less, nil); err == nil && namesSources(less) >= namesSources(text) && r.Breach != nil && r.Breach.Rule == rule {
					text = less
				}
			}
		}
	}
	return text
}
