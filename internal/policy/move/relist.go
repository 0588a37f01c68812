package move

import "slices"

// This file has no twin in TypeScript: a browser can't learn a name's addresses, so its list never changes.

// Relist replaces the relays, and returns a test for those that have gone. The ones in use go last, as if just tried.
func (r *Roster) Relist(relays []string, inUse func(relay string) bool) (gone func(relay string) bool) {
	before := r.queue
	gone = func(relay string) bool { return slices.Contains(before, relay) && !slices.Contains(relays, relay) }
	if len(relays) == len(before) && !slices.ContainsFunc(before, gone) {
		return gone
	}
	r.queue = slices.Clone(relays)
	for _, relay := range relays {
		if inUse(relay) {
			r.putLast(relay)
		}
	}
	for _, relay := range before {
		if gone(relay) {
			delete(r.backoff, relay)
		}
	}
	return gone
}

// Relist replaces Config.Relays. A connection to a relay that has gone lasts while it works. A Tick must follow.
func (p *Policy) Relist(relays []string) {
	gone := p.roster.Relist(relays, p.connected)
	goneNear := func(n Neighbour) bool { return gone(n.Relay) }
	p.cfg.Relays, p.near, p.gate.absent = relays, slices.DeleteFunc(p.near, goneNear), slices.DeleteFunc(p.gate.absent, gone)
	if gone(p.plans.origin) {
		p.plans.origin = ""
	}
	for _, c := range p.conns {
		c.near = slices.DeleteFunc(c.near, goneNear)
	}
	for _, s := range p.subs {
		s.rejecters, s.heardOut = slices.DeleteFunc(s.rejecters, gone), slices.DeleteFunc(s.heardOut, gone)
	}
}
