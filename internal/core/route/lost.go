package route

import (
	"maps"
	"slices"
	"time"
)

// maxDepartures bounds the names remembered for one channel.
const maxDepartures = 32

// deadConnection is longer than an ingress takes to find that a silent connection is gone. If its source
// has moved and finished in that time, the loss is none.
const deadConnection = 40 * time.Second

// departures is the sources of a channel that have gone and not been replaced.
// Sources are matched by name alone, since one may come back at another ingress.
type departures struct {
	lost, finished []string  // sorted
	at             time.Time // of the latest
	dismissedAt    time.Time // what that was at the last Dismiss
	last           string    // the latest that this relay saw go
	// stranded has those of lost that went with their ingress, and may still be live there.
	stranded map[string]stranded
}

type stranded struct {
	ingress  string // empty if it is not known
	replaced bool   // a newcomer takes its place once the ingress is back without it
}

func (d *departures) strand(source, ingress string) {
	if slices.Contains(d.lost, source) {
		if d.stranded == nil {
			d.stranded = map[string]stranded{}
		}
		d.stranded[source] = stranded{ingress: ingress}
	}
}

func (d *departures) forgetLoss(source string) {
	d.lost = slices.DeleteFunc(d.lost, func(name string) bool { return name == source })
	delete(d.stranded, source)
}

// replace lets a newcomer take a place. It is most likely the last to go, under a new name, and else may be a finished source.
func (d *departures) replace() {
	if s, maybeLive := d.stranded[d.last]; maybeLive && !s.replaced {
		d.stranded[d.last] = stranded{s.ingress, true}
		return
	} else if !maybeLive && slices.Contains(d.lost, d.last) {
		d.forgetLoss(d.last)
		return
	}
	if len(d.finished) > 0 {
		d.finished = d.finished[1:]
		return
	}
	for _, source := range d.lost {
		if _, maybeLive := d.stranded[source]; !maybeLive {
			d.forgetLoss(source)
			return
		}
	}
	for _, source := range d.lost {
		if s := d.stranded[source]; !s.replaced {
			d.stranded[source] = stranded{s.ingress, true}
			return
		}
	}
}

// Lost reports whether one of a channel's sources has vanished without finishing,
// and nothing has taken its place: its own name anywhere, or else a newcomer, once it is known to be gone. Such a
// channel has not ended. In doubt the answer is yes, as for a flapping source, or a
// finish that this relay learnt of only from a snapshot that no longer names it.
func (t *Table) Lost(channel string) bool {
	if c := t.channels[channel]; c != nil && slices.ContainsFunc(c.records, func(r *record) bool { return r.unstable }) {
		return true
	}
	d := t.departed[channel]
	return d != nil && len(d.lost) > 0
}

func (d *departures) absent(since time.Time) []string {
	switch {
	case d == nil:
		return nil
	case d.at.Before(since):
		return d.lost
	default:
		return slices.Concat(d.lost, d.finished)
	}
}

func (c *channel) has(source string) bool {
	return slices.ContainsFunc(c.records, func(r *record) bool { return r.source == source })
}

// depart notes that a source has just left c.
func (t *Table) depart(c *channel, r *record, finished bool) {
	if c.has(r.source) {
		for _, other := range c.records {
			if finished && other.source == r.source && other.listed.Before(r.listed) {
				other.outlived = t.now
			}
		}
		return
	}
	t.remember(c.name, r.source, finished || r.ingress.reachable && t.now.Sub(r.outlived) < deadConnection, t.now)
	d := t.departed[c.name]
	if d == nil {
		return
	}
	if d.last = r.source; !r.ingress.reachable {
		twin := func(n *node) bool { return n.reachable && t.now.Sub(n.since) >= conflictAfter }
		if slices.ContainsFunc(t.byName[r.ingress.name], twin) { // the name tells nothing
			d.strand(r.source, "")
		} else {
			d.strand(r.source, r.ingress.name)
		}
	}
}

// remember lists a source as gone since at, and reports whether that is news for which there was room.
func (t *Table) remember(channel, source string, finished bool, at time.Time) bool {
	d := t.departed[channel]
	if d == nil {
		if len(t.departed) >= MaxMeshSources {
			return false
		}
		d = &departures{}
		t.departed[channel] = d
	}
	names := &d.lost
	if finished {
		names = &d.finished
	}
	if at.After(d.at) {
		d.at = at
	}
	i, listed := slices.BinarySearch(*names, source)
	if listed {
		return false
	}
	room := len(*names) < maxDepartures
	*names = slices.Insert(*names, i, source)[:min(len(*names)+1, maxDepartures)]
	maps.DeleteFunc(d.stranded, func(name string, _ stranded) bool { return !slices.Contains(d.lost, name) })
	return room
}

// arrive notes that a source is about to join c.
func (t *Table) arrive(c *channel, source string) {
	d := t.departed[c.name]
	if d == nil || c.has(source) {
		return
	}
	if i, ok := slices.BinarySearch(d.finished, source); ok {
		d.finished = slices.Delete(d.finished, i, i+1)
	} else if slices.Contains(d.lost, source) {
		d.forgetLoss(source)
	} else if !t.listed(c.name) {
		d.replace()
	}
	if len(d.lost)+len(d.finished) == 0 {
		delete(t.departed, c.name)
	}
}

func (t *Table) listed(channel string) bool { return t.cfg.Listed != nil && t.cfg.Listed(channel) }

// settleStranded looks for ingresses that are back without their sources.
func (t *Table) settleStranded(channel string, d *departures) {
	for source, s := range d.stranded {
		if !slices.ContainsFunc(t.byName[s.ingress], func(n *node) bool { return n.reachable && n.records.held }) {
			continue
		}
		if delete(d.stranded, source); s.replaced {
			d.forgetLoss(source)
			t.changed = append(t.changed, channel)
		}
	}
}

// forgetDepartures drops what is known of channels that have long had no source.
func (t *Table) forgetDepartures() {
	t.forgetFinishes()
	maps.DeleteFunc(t.departed, func(channel string, d *departures) bool {
		t.settleStranded(channel, d)
		expired := t.now.Sub(d.at) >= forgetAfter && !t.Has(channel)
		if expired && len(d.lost) > 0 && !d.dismissed() {
			t.lostChannels.add(channel, d.at)
			for _, source := range d.lost {
				t.lostSources.add([2]string{channel, source}, d.at)
			}
		}
		if expired {
			t.changed = append(t.changed, channel)
		}
		return expired || len(d.lost)+len(d.finished) == 0
	})
}
