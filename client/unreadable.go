package client

// maxBrowserSeq is the highest number that JavaScript holds exactly.
const maxBrowserSeq = 1<<53 - 1

// warnIfUnreadable logs a track's first group that relays and Go viewers take, but @moq/net does not. It needs the lock.
func (t *Track) warnIfUnreadable(g *outgoing) {
	if !t.warned && (g.timestamp < 0 || g.seq > maxBrowserSeq) {
		t.warned = true
		t.p.cfg.Logger.Warn("stock browser players cannot read a group with a negative timestamp, or a number from 2^53",
			"track", t.cfg.Name, "group", g.seq, "timestamp", g.timestamp)
	}
}
