package client

// Wanted reports whether a relay is asking for the track. It is for a slate, which can make any group on demand and need
// write nothing meanwhile. If none is asking, the track forgets its groups and their times, and may begin again at any number.
func (t *Track) Wanted() bool {
	t.mu.Lock()
	wanted, used := len(t.cursors) > 0, t.next > 0
	t.mu.Unlock()
	if !wanted && used {
		t.recount()
	}
	return wanted
}
