package media

import (
	"fmt"
	"time"
)

// Declaration is what a source says of a track. The zero value says nothing.
type Declaration struct {
	// Period is the time from the start of one group to the start of the next.
	// It also says that the track never rests.
	Period time.Duration
	Frames int  // in every group; 0 if that varies or is not known
	Whole  bool // the source finishes only whole groups
}

// MinPeriod is the shortest period that can be declared. The longest is MaxBudget.
const MinPeriod = time.Millisecond

// Validate reports a declaration that no track could keep to.
func (d Declaration) Validate() error {
	switch {
	case d == Declaration{}:
	case d.Period < MinPeriod || d.Period > MaxBudget:
		return fmt.Errorf("a track's period must be between %v and %v", MinPeriod, MaxBudget)
	case d.Frames < 0 || d.Frames > MaxGroupFrames:
		return fmt.Errorf("a group may have %d frames", MaxGroupFrames)
	}
	return nil
}

// Basis is where a track's period comes from.
type Basis uint8

// The bases of a period.
const (
	Guessed      Basis = iota // the source declares nothing, so its ingress estimates
	Declared                  // the source states it, and its frames agree
	Contradicted              // the source states one that its frames don't keep, so its ingress estimates
	Stamped                   // the source vouches for its timestamps, by which its ingress measures
	Events                    // there is none: its groups come when there is something to say
)

// String says only whether the track has a clock.
func (b Basis) String() string {
	return [...]string{"guessed", "declared", "contradicted", "declared", "declared"}[b]
}

// Timing is how a track's groups follow one another.
type Timing struct {
	Period time.Duration // the usual time from the start of one group to the next; 0 if unknown
	Steady bool          // groups keep to Period, so their numbers tell the time
	Basis  Basis
	Stride Stride
}

// TimeOf converts a timestamp. Only differences matter, so it may wrap.
func TimeOf(ticks int64, timescale uint64) time.Duration {
	scale := int64(timescale)
	return time.Duration(ticks/scale)*time.Second + time.Duration(float64(ticks%scale)/float64(scale)*float64(time.Second))
}
