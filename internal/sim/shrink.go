package sim

import (
	"regexp"
	"slices"
)

// What Shrink tries to leave out: whole lines, and then the options in those that remain.
var spares = []*regexp.Regexp{
	regexp.MustCompile(`.*\n`),
	regexp.MustCompile(` (batch|jitter|skew|budget) \S+| (unstamped|jump)\b| cost \d+\b| audio\b`),
}

// Shrink drops what a script does not need in order to break a rule.
func Shrink(script, rule string) string {
	for before := ""; before != script; {
		before = script
		for _, spare := range spares {
			for _, at := range slices.Backward(spare.FindAllStringIndex(script, -1)) {
				less := script[:at[0]] + script[at[1]:]
				if r, err := Run(less, nil); err == nil && r.Breach != nil && r.Breach.Rule == rule {
					script = less
				}
			}
		}
	}
	return script
}
