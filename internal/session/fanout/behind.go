package fanout

import "time"

// Behind is the core's latest word that a link is too slow for a track.
type Behind struct {
	Link string
	At   time.Time
}

// Behind implements contract.Warnable.
func (t *Track) Behind(link string) {
	t.change(func(v *View) { v.Behind = Behind{link, time.Now()} })
}
