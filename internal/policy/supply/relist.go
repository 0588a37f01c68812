package supply

import "slices"

// Relist replaces the relays. A connection to one that has gone lasts while it works.
func (p *Policy) Relist(relays []string) {
	gone := p.roster.Relist(relays, func(relay string) bool {
		return slices.ContainsFunc(p.conns, func(c *Conn) bool { return c.Relay == relay })
	})
	p.rejecters, p.barred = slices.DeleteFunc(p.rejecters, gone), slices.DeleteFunc(p.barred, gone)
}
