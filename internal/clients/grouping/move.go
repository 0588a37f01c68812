package grouping

import (
	"log/slog"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// When a source's times move, a new Cutter looks for the grid. The old one finishes the groups
// that it has begun, with the old times. Viewers may be on this source, and would lose them.

// leaving is the Cutter from before the times moved by some amount.
type leaving struct {
	*Cutter
	moved time.Duration
}

// turn is one Cutter's use of a track's Output.
type turn struct {
	out  Output
	open bool
	over bool // it may begin no more groups
	// When the latest sample is decoded, and the last of a finished group.
	written, finished time.Duration
	sent              time.Duration // that of the turn before, by this one's times

	before *turn         // which may still have a group open,
	moved  time.Duration // and how far the times have moved since
}

func (t *sourceTrack) nextTurn() *turn {
	if last := t.turn; last != nil {
		last.over = true
		last.cutIn()
	}
	t.turn = &turn{out: t.out, before: t.turn}
	return t.turn
}

// cutIn ends the turn before.
func (t *turn) cutIn() {
	if t.before != nil {
		if t.before.Abort(); t.before.finished != 0 {
			t.sent = t.before.finished + t.moved
		}
		t.before = nil
	}
}

func (t *turn) Begin(seq uint64) error {
	if t.open = !t.over; t.over {
		return nil
	}
	t.cutIn()
	return t.out.Begin(seq)
}

func (t *turn) Write(s fmp4.Sample) error {
	// Where groups hold several keyframes, the new Cutter may begin at one that has been sent.
	if t.written = s.Track.Time(s.DTS); t.sent != 0 && t.written < t.sent+rounding {
		if s.Track.Codec.IsVideo() || t.sent-t.written > jitter {
			t.Abort()
		}
		return nil
	}
	if !t.open {
		return nil
	}
	return t.out.Write(s)
}

func (t *turn) Holding(s fmp4.Sample) {
	if t.open {
		t.out.Holding(s)
	}
}

func (t *turn) Finish() error {
	if !t.open {
		return nil
	}
	t.open, t.finished = false, t.written
	return t.out.Finish()
}

func (t *turn) Abort() {
	if t.open {
		t.open = false
		t.out.Abort()
	}
}

// endsCount reports whether a move would leave a source late by its own count. After a smaller one downwards, it withholds the numbers that it has used.
func endsCount(by time.Duration) bool { return by < -pauseStep-rounding }

// move takes a change in what is added to the input's times.
func (s *Source) move(by time.Duration) error {
	if s.times.cut {
		if err := s.cutter.BreakOff(); err != nil {
			return err
		}
	}
	s.leaving = &leaving{s.cutter, by}
	s.leaving.log = slog.New(slog.DiscardHandler)
	s.restartCutter()
	if s.runs.next, s.runs.earliest = 0, (time.Time{}); s.flowing {
		s.runs.first += by
	}
	recounts := endsCount(by) && s.flowing && !s.times.yields
	for _, t := range s.tracks {
		if t.turn.moved = by; recounts || s.times.cut || s.times.overtook {
			t.turn.cutIn()
		}
		if s.times.yields {
			t.out.Postpone(-by)
		}
		if s.times.cut {
			t.turn.sent = 0 // the feed has begun anew
		}
	}
	if recounts {
		s.recount(by)
	}
	if !s.times.cut {
		// To seek the grid anew holds the next group until edges have left this source. Where groups have several keyframes, another may now begin them.
		if lead := s.leaving.lead; lead != nil && lead.seq >= 0 && (by.Abs() > estimateError || !lead.beat.several) {
			s.cutter.keys = []time.Duration{lead.start + by}
		}
		s.sound = nil
		return nil
	}
	// Sound may come before its picture, and so before the picture shows that the times must move.
	for i := range s.sound {
		s.sound[i] = later(s.sound[i], by)
	}
	return s.cutter.Write(s.sound)
}

// keepSound notes a sample that the next Cutter may need.
func (s *Source) keepSound(sample fmp4.Sample) {
	const span, most = time.Second, 1024
	if sample.Track.Codec.IsVideo() || s.cutter.lead == nil {
		return
	}
	for s.sound = append(s.sound, sample); len(s.sound) > most || sample.PTS()-s.sound[0].PTS() > span; {
		s.sound = s.sound[1:]
	}
}

func (s *Source) recount(by time.Duration) {
	s.Log.Warn("connecting again with lower numbers, since the channel had those before this source began", "by", -by)
	for _, t := range s.tracks {
		t.out.next = 0
	}
	for _, q := range s.subtitleQueues() {
		q.showing = nil
	}
	if s.runs.cues, s.runs.adopted = nil, 0; s.cues != nil {
		s.cues.next = 0
	}
	s.numbered = false
	s.Publisher.Recount()
}

// restartCutter has the grid found anew.
func (s *Source) restartCutter() {
	old := s.cutter
	s.cutter = New(s.Group, s.Log)
	s.cutter.FrameRate, s.cutter.Partner, s.cutter.apart, s.cutter.cued = s.FrameRate, s.times.partner, s.times.apart, s.cued
	if s.cutter.earlier = s.times.count; s.times.cut && old.Started() {
		before := old.count()
		s.cutter.spliced = s.times.spliced
		s.cutter.earlier = func() count { return before }
	}
	s.cutter.rival, s.cutter.partnerHasGaps = s.times.rival, s.times.partnerHasGaps
	for _, t := range s.tracks {
		s.cutter.AddTrack(t.input, t.out.name, t.nextTurn())
		now, was := s.cutter.tracks[t.input.ID], old.tracks[t.input.ID]
		now.proof, now.rate.varies = was.proof, was.rate.varies
		now.beat.kept, now.beat.moves, now.beat.several = was.beat.kept, was.beat.moves, was.beat.several
		now.beat.outran = was.beat.outran
	}
}

// finishLeaving gives the old Cutter a fragment, if it still has a group open.
func (s *Source) finishLeaving(fragment []fmp4.Sample) {
	if s.leaving == nil {
		return
	}
	old := make([]fmp4.Sample, 0, len(fragment))
	for _, sample := range fragment {
		if before := s.track(sample.Track.ID).turn.before; before != nil && before.open {
			old = append(old, later(sample, -s.leaving.moved))
		}
	}
	// The new Cutter meets any error too.
	if s.leaving.Write(old) != nil || !slices.ContainsFunc(s.tracks, func(t *sourceTrack) bool { return t.turn.before != nil && t.turn.before.open }) {
		s.leaving = nil
	}
}
