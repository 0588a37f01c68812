package lineup

import (
	"cmp"
	"time"
)

// Never is the time in Blank for what is not to be judged.
const Never time.Duration = -1

// Blank says how long a picture or a sound must have been blank to count. 0 is for the default.
type Blank struct{ Picture, Sound time.Duration }

// After returns the time for a kind of track, which may be Never.
func (b Blank) After(video bool) time.Duration {
	if video {
		return cmp.Or(b.Picture, 4*time.Second)
	}
	return cmp.Or(b.Sound, 10*time.Second)
}
