package client

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// declaration is what relays are told of the track.
func (t *Track) declaration() media.Declaration {
	if t.cfg.Period == 0 || t.cfg.State {
		return media.Declaration{}
	}
	return media.Declaration{Period: t.cfg.Period, Whole: true}
}

// Made says that the encoder had made the frame with this timestamp by some time. A track with a Period takes its first
// frames for on time, so an application that holds those back, or drops them, must call it for each. It does nothing after the first Write.
// On a track of events, it dates the next if that has this timestamp.
func (t *Track) Made(timestamp int64, by time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if stamp := media.TimeOf(timestamp, t.cfg.Timescale); t.cfg.Period == 0 || t.soonest.due(stamp, by).Equal(by) {
		t.soonest = madeFrame{stamp, by}
	}
}

// Holding says that the encoder has made the frame with this timestamp, and that the application holds it back while a group is open.
// Called for each such frame, it keeps edges from taking the wait for a stall. It needs a Period.
func (t *Track) Holding(timestamp int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g := t.open; g != nil && len(g.frames) > 0 && t.cfg.Period > 0 {
		g.held = media.TimeOf(timestamp, t.cfg.Timescale) - g.first
		t.changed.signal()
	}
}

// Delay says that the input has lost some frames, and now comes so much later than it did. Its groups count as live
// at once, and not after 20 s, unless another source's come sooner. If it catches up, they are old again.
func (t *Track) Delay(by time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timetable.Pardon(by)
	t.p.lateness.forgive()
}

// Forgiven returns how late the input has become for good. The next group's stated age leaves that out.
func (t *Track) Forgiven() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.timetable.ForgivenAt(time.Now())
}

// Advance says that the application has moved its timestamps, so that the next groups may seem up to so much sooner.
// That is not taken for catching up, so lateness that has been forgiven stays so.
func (t *Track) Advance(most time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timetable.Excuse(most)
}

// Postpone says that the application has put its timestamps back by so much, and leaves out what it has numbered already.
// The groups from the next on come that much later than their numbers had said, and are on time.
func (t *Track) Postpone(by time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timetable.Postpone(by)
}

// madeFrame is a frame's timestamp, and a time by which it existed.
type madeFrame struct {
	stamp time.Duration
	by    time.Time
}

// due returns when a frame that has come by now was due, going by f if there is one.
func (f madeFrame) due(stamp time.Duration, now time.Time) time.Time {
	if f.by.IsZero() {
		return now
	}
	return earlier(now, f.by.Add(stamp-f.stamp))
}

// keepTime enters the latest frame of the open group in the timetable.
func (t *Track) keepTime(g *outgoing) {
	if len(g.frames) == 1 {
		g.born = g.written
	}
	if t.cfg.Period == 0 {
		if len(g.frames) == 1 {
			t.dateEvent(g)
		}
		return
	}
	stamp := media.TimeOf(g.timestamp, t.cfg.Timescale)
	if len(g.frames) == 1 {
		g.first, t.endedLate = stamp, t.late
		begun := g.written
		if !t.timed {
			begun, t.timed = t.soonest.due(stamp, begun), true
		}
		forgiven := t.timetable.Forgiven()
		if t.timetable.Begin(begun, media.Seq(g.seq), stamp); t.timetable.Forgiven() > forgiven {
			t.p.lateness.forgive()
		}
	}
	g.reach = min(max(g.reach, stamp-g.first), t.cfg.Period)
	t.timetable.Frame(g.written, media.Seq(g.seq), g.reach)
	g.due = t.timetable.Born(media.Seq(g.seq))
	t.p.lateness.note(t, g.written, g.written.Sub(g.due)-g.reach, g.due.Add(-g.first))
}

// takesTiming reports whether the relay takes declarations. It says so in its first notice, which another server never sends.
// With a nil timeout it waits for as long as the uplink lasts.
func (u *uplink) takesTiming(timeout <-chan time.Time) bool {
	for {
		u.mu.Lock()
		answered, takes, changed := u.greeted, u.timing, u.changed.wait()
		u.mu.Unlock()
		if answered {
			return takes
		}
		select {
		case <-changed:
		case <-timeout:
			return false
		case <-u.ctx.Done():
			return false
		}
	}
}

// birth returns when a group with frames began, on the relay's clock. That clock is read from
// the relay's notices, so the answer errs towards older by the time that the quickest took.
func (u *uplink) birth(t *Track, g *outgoing) lite.Birth {
	u.mu.Lock()
	takes, zero := u.timing, u.clock.latest
	u.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	switch now := time.Now(); {
	case !takes || len(g.frames) == 0:
	case t.declaration().Period > 0:
		return lite.Birth{Now: now.Sub(zero), Age: now.Sub(t.timetable.Born(media.Seq(g.seq))), Cover: t.timetable.Cover()}
	case !t.cfg.State && g.finished && g.written.Before(t.asked), g.dated, g.event && now.Sub(g.born) > onArrival: // the relay has no earlier group to date it by
		return lite.Birth{Now: now.Sub(zero), Age: now.Sub(g.born)}
	}
	return lite.Birth{}
}

// listTracks announces the catalog and each track that has a period, so that the relay can follow
// their health while nobody watches. It goes on until the uplink or the Publisher closes.
func (u *uplink) listTracks(stream transport.Stream, suffix string) {
	listed := map[*Track]bool{}
	for p := u.p; u.takesTiming(nil); {
		var message []byte
		p.mu.Lock()
		for _, t := range p.tracks {
			if d := t.declaration(); (d.Period > 0 || t.cfg.Name == "catalog.json") && !listed[t] {
				listed[t], message = true, lite.Announce{Active: true, Suffix: suffix, Track: t.cfg.Name, Declared: d}.Append(message)
			}
		}
		added := p.added.wait()
		p.mu.Unlock()
		if len(message) > 0 && u.say(stream, message) != nil {
			return
		}
		select {
		case <-added:
		case <-p.closing:
			return
		case <-u.ctx.Done():
			return
		}
	}
}

// say writes to the stream of announcements, which listTracks and the withdrawal share.
func (u *uplink) say(stream transport.Stream, message []byte) error {
	u.announcing.Lock()
	defer u.announcing.Unlock()
	return send(stream, message, false)
}
