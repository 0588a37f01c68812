package plan

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Nominal returns when the source would emit a frame if nothing were wrong.
func (s *Source) Nominal(group, frame int) time.Duration {
	c := s.Channel
	return c.Phase + s.Skew + time.Duration(group)*c.Group + time.Duration(frame)*c.Group/time.Duration(c.Frames)
}

// Emit returns when the source sends a frame under its faults. If it never
// does, Emit reports false and the time at which it abandons the frame's group.
// Sources follow this script, and the judge reads it as what they sent.
func (s *Source) Emit(track string, group, frame int) (time.Duration, bool) {
	first, t := s.Nominal(group, 0), s.Nominal(group, frame)
	if first < 0 {
		return 0, false
	}
	for _, f := range s.Faults {
		if f.At > t {
			break
		}
		if !f.Covers(track) || first >= f.Undo {
			continue
		}
		var ok bool
		if t, ok = f.bend(first, t); !ok {
			return t, false
		}
		first, _ = f.bend(first, first)
	}
	return t, t < Never
}

// bend applies the fault to a frame due at t, in a group that began at first.
func (f *Fault) bend(first, t time.Duration) (time.Duration, bool) {
	if t < f.At {
		return t, true
	}
	late := f.Undo
	switch f.Do {
	case scenario.Slow:
		late = f.At + time.Duration(float64(t-f.At)/float64(f.Speed))
	case scenario.Lag:
		late = t + f.By
	case scenario.Pause, scenario.Stall:
	case scenario.Drop, scenario.Move:
		return t, true // the encoder goes on, and its next connection gets the open group
	case scenario.Renumber:
		// It is a new life, whole between the two restarts.
		if first < f.At {
			return f.At, false
		}
		return min(t, f.Undo), t < f.Undo
	case scenario.Truncate:
		return f.At, false
	default:
		return max(first, f.At), false
	}
	switch {
	case late < f.Undo:
		return late, true
	case f.Then == scenario.Jump:
		return f.Undo, false
	}
	return max(t, f.Undo), true
}

// Seq returns the number that the source gives to the group with that index.
func (s *Source) Seq(group int) uint64 {
	f := s.FaultAt(s.Nominal(group, 0), scenario.Renumber)
	switch {
	case f == nil:
		return uint64(FirstSeq + group)
	case f.Offset != 0:
		return uint64(max(FirstSeq+int64(group)+f.Offset, 0))
	}
	return uint64((s.Nominal(group, 0) - f.At) / s.Channel.Group)
}

// FaultAt returns a fault with that action which is in force at t, or nil.
func (s *Source) FaultAt(t time.Duration, do scenario.Action) *Fault {
	for _, f := range s.Faults {
		if f.Do == do && f.At <= t && t < f.Undo {
			return f
		}
	}
	return nil
}

// Life is one connection of a source.
type Life struct {
	From, To time.Duration
	Clean    bool // it ends by saying that it has finished
}

// Lives returns the source's connections, in order.
func (s *Source) Lives() []Life {
	var lives []Life
	from := time.Duration(0)
	end := func(to, next time.Duration, clean bool) {
		if to > from {
			lives = append(lives, Life{from, to, clean})
		}
		from = max(from, next)
	}
	for _, e := range Edges(s.Faults) {
		switch f := e.Fault; {
		case f.Do == scenario.Renumber || f.Do == scenario.Omit:
			end(e.At, e.At, false)
		case !e.Undo && (f.Do == scenario.Kill || f.Do == scenario.Exit):
			end(f.At, f.Undo, f.Do == scenario.Exit)
		}
	}
	end(Never, Never, false)
	return lives
}
