package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// flood dates a backlog of single frames without timestamps that comes before their pace is known, so that no debt can:
// with the subscription, or after its first silence. Its groups wait until it is over, and each is older than those that followed it.
type flood struct {
	began, until time.Time
	latest       time.Time // arrival
	groups       int
	head         media.Seq
	paused       bool // the subscription has had its first silence
}

const (
	// longestSound is the most that a frame of sound usually lasts.
	longestSound = 60 * time.Millisecond
	// floodGap is how long a backlog may be held up on its way.
	floodGap = 200 * time.Millisecond
)

// noteFlood takes a group's first frame, before the clock does.
func (k *Track) noteFlood(now time.Time, g *Group) {
	f, opens := &k.flood, k.firstData.IsZero()
	resumes := !opens && !f.paused && now.Sub(k.clock.heardAt) > minSilence
	f.paused = f.paused || resumes
	if (opens || resumes) && k.Info.Unstamped && k.cadence.frames < 2 && !k.debt.knowsPace() {
		*f = flood{began: now, until: now.Add(backlogWindow), paused: resumes}
	}
	if g.inFlood = now.Before(f.until); !g.inFlood {
		return
	}
	f.groups, f.head = f.groups+1, max(f.head, g.seq)
	// It goes on while more have come than any real frames would fill.
	if wait := min(time.Duration(f.groups)*minFrameStep-now.Sub(f.began), floodGap); now.Sub(f.latest) < minFrameStep && now.Add(wait).After(f.until) {
		f.until = now.Add(wait)
	}
	f.latest = now
}

func (f *flood) holds(now time.Time, g *Group) bool {
	return g.inFlood && g.frames == 1 && now.Before(f.until)
}

// date returns the birth of a group that has ended, given what its arrival says.
func (f *flood) date(g *Group, born time.Time) time.Time {
	if !g.inFlood || g.frames != 1 || g.seq >= f.head {
		return born
	}
	if at := f.latest.Add(-time.Duration(min(f.head-g.seq, media.Seq(f.groups))) * longestSound); at.Before(born) {
		return at
	}
	return born
}
