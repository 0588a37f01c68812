package tsout

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// How long before its time something is sent, which a decoder must have room for (ITU-T H.222.0, 2.4.2 and 2.14.3).
const (
	// pictureLead lets a large keyframe be spread out. Every level's buffer holds a second at its highest rate.
	pictureLead = 700 * ms
	// soundLead is added to a block's length. Large blocks go later, so that no more waits than the smallest usual buffer holds.
	soundLead, soundBuffer = 40 * ms, 3584
)

// Why a group is left out.
const unreadable, overlapping, overRate, tooLate = "format", "overlap", "rate", "lateness"

var mpegClock = &fmp4.Track{Timescale: second}

// Group implements play.Sink.
func (p *Programme) Group(name string, g *client.Group) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(g.Frames) == 0 {
		return
	}
	if name == catalog.CueTrack {
		p.hearCue(g)
	} else if t := p.tracks[name]; t != nil {
		units, err := t.read(g, ticks(p.cfg.Budget)+second)
		if a := (arrival{name, t, g, units, time.Now().Add(-g.Age)}); err != nil {
			p.leaveOut(a, unreadable, err)
		} else if p.paced.IsZero() {
			p.opening = append(p.opening, a)
			p.begin()
		} else {
			p.take(a)
		}
	}
	p.placeCues()
}

// An arrival is a group that has been read.
type arrival struct {
	name  string
	track *track
	group *client.Group
	units []unit
	born  time.Time
}

func (p *Programme) leaveOut(a arrival, reason string, why error) {
	p.dropped[reason]++
	p.warn("leaving out a group for its "+reason, "track", a.name, "group", a.group.Seq, "why", why)
}

func (p *Programme) take(a arrival) {
	if reason, err := p.place(a); err != nil {
		p.leaveOut(a, reason, err)
	}
}

// begin starts the programme, with the channel's own times, once every track has had a group or the first can wait no longer.
// A feed may send its sound long after its picture, and each track needs the whole budget.
func (p *Programme) begin() {
	urgent := func(a arrival) bool { return time.Since(a.born) >= p.cfg.Budget }
	lacking := func(t *track) bool {
		return !slices.ContainsFunc(p.opening, func(a arrival) bool { return a.track == t })
	}
	if len(p.opening) == 0 || !slices.ContainsFunc(p.opening, urgent) && slices.ContainsFunc(slices.Collect(maps.Values(p.tracks)), lacking) {
		return
	}
	p.paced = time.Now()
	first := -p.asked(p.opening[0])
	now := first
	for _, a := range p.opening[1:] {
		if start := -p.asked(a); start > first-maxApart { // or else the channel's times have stepped between them
			now = min(now, start)
		}
	}
	p.mux.begin(now)
	p.times.use(0)
	p.times.end = now
	for _, a := range p.opening {
		a.track.arrived(now, p.asked(a))
	}
	for _, a := range p.opening {
		p.take(a)
	}
	p.opening = nil
	p.placeCues()
}

