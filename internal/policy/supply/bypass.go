package supply

import (
	"log/slog"
	"slices"
	"time"
)

const (
	// shedMemory is how long a relay's word that a link sheds the channel holds. It repeats that more often.
	shedMemory = 5 * time.Second
	// bypassFor is how long the spare copy outlasts that word. Edges that have taken it stop complaining, so
	// only its end can show that the link has recovered. It doubles each time that the link had not.
	bypassFor, longestBypass = 2 * time.Minute, time.Hour
	// bypassRest is the wait after the line was found to have no room for the copy.
	bypassRest = time.Minute
)

// bypass offers a spare copy at a second relay, while a link from the first sheds groups. Edges behind that link then have a second route.
type bypass struct {
	told    time.Time // when a relay last said so
	all     bool      // and that every viewer is behind such a link
	resumes time.Time // no copy is offered before then
	ended   time.Time // when the last copy ran out
	lasts   time.Duration
}

// Shedding says that some viewers, or all, lose groups on a link that leads from the relay.
func (c *Conn) Shedding(now time.Time, all bool) {
	b := &c.p.bypass
	if c != c.p.current {
		return
	}
	if now.Sub(b.told) > max(b.lasts, shedMemory) { // this is news
		if b.lasts = min(2*b.lasts, longestBypass); now.Sub(b.ended) > bypassFor {
			b.lasts = bypassFor
		}
	}
	b.told, b.all = now, all
}

func (p *Policy) wantsBypass(now time.Time) bool {
	return now.Sub(p.bypass.told) < shedMemory && !now.Before(p.bypass.resumes) && p.closed.IsZero() &&
		p.current != nil && p.current.works() && !slices.ContainsFunc(p.conns, func(c *Conn) bool { return c.bypasses })
}

// settleBypass ends the spare copy when its time is up, and turns to it if the current relay has failed.
func (p *Policy) settleBypass(now time.Time) {
	switch c := find(p.conns, func(c *Conn) bool { return c.bypasses }); {
	case c == nil:
	case p.current == nil || !p.current.works():
		if c.works() {
			p.turnTo(c, now)
		}
	case now.Sub(p.bypass.told) > p.bypass.lasts:
		p.bypass.ended = now
		p.remove(c, now)
	}
}

// keepOneCopy gives up c, for which the line has no room beside lead. The first relay leads while it serves anybody well.
func (p *Policy) keepOneCopy(lead, c *Conn, now time.Time) {
	if lead.bypasses {
		p.turnTo(lead, now)
	}
	p.log(slog.LevelWarn, c, "a link from the first relay sheds groups, and the line has no room for two copies; leaving this one")
	p.bypass.resumes = now.Add(bypassRest)
	p.remove(c, now)
}
