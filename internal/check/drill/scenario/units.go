package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Rate is a speed in bits a second, written as 500kbit, 3Mbit or 1Gbit.
type Rate float64

// Time returns how long the rate takes for so many bytes; 0 if it is unlimited.
func (r Rate) Time(bytes int) time.Duration {
	if r == 0 {
		return 0
	}
	return time.Duration(float64(bytes) * 8 / float64(r) * float64(time.Second))
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Rate) UnmarshalYAML(n *yaml.Node) error {
	for unit, scale := range map[string]float64{"kbit": 1e3, "Mbit": 1e6, "Gbit": 1e9} {
		number, ok := strings.CutSuffix(n.Value, unit)
		if v, err := strconv.ParseFloat(number, 64); ok && err == nil && v > 0 && !math.IsInf(v, 0) {
			*r = Rate(v * scale)
			return nil
		}
	}
	return badValue(n, "a rate such as 500kbit, 3Mbit or 1Gbit")
}

// Share is a fraction from 0 to 1, written as 40%.
type Share float64

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Share) UnmarshalYAML(n *yaml.Node) error {
	number, ok := strings.CutSuffix(n.Value, "%")
	if v, err := strconv.ParseFloat(number, 64); ok && err == nil && v >= 0 && v <= 100 {
		*s = Share(v / 100)
		return nil
	}
	return badValue(n, "a share from 0% to 100%")
}

// Span is a duration, 2s, or a range to draw one from, 1s..5s.
type Span struct{ Min, Max time.Duration }

// Draw returns a duration in the span, uniformly.
func (s Span) Draw(rng *rand.Rand) time.Duration {
	return s.Min + time.Duration(rng.Float64()*float64(s.Max-s.Min))
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Span) UnmarshalYAML(n *yaml.Node) error {
	low, high, isRange := strings.Cut(n.Value, "..")
	if !isRange {
		high = low
	}
	var errLow, errHigh error
	s.Min, errLow = time.ParseDuration(low)
	s.Max, errHigh = time.ParseDuration(high)
	if errLow != nil || errHigh != nil || s.Max < s.Min {
		return badValue(n, "a duration such as 2s, or a range such as 1s..5s")
	}
	return nil
}

func badValue(n *yaml.Node, want string) error {
	return &yaml.TypeError{Errors: []string{fmt.Sprintf("line %d: %q is not %s", n.Line, n.Value, want)}}
}