// place queues a group, or says why not.
func (p *Programme) place(a arrival) (reason string, err error) {
	t, units := a.track, a.units
	// A group needs time to be sent. Pictures must also follow the last, where sound gives up what overlaps.
	now := p.catchUp()
	t.arrived(now, p.asked(a))
	p.allowForOthers(t, now)
	least := now + pictureLead/2 - units[0].dts
	if p.lost() > 0 { // the queues must not grow while a write is held up
		p.dropLate(p.mux.now + p.lost())
	}
	// Sound that is late for once loses its first blocks. A step for it alone would part it from the picture.
	if t != p.picture && p.picture != nil && !t.wasLate {
		least = never
	}
	follows := int64(never)
	if t == p.picture && t.lastPTS != never {
		follows = t.lastPTS + ms - slices.MinFunc(units, func(a, b unit) int { return cmp.Compare(a.pts, b.pts) }).pts
	}
	shift, known := p.knownShift(a, least)
	ideal := t.asks + t.ahead
	if !known {
		shift = ideal
	}
	if shift < follows {
		// The first picture comes a picture's length after the last.
		if shift, known = follows-ms+max(units[0].length, ms), false; shift > ideal+astray*3/4 {
			return overlapping, errors.New("the pictures before it still fill its time")
		}
	}
	units = t.timed(units, shift, t == p.picture)
	if all := len(units); t != p.picture {
		units = slices.DeleteFunc(units, func(u unit) bool { return t.late(u, now) })
		if t.wasLate = len(units) < all; t.wasLate {
			p.leaveOut(a, tooLate, errors.New("its first blocks came after their picture's time"))
		}
		t.spaceOut(units)
	}
	if err := p.makeRoom(t, units); err != nil {
		return overRate, err
	}
	if !known {
		p.warn("the channel's times have stepped; the programme's go on", "by", duration(p.times.shifts[0]-shift))
		p.times.use(shift)
		p.times.from = a.group.Seq
	} else if i := slices.Index(p.times.shifts, shift); i > 0 && a.group.Seq >= p.times.from {
		// It comes too late for another track's step, so that one must come back.
		p.times.shifts, p.times.from = slices.Insert(slices.Delete(p.times.shifts, i, i+1), 0, shift), a.group.Seq
	}
	t.shift = shift
	for _, u := range units {
		t.lastDTS, t.lastPTS, p.times.end = u.dts, max(t.lastPTS, u.pts), max(p.times.end, u.pts)
	}
	if t.queue = append(t.queue, units...); t.stream == p.mux.streams[0] {
		p.times.steer(now, shift-t.asks)
	}
	if t == p.picture {
		p.subtitles.place(a.group, shift, units[0].pts, t.lastPTS)
	}
	return "", nil
}

// read returns a group's samples as units, with the channel's times. There is at least one.
func (t *track) read(g *client.Group, longest int64) (units []unit, _ error) {
	r, ok := catalog.OfGroup(g.Frames[0].Payload)
	if !ok {
		r = t.listed
	}
	from, err := r.MP4()
	if err != nil {
		return nil, err
	}
	c, err := codingOf(from, t.label)
	if err != nil {
		return nil, err
	}
	if (c.id == pictureID) != (t.pid == picturePID) {
		return nil, errors.New("it has changed between picture and sound")
	}
	reorder := t.reorder
	for _, frame := range g.Frames {
		samples, err := fmp4.ParseFragments(frame.Payload, from)
		if err != nil {
			return nil, err
		}
		for _, s := range samples {
			data, err := c.frame(s)
			if err != nil {
				return nil, err
			}
			s = s.On(mpegClock)
			u := unit{entry: c.entry, data: data, dts: s.DTS, pts: s.DTS + int64(s.Offset), length: int64(s.Duration), key: s.Key}
			units, reorder = append(units, u), max(reorder, u.dts-u.pts)
			if first := units[0].dts; u.dts < first || u.dts-first > longest || max(u.pts-u.dts, reorder, u.length) > longest {
				return nil, errors.New("its timestamps leap")
			}
		}
	}
	if len(units) == 0 {
		return nil, errors.New("it has no samples")
	}
	// MP4 may show a picture before its decode time, and MPEG-TS may not.
	t.reorder = reorder
	for i := range units {
		units[i].dts -= reorder
	}
	return units, nil
}

// timed gives units the programme's times.
func (t *track) timed(units []unit, shift int64, pictures bool) []unit {
	last, kept := t.lastDTS, units[:0]
	for _, u := range units {
		u.dts, u.pts = u.dts+shift, u.pts+shift
		if u.from = u.dts - pictureLead; pictures {
			// An encoder with more B-frames than the last starts decoding earlier.
			u.dts = max(u.dts, last+1)
		} else if u.from = u.dts - u.length - soundLead; u.dts <= last+u.length/2 {
			continue
		}
		last, kept = u.dts, append(kept, u)
	}
	return kept
}

// spaceOut holds back each block of sound until the decoder has room for it.
func (t *track) spaceOut(units []unit) {
	const header = 14 // of a PES packet
	all := slices.Concat(t.queue, units)
	for i := range units {
		u := &units[i]
		held := header + len(u.data)
		for _, before := range slices.Backward(all[:len(t.queue)+i]) {
			if held += header + len(before.data); before.dts <= u.from || held > soundBuffer {
				u.from = max(u.from, before.dts)
				break
			}
		}
	}
}
