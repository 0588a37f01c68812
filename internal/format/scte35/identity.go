package scte35

import (
	"time"
)

const (
	// RepeatWindow is how soon a cue with no time of its own is a repeat, if it comes again.
	RepeatWindow = 10 * time.Second
	// sameSplice is how far apart two encoders may put one splice.
	sameSplice = 100 * time.Millisecond
	// sameSection is how far apart two receivers may put the very same section, while one of their shifts is an estimate.
	sameSection = 4 * time.Second
)

// Identity is what a section says, apart from its time. Each encoder and multiplexer may write that in its own way.
// The browser library has the same in cues.ts.
type Identity struct {
	says    string
	timed   bool
	section string
}

// Identify returns a section's identity, or false if it is none that can be read.
func Identify(section []byte) (Identity, bool) {
	const commandAt, insertFlags, immediate, top, timeSize = 13, 6, 0x10, 0x80, 5
	if len(section) <= commandAt+crcSize || section[0] != tableID || section[4]&0x80 != 0 {
		return Identity{}, false
	}
	switch says := section[commandAt : len(section)-crcSize]; {
	case says[0] == timeSignal && len(says) > timeSize && says[1]&top != 0:
		return Identity{string(says[:1]) + string(says[1+timeSize:]), true, string(section)}, true
	case says[0] == spliceInsert && len(says) > insertFlags && says[insertFlags-1]&top == 0:
		// Its event, and which way it goes. The rest may differ between announcements.
		flags := says[insertFlags]
		return Identity{string(says[:insertFlags-1]) + string([]byte{flags & top}), flags&immediate == 0, string(section)}, true
	default:
		return Identity{string(says), false, string(section)}, true
	}
}

// Same reports whether two sections are one cue, given how far apart their receivers put their splices.
func (id Identity) Same(other Identity, apart time.Duration) bool {
	return id == other && apart.Abs() < sameSection ||
		id.says == other.says && id.timed == other.timed && (OneSplice(apart) || !id.timed && apart.Abs() < RepeatWindow)
}

// OneSplice reports whether two times that are so far apart can be those of one splice.
func OneSplice(apart time.Duration) bool { return apart.Abs() <= sameSplice }
