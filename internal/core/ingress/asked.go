package ingress

// AskedByPeer reports whether another relay wants any track of a local source.
func (t *Table) AskedByPeer(channel, source string) bool {
	for _, k := range t.tracks[sourceKey{channel, source}] {
		if k.feed.AskedByPeer() {
			return true
		}
	}
	return false
}
