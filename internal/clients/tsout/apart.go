package tsout

import "time"

// A feed may multiplex one track seconds before another. Each then waits for the last, so that one shift serves them all.

// maxApart is the most by which a track is taken to come before another with the same times.
const maxApart = 8 * second

// timing is when a track's groups come, against their times.
type timing struct {
	heard  bool
	came   int64 // its latest group, by the multiplex's clock
	asks   int64 // the shift that suits that group's age
	steady int64 // from when every other track must have come to its last step too
	ahead  int64 // of the track that comes last
	shift  int64 // of its last group
}

// asked returns the shift that suits a group's age.
func (p *Programme) asked(a arrival) int64 {
	shift := p.wanted(time.Since(a.born)) - a.units[0].dts
	if p.picture != nil && a.track != p.picture {
		shift -= pictureLead / 2 // which sound does not need
	}
	return shift
}

func (t *timing) arrived(now, asks int64) {
	if !t.heard {
		t.steady = never
	} else if max(asks-t.asks, t.asks-asks) > astray/4 {
		t.steady = now + 2*maxApart
	}
	t.heard, t.came, t.asks = true, now, asks
}

// allowForOthers measures how far a track is ahead. The tracks come to a step one by one, so the last measure stands until all have.
// It also stands while the others are away.
func (p *Programme) allowForOthers(t *track, now int64) {
	ahead := int64(never)
	for _, other := range p.tracks {
		if other == t || !other.heard || now-other.came > 2*maxApart {
			continue
		}
		if now < max(t.steady, other.steady) {
			return
		}
		if by := other.asks - t.asks; max(by, -by) < maxApart {
			ahead = max(ahead, by, 0)
		}
	}
	if ahead != never {
		t.ahead, p.times.spread = ahead, max(p.times.spread, ahead)
	}
}

// knownShift returns the shift that keeps a group in step with the other tracks, unless the channel's times have stepped.
func (p *Programme) knownShift(a arrival, least int64) (shift int64, known bool) {
	t, times := a.track, &p.times
	least = max(least, t.asks-astray)
	// Groups with one number have one time, so a track takes another's step there, whatever it had measured.
	if newest := times.shifts[0]; t.shift != newest && a.group.Seq >= times.from && least <= newest && newest <= t.asks+maxApart+astray {
		t.ahead = max(0, newest-t.asks)
		return newest, true
	}
	if shift, known = times.find(max(least, t.asks+t.ahead-astray), t.asks+t.ahead+astray); known {
		return shift, true
	}
	// The next source may send its tracks closer together, or the other way round.
	goesOn := a.units[0].dts+t.shift > t.lastDTS-astray/2
	return t.shift, goesOn && least <= t.shift && t.shift <= t.asks+times.spread+astray
}
