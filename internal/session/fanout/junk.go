package fanout

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// An unproven track has been asked for and has brought nothing yet. Only a source knows its tracks'
// names, so junk looks like any other. They have room of their own, and when it is full, the most suspect gives way.
const (
	maxUnproven        = 20_000
	maxChannelUnproven = media.MaxTracks
	maxKnownNames      = 4096

	// A player asks for about this many tracks at once, and is no more suspect for it.
	usualUnproven = 4
	// A track that exists has normally brought something by then.
	fairTrial = 2500 * time.Millisecond

	// A session may have so many tracks of live channels come to nothing, since
	// each cost the sources a request.
	missBurst       = media.MaxTracks
	missesPerSecond = 2
)

var (
	errTooManyUnproven = errors.New("too many tracks have been asked for that no source supplies")
	errTooManyMisses   = errors.New("this session asks too often for tracks that no source supplies")
)

// unproven holds a Hub's unproven tracks. Like the rest of this file, it needs Hub.mu.
type unproven struct {
	byChannel map[string][]*Track // oldest first
	count     int
	known     map[string]struct{} // names that have brought a group, on any channel
}

// Guesser is a session's record of asking for unproven tracks.
type Guesser struct {
	open, missed int
	misses       *rate.Limiter // nil until it has had one
}

// suspicion is 0 for a session that behaves like a player, and for the relay itself.
func (g *Guesser) suspicion(more int) float64 {
	if g == nil {
		return 0
	}
	return float64((g.open+more-1)/usualUnproven + min(g.missed, missBurst))
}

// Proven reports whether the track has brought anything.
func (v *View) Proven() bool { return v.Open.attempts > 0 || len(v.Groups) > 0 }

// unlikely is 0 for a name that is probably a track, and 1 for any other. That comes before suspicion.
func (h *Hub) unlikely(key Key) int {
	if _, known := h.unproven.known[key.Name]; (known || h.cfg.Edge.IsState(key.Name)) && h.cfg.Live(key.Channel) {
		return 0
	}
	return 1
}

// rivals returns the unproven tracks of which one must go for another on a channel, or nil if there is room.
func (h *Hub) rivals(channel string) []*Track {
	const sample = 256
	own := h.unproven.byChannel[channel]
	if len(own) >= maxChannelUnproven {
		return slices.Clone(own)
	}
	var some []*Track
	if h.unproven.count >= maxUnproven {
		for _, others := range h.unproven.byChannel { // from a random place
			if some = append(some, others...); len(some) >= sample {
				break
			}
		}
	}
	return some
}

// makeRoom decides whether asker may start a track. Between equals that are not
// suspect at all the newcomer wins, so no number of idle sessions keeps it out.
func (h *Hub) makeRoom(asker *Guesser, key Key) error {
	if asker != nil && asker.misses != nil && asker.misses.Tokens() < 1 {
		return errTooManyMisses
	}
	rivals := h.rivals(key.Channel)
	if rivals == nil {
		return nil
	}
	var victim *Track
	worstName, worstBlame := 0, -1.0
	for _, t := range rivals {
		if v := t.Look(); v.Proven() {
			h.removeUnproven(t)
			return nil
		}
		if t.taps.Load() > 0 {
			continue // a viewer that is turned out asks again, but a tap would keep the dead track
		}
		blame := t.asker.suspicion(0)
		if time.Since(t.asked) > fairTrial {
			blame += maxChannelUnproven / usualUnproven
		}
		holders, _ := t.holders()
		blame /= float64(max(holders, 1)) // a track that others wait for too is less the asker's
		if name := h.unlikely(t.Key); cmp.Or(cmp.Compare(name, worstName), cmp.Compare(blame, worstBlame)) > 0 {
			victim, worstName, worstBlame = t, name, blame
		}
	}
	own := asker.suspicion(1)
	if order := cmp.Or(cmp.Compare(worstName, h.unlikely(key)), cmp.Compare(worstBlame, own)); order < 0 || order == 0 && own > 0 {
		return errTooManyUnproven
	}
	h.drop(victim)
	victim.Signal(contract.Unavailable, errTooManyUnproven.Error())
	v := victim.Look()
	victim.Audience.Wake(AnyChange, &v)
	return nil
}

func (h *Hub) addUnproven(t *Track, asker *Guesser) {
	t.asked, t.asker = time.Now(), asker
	h.unproven.byChannel[t.Key.Channel] = append(h.unproven.byChannel[t.Key.Channel], t)
	h.unproven.count++
	if asker != nil {
		asker.open++
	}
}

// removeUnproven is for a track that has brought something, or is being dropped.
func (h *Hub) removeUnproven(t *Track) {
	if t.asked.IsZero() {
		return
	}
	g, channel, asker, v := &h.unproven, t.Key.Channel, t.asker, t.Look()
	t.asked, t.asker = time.Time{}, nil
	g.count--
	if g.byChannel[channel] = slices.DeleteFunc(g.byChannel[channel], func(other *Track) bool { return other == t }); len(g.byChannel[channel]) == 0 {
		delete(g.byChannel, channel)
	}
	if v.Proven() {
		g.learn(t.Key.Name)
	}
	if asker == nil {
		return
	}
	if asker.open--; !v.Proven() && h.cfg.Live(channel) {
		if asker.missed++; asker.misses == nil {
			asker.misses = rate.NewLimiter(missesPerSecond, missBurst)
		}
		asker.misses.Allow()
	}
}

func (g *unproven) learn(name string) {
	for other := range g.known {
		if len(g.known) < maxKnownNames {
			break
		}
		delete(g.known, other)
	}
	g.known[name] = struct{}{}
}
