package tsout

import (
	"cmp"
	"errors"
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
	// soundLead is added to a block's length. At most three blocks then wait, which fits the usual 3,584 bytes.
	soundLead = 40 * ms
)

// Why a group is left out.
const unreadable, overlapping, overRate = "format", "overlap", "rate"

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
		if reason, err := p.place(t, g); err != nil {
			p.dropped[reason]++
			p.warn("leaving out a group for its "+reason, "track", name, "group", g.Seq, "why", err)
		}
	}
	p.placeCues()
}

// place queues a group, or says why not.
func (p *Programme) place(t *track, g *client.Group) (reason string, err error) {
	units, err := t.read(g, ticks(p.cfg.Budget)+second)
	if err != nil {
		return unreadable, err
	}
	if p.paced.IsZero() { // the programme begins with the channel's own times
		p.paced = time.Now()
		p.mux.begin(units[0].dts - p.wanted(g.Age))
		p.times.use(0)
		p.times.end = p.mux.now
	}
	// A group needs time to be sent. Pictures must also follow the last, where sound gives up what overlaps.
	ideal, least := p.wanted(g.Age)-units[0].dts, p.catchUp()+pictureLead/2-units[0].dts
	follows := int64(never)
	if t == p.picture && t.lastPTS != never {
		follows = t.lastPTS + ms - slices.MinFunc(units, func(a, b unit) int { return cmp.Compare(a.pts, b.pts) }).pts
	}
	shift, known := p.times.find(max(least, ideal-astray), ideal+astray)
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
	if err := p.makeRoom(t, units); err != nil {
		return overRate, err
	}
	if !known {
		p.warn("the channel's times have stepped; the programme's go on", "by", duration(p.times.shifts[0]-shift))
		p.times.use(shift)
	}
	for _, u := range units {
		t.lastDTS, t.lastPTS, p.times.end = u.dts, max(t.lastPTS, u.pts), max(p.times.end, u.pts)
	}
	if t.queue = append(t.queue, units...); t.stream == p.mux.streams[0] {
		p.times.steer(shift - ideal)
	}
	if t == p.picture {
		p.subtitles.place(g, shift, units[0].pts, t.lastPTS)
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
