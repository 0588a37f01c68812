package route

import (
	"maps"
	"slices"
	"time"
)

// maxDepartures bounds the names remembered for one channel.
const maxDepartures = 32

// departures is the sources of a channel that have gone and not been replaced.
// Sources are matched by name alone, since one may come back at another ingress.
type departures struct {
	lost, finished []string  // sorted
	at             time.Time // of the latest
}

// Lost reports whether one of a channel's sources has vanished without finishing,
// and nothing has taken its place: its own name anywhere, or else a newcomer. Such a
// channel has not ended. In doubt the answer is yes, as for a flapping source, or a
// finish that this relay learnt of only from a snapshot.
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
func (t *Table) depart(c *channel, source string, finished bool) {
	if !c.has(source) {
		t.remember(c.name, source, finished, t.now)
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
	} else if len(d.lost) > 0 {
		i = max(slices.Index(d.lost, source), 0)
		d.lost = slices.Delete(d.lost, i, i+1)
	}
	if len(d.lost)+len(d.finished) == 0 {
		delete(t.departed, c.name)
	}
}

// forgetDepartures drops what is known of channels that have long had no source.
func (t *Table) forgetDepartures() {
	maps.DeleteFunc(t.departed, func(channel string, d *departures) bool {
		expired := t.now.Sub(d.at) >= forgetAfter && !t.Has(channel)
		if expired && len(d.lost) > 0 {
			t.lostChannels.add(channel, d.at)
			for _, source := range d.lost {
				t.lostSources.add([2]string{channel, source}, d.at)
			}
		}
		if expired {
			t.changed = append(t.changed, channel)
		}
		return expired
	})
}
