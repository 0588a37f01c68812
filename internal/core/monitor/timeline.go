package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// marks is what a track's groups say of its source's timeline. It holds for one connection, since the next may bring another feed.
type marks struct {
	// Of the latest whole group. After the first, a source that states a rank is taken at its word as each begins.
	mark     media.Mark
	markBorn time.Time     // when that group began
	last     time.Duration // the latest timestamp
	head     *feed.Copy    // the group under way, whose frames come unannounced
	scale    uint64
	ended    wire.Life // that of the connection before
	cues     fmp4.Cues // that the mark's group restates,
	breaks   string    // and breaksOf those
}

// noteMark takes the latest groups of the present connection. The cache may still have higher ones, from the last.
func (k *track) noteMark() {
	k.noteLast()
	r := k.hold.Report()
	if k.head = nil; r.Life == k.ended || r.Timescale == 0 {
		return
	}
	for _, c := range slices.Backward(k.hold.Copies()) {
		if c.Life != r.Life {
			continue
		}
		if k.head == nil {
			k.head, k.scale = c, r.Timescale
		}
		if (c.Whole || k.mark.Rank != media.Rank{}) && len(c.Frames) > 0 {
			k.setMark(c)
			break
		}
	}
	k.noteLast()
}

func (k *track) noteLast() {
	if c := k.head; c != nil && len(c.Frames) > 0 {
		stamp, _, _ := c.Frames[0].Split()
		k.last = max(k.last, media.TimeOf(stamp+c.Reach, k.scale))
	}
}

func (k *track) setMark(c *feed.Copy) {
	if s := k.source; k.mark == (media.Mark{}) && s.formats[k.name] != "" {
		s.table.urgent = append(s.table.urgent, s) // a partner that starts a group later goes by it
	}
	was := k.mark
	stamp, payload, _ := c.Frames[0].Split()
	k.mark, k.markBorn = media.Mark{Seq: c.Seq, Timestamp: media.TimeOf(stamp, k.scale)}, c.Born
	if run := fmp4.RunOf(payload); run.ID != 0 {
		k.mark.Shift, k.mark.Origin, k.mark.Rank = run.Shift, run.Origin.UnixMilli(), fmp4.RankOf(payload)
		seam := fmp4.SeamOf(payload)
		k.mark.Reorder, k.mark.OwnClock, k.mark.Gaps = seam.Reorder, seam.OwnClock, seam.Gaps
		if run.Cues != k.cues {
			k.cues, k.breaks = run.Cues, breaksOf(run.Cues)
		}
		k.mark.Breaks = k.breaks
	}
	if was.Rank != (media.Rank{}) && was.Shift != k.mark.Shift {
		k.source.hurry() // a partner that is starting must hear of it before its first group is whole
	}
}

// idle returns a new record's Idle.
func (s *source) idle(now time.Time) bool {
	if !slices.ContainsFunc(s.tracks, func(k *track) bool { return k.mark.OwnClock }) || s.table.cfg.Supplies(s.channel, s.name) {
		s.supplied = now
	}
	return now.Sub(cmp.Or(s.supplied, now)) >= health.IdleAfter
}

// stop is where a source's timeline stood when it was found to have stopped.
type stop struct {
	timeline media.Timeline
	at       time.Time
}

// noteStop takes the end of the timeline that the mesh was last told of, and reports whether there was one.
// Only a source that states a rank asks where it stopped.
func (s *source) noteStop(now time.Time) bool {
	told, ok := s.record.Timekeeper()
	i := slices.IndexFunc(s.tracks, func(k *track) bool { return k.name == told.Name && k.mark.Rank != media.Rank{} })
	if !ok || i < 0 {
		return false
	}
	k, m := s.tracks[i], s.tracks[i].mark
	k.noteLast()
	s.stop = stop{media.Timeline{Reached: m.Timestamp + now.Sub(k.markBorn), Last: k.last, Shift: m.Shift, At: m.Timestamp, Seq: m.Seq, Reorder: m.Reorder, Period: told.Count.Period, Origin: m.Origin, Rank: m.Rank, Breaks: m.Breaks, OwnClock: m.OwnClock}, now}
	return true
}

// stopped returns the Stopped of a new record.
func (s *source) stopped(now time.Time, record health.Record) media.Timeline {
	if _, runs := record.Timekeeper(); runs {
		s.stop = stop{}
	} else {
		s.noteStop(now)
	}
	t, idle := s.stop.timeline, now.Sub(s.stop.at)
	if idle > health.Renewal {
		return media.Timeline{}
	}
	t.Reached, t.Idle = t.Reached+idle, idle
	return t
}

// endTimeline tells the mesh at once that a connection which has been replaced is no longer on the air.
func (s *source) endTimeline(now time.Time) {
	s.noteStop(now)
	for _, k := range s.tracks {
		k.marks, k.look = marks{ended: k.hold.Report().Life}, media.Look{}
	}
	if _, told := s.record.Timekeeper(); told {
		s.told, s.table.urgent = time.Time{}, append(s.table.urgent, s)
	}
}

// tellLast gives a source that has left a last record, which says where it stopped.
func (s *source) tellLast(now time.Time) {
	if !s.noteStop(now) {
		return
	}
	for i := range s.record.Tracks {
		s.record.Tracks[i].Mark = media.Mark{}
	}
	s.record.Stopped, s.record.Outside = s.stop.timeline, s.outside.at(now)
	s.table.cfg.Tell(now, s.channel, s.name, s.record.Encode())
}
