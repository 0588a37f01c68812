package route

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// missedFor is how long operators are shown a relay that vanished, or a channel whose sources
// did. It leaves time to page somebody, and clears one that was removed for good.
const missedFor = time.Hour

// missing is the names of things that have vanished, and when each did.
type missing[K comparable] map[K]time.Time

func (m missing[K]) add(name K, now time.Time) {
	if len(m) < MaxMeshSources {
		m[name] = now
	}
}

func (m missing[K]) expire(now time.Time) {
	maps.DeleteFunc(m, func(_ K, at time.Time) bool { return now.Sub(at) >= missedFor })
}

// LostChannels returns, sorted, the channels that have no source left, and lost one
// that had not finished.
func (t *Table) LostChannels() (names []string) {
	for channel := range t.words.bereft {
		if !t.Has(channel) && t.missed(channel) > 0 {
			names = append(names, channel)
		}
	}
	slices.Sort(names)
	return names
}

// LostSources returns how many sources have lately vanished without finishing, and have not been replaced.
func (t *Table) LostSources() (n int) {
	for channel := range t.words.bereft {
		n += t.missed(channel)
	}
	return n
}

// LostSourcesOf is LostSources for some channels.
func (t *Table) LostSourcesOf(channels []string) (n int) {
	for _, channel := range channels {
		n += t.missed(channel)
	}
	return n
}

// missed is LostSources for one channel.
func (t *Table) missed(channel string) (n int) {
	if media.IsSlate(channel) {
		return 0
	}
	for _, w := range t.words.byChannel[channel] {
		if t.lost(*w, 0) && t.now.Sub(w.At) < missedFor && !t.isDismissed(channel, w) {
			n++
		}
	}
	return n
}

// isDismissed goes by this relay's own line-up if that has an entry for the channel. One that started after the loss can't know what an earlier line-up had.
func (t *Table) isDismissed(channel string, w *Word) bool {
	if w.dismissed == 0 {
		return false
	}
	var match string
	if t.cfg.Match != nil {
		match = t.cfg.Match(channel)
	}
	return match == "" || w.dismissed != hash(match) && (w.At.Before(t.born) || !t.retired[channel].Before(w.At))
}

// Dismiss takes a channel out of LostChannels, and its sources out of LostSources, until another goes.
// That also holds at relays that start later without the pattern that it had. Its viewers are told nothing new.
func (t *Table) Dismiss(channel, match string) {
	t.retired.add(channel, t.now)
	for _, w := range t.words.byChannel[channel] {
		if !w.Present && w.dismissed == 0 {
			w.dismissed = hash(match)
			t.flood(nil, channel, *w)
		}
	}
}

// Part is the link between two relays, of which A sorts first, or relay A if B is empty.
type Part struct{ A, B string }

// lostRelays returns, sorted, the relays that went out of reach without draining, and are not back.
func (t *Table) lostRelays() (names []string) {
	for part := range t.failures {
		if part.B == "" && !t.Reachable(part.A) {
			names = append(names, part.A)
		}
	}
	slices.Sort(names)
	return names
}
