package move

import "slices"

// referred takes in what a relay says of its neighbours. An application's own order
// gives way only to relays that the operator has opened to every viewer.
func (p *Policy) referred(c *conn, e Event) {
	near := slices.DeleteFunc(slices.Clone(e.Near), func(n Neighbour) bool {
		return !n.Public && (p.cfg.InOrder || !p.roster.lists(n.Relay))
	})
	crossed := c.guarded() && !c.toldParked // the relay has yet to hear of the spare
	if c.name, c.toldParked = e.Name, c.toldParked && !e.Park; len(near) == 0 {
		return // a relay that has lost its links is just when the last word matters
	}
	c.near = near
	if c == p.home || p.home == nil {
		p.adoptNeighbours(c)
	}
	if c != p.home {
		return
	}
	if e.Shed && near[0].Relay == e.Near[0].Relay {
		p.plan(near[0].Relay, ToJoin)
	}
	if e.Park && !crossed {
		p.toldToPark()
	}
}

// adoptNeighbours keeps c's own relay too, which does not name itself and may not be listed. A crowd also keeps
// the listed relays that its site has stopped hearing, or it would take them for another site's, and dial them first.
func (p *Policy) adoptNeighbours(c *conn) {
	before := p.near
	sameSite := p.gate.inCrowd() && slices.ContainsFunc(c.near, func(n Neighbour) bool { return p.isNear(n.Relay) })
	p.near = slices.Clone(c.near)
	for _, n := range before {
		if n.Relay == c.relay {
			p.near = append(p.near, n)
		} else if sameSite && !p.isNear(n.Relay) && p.roster.lists(n.Relay) {
			p.near = append(p.near, Neighbour{Relay: n.Relay})
		}
	}
}

func (p *Policy) isNear(relay string) bool {
	return slices.ContainsFunc(p.near, func(n Neighbour) bool { return n.Relay == relay })
}

// known returns how many relays the viewer could try.
func (p *Policy) known() int {
	count := p.roster.Len()
	for _, n := range p.near {
		if !p.roster.lists(n.Relay) {
			count++
		}
	}
	return count
}

// candidates returns the relays to try, in three ranks: near ones with room,
// then those elsewhere, or the other way round, and last the near ones that were full.
func (p *Policy) candidates(farFirst bool) [3][]string {
	var roomy, full []string
	for _, n := range p.near {
		if n.Room {
			roomy = append(roomy, n.Relay)
		} else {
			full = append(full, n.Relay)
		}
	}
	far := slices.DeleteFunc(slices.Clone(p.roster.queue), p.isNear)
	if farFirst {
		return [3][]string{far, roomy, full}
	}
	return [3][]string{roomy, far, full}
}

// spreadOut has a crowd whose site may be lost begin at different relays of the others, one more for each leastCrowd.
// All who share an application's order would otherwise dial the same one.
func (p *Policy) spreadOut() {
	far := slices.DeleteFunc(p.candidates(true)[0], p.connected)
	if among := min(Time(len(far)), 1+p.gate.crowd/leastCrowd); p.cfg.InOrder && len(p.near) > 0 && among > 1 {
		for _, relay := range far[:p.random.below(among)] {
			p.roster.putLast(relay)
		}
	}
}

// tried puts a neighbour last, as the roster does a listed relay.
func (p *Policy) tried(relay string) {
	if i := slices.IndexFunc(p.near, func(n Neighbour) bool { return n.Relay == relay }); i >= 0 {
		n := p.near[i]
		p.near = append(slices.Delete(p.near, i, i+1), n)
	}
}

// passOver leaves a relay alone on another's word, and gives up a dial that it has not answered. Its repeats would only add to the queue there.
func (p *Policy) passOver(relay string, until Time) {
	p.roster.Rest(relay, max(until, p.gate.askAt(relay)))
	if c := p.connTo(relay); c != nil && !c.up {
		for _, l := range slices.Clone(c.legs) {
			l.close()
		}
		c.close(Action{Cause: Unused})
	}
}
