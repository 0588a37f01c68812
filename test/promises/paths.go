package promises

import (
	"slices"
	"time"
)

// detour is how long after a repair traffic may still go the way that it went meanwhile.
const detour = 20 * time.Second

// distances counts the hops from a relay to each that it could reach throughout s.
func (r *Record) distances(from string, s Span) map[string]int {
	hops := map[string]int{}
	if anyOverlaps(r.Down[from], s) {
		return hops
	}
	hops[from] = 0
	for queue := []string{from}; len(queue) > 0; queue = queue[1:] {
		for _, l := range r.Links {
			end := slices.Index(l[:], queue[0])
			if end < 0 {
				continue
			}
			next := l[1-end]
			if _, seen := hops[next]; !seen && !anyOverlaps(r.Down[l[0]+"-"+l[1]], s) && !anyOverlaps(r.Down[next], s) {
				hops[next], queue = hops[queue[0]]+1, append(queue, next)
			}
		}
	}
	return hops
}

// connected reports whether one path from an ingress to any of the relays
// worked throughout s.
func (r *Record) connected(ingress string, relays []string, s Span) bool {
	hops := r.distances(ingress, s)
	return slices.ContainsFunc(relays, func(relay string) bool { _, ok := hops[relay]; return ok })
}

// reaches is connected for any of the relays that a source lists.
func (r *Record) reaches(l *Life, relays []string, s Span) bool {
	return r.connected(l.Relay, relays, s) || l.Spare != "" && r.connected(l.Spare, relays, s)
}

// between lists the relays and links on the shortest paths that worked throughout s.
func (r *Record) between(ingress, edge string, s Span) (parts []string) {
	down, up := r.distances(ingress, s), r.distances(edge, s)
	length, ok := down[edge]
	if !ok {
		return nil
	}
	for relay, hops := range down {
		if hops+up[relay] == length {
			parts = append(parts, relay)
		}
	}
	for _, l := range r.Links {
		if slices.Contains(parts, l[0]) && slices.Contains(parts, l[1]) {
			parts = append(parts, l[0]+"-"+l[1])
		}
	}
	return parts
}

// touches reports whether a fault struck the source or the path of the viewer's
// last group before it, or of the next, since the viewer may have been changing over.
func (c *hearing) touches(f Fault) bool {
	next := c.groupsBefore(f.At)
	if next == 0 || f.At-c.groups[next-1].At > resume {
		return true // it was not playing, so it may have been trying anything
	}
	for _, e := range c.groups[next-1 : min(next+1, len(c.groups))] {
		if f.strikes(c.r.carriers(c.r.Lives[e.Life], e.Relay, f.At)) {
			return true
		}
	}
	return false
}

// inTheWay reports whether a fault struck a source that finished a group, or any part of the mesh that could carry it to the viewer.
func (c *hearing) inTheWay(f Fault, slot int) bool {
	var used []string
	for _, l := range c.lives() {
		if !slices.ContainsFunc(l.Sent[c.w.Track], func(s Sent) bool { return s.Slot == slot }) {
			continue
		}
		for _, relay := range c.w.Relays {
			used = append(used, c.r.carriers(l, relay, f.At)...)
		}
	}
	return f.strikes(used)
}

// carriers lists a source, and the relays and links by which it may have reached an edge just before a time.
func (r *Record) carriers(l *Life, edge string, at Time) []string {
	used := []string{l.Name, l.Relay, l.Spare, edge}
	for _, since := range []Time{1, detour} {
		before := Span{at - since, at - 1}
		used = slices.Concat(used, r.between(l.Relay, edge, before), r.between(l.Spare, edge, before))
	}
	return used
}

func (f Fault) strikes(parts []string) bool {
	return slices.ContainsFunc(f.Struck, func(part string) bool { return slices.Contains(parts, part) })
}

func (c *hearing) groupsBefore(t Time) int {
	n, _ := slices.BinarySearchFunc(c.groups, t, func(e Event, t Time) int { return int(e.At - t) })
	return n
}

// open lists the viewer's relays that had room for it throughout s. A full relay
// has room for those whom it was already serving.
func (c *hearing) open(s Span) []string {
	n := c.groupsBefore(s.To - margin)
	return slices.DeleteFunc(slices.Clone(c.w.Relays), func(relay string) bool {
		return anyOverlaps(c.r.Full[relay], s) && (n == 0 || c.groups[n-1].Relay != relay)
	})
}
