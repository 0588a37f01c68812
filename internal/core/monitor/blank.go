package monitor

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// A track that lost its place for being blank must be well for firstHold, doubled for each time since
// it was last well for forgiveAfter. Those are the times for which an edge holds a source that has failed.
const firstHold, maxHold, forgiveAfter = 3 * time.Second, 5 * time.Minute, 10 * time.Minute

// Why an outside monitor's word is not taken.
var (
	ErrNotHere   = errors.New("the source does not enter at this relay")
	ErrNoPicture = errors.New("the source lists no picture")
	ErrNotJudged = errors.New("the line-up turns off blank pictures for this channel")
)

// looks follows what a publisher says of a track's content, and makes the Blank and Shows of its records.
// Lively and unclear groups take turns all day, so they are told only in answer to a blank track.
type looks struct {
	look     media.Look
	lookedAt media.Seq // the group that stated it

	blank     health.Blank
	shows     health.Shows
	moved     bool      // it has been lively at some time
	awaited   bool      // another source is blank, so each look may be an answer
	lastBlank time.Time // when it was last found so while outshone
	episode   media.Seq // the blank that was last outshone
	relapses  int
}

// outsideWord is what an outside monitor has said of a source's picture.
type outsideWord struct {
	blank       bool
	from, until time.Time
}

// sameWithin is how long an outside monitor has in which to say the same of the partner.
const sameWithin = time.Second

// State takes an outside monitor's word on a source's picture, which stands for some time.
func (t *Table) State(now time.Time, channel, name string, blank bool, stands time.Duration) error {
	switch s := t.sources[sourceKey{channel, name}]; {
	case s == nil:
		return ErrNotHere
	case s.entry.Blank.After(true) == lineup.Never:
		return ErrNotJudged
	case !slices.ContainsFunc(s.record.Tracks, func(k health.Track) bool { return k.Video }):
		return ErrNoPicture
	default:
		if blank != s.outside.blank || now.After(s.outside.until) {
			s.outside = outsideWord{blank: blank, from: now.Add(sameWithin)}
		}
		s.outside.until, s.told = now.Add(sameWithin+stands), time.Time{}
		return nil
	}
}

func (w outsideWord) at(now time.Time) health.Outside {
	if !now.Before(w.until) {
		return health.Outside{}
	}
	return health.Outside{Empty: w.blank, Stands: w.until.Sub(now)}
}

// Inherit gives a source that has just connected the last record of its name, which was made at some time.
// A monitor's word goes on standing, and a track that was blank need not be so for the line-up's time again.
func (t *Table) Inherit(channel, name string, last health.Record, made time.Time) {
	s := t.sources[sourceKey{channel, name}]
	if s == nil {
		return
	}
	if w := last.Outside; w.Stands > 0 && s.outside.until.IsZero() {
		s.outside, s.told = outsideWord{blank: w.Empty, until: made.Add(w.Stands)}, time.Time{}
	}
	for _, k := range last.Tracks {
		if k.Blank.By > 0 && !slices.Contains(s.wereBlank, k.Name) {
			s.wereBlank = append(s.wereBlank, k.Name)
		}
	}
}

// Ask has a source answer at once, as its channel's Blanks have changed.
func (t *Table) Ask(channel string) {
	for _, s := range t.queue {
		if s.channel == channel {
			t.urgent = append(t.urgent, s)
		}
	}
}

// noteLook reads the latest group that has begun.
func (k *track) noteLook() {
	c := k.head
	if c == nil || len(c.Frames) == 0 || c.Seq == k.lookedAt {
		return
	}
	_, payload, _ := c.Frames[0].Split()
	if k.look, k.lookedAt = fmp4.LookOf(payload), c.Seq; k.look.Content.Blank() != (k.blank.By > 0) || k.awaited {
		k.source.hurry()
	}
	k.moved = k.moved || k.look.Content == media.Lively
}

// judge fills in what a record says of the track's content.
func (k *track) judge(now time.Time, t *health.Track, known status.Blanks) {
	after := k.source.entry.Blank.After(t.Video)
	if k.noteLook(); after == lineup.Never {
		k.looks = looks{}
		return
	}
	if i := slices.Index(k.source.wereBlank, k.name); i >= 0 && k.look.Content.Blank() {
		after = 0
	} else if i >= 0 && k.look.Content.Shows() {
		k.source.wereBlank = slices.Delete(k.source.wereBlank, i, i+1)
	}
	look, lasted := k.look, k.look.Lasted(after, k.period())
	if word := k.source.outside; t.Video && now.Before(word.until) {
		if look, lasted = (media.Look{Content: media.Lively, QP: math.MaxUint8}), !now.Before(word.from); word.blank {
			look = media.Look{Content: media.Empty}
		}
	}
	question, outshone := known.Asked.By(k.source.name, k.name), known.Outshone.By(k.source.name, k.name) > 0
	if outshone && k.blank.By > 0 {
		k.noteOutshone(now, look.Content.Blank())
	}
	switch found := health.BlankOf(look, k.lookedAt); {
	case !look.Content.Blank() || !lasted:
		if !outshone || now.Sub(k.lastBlank) >= min(firstHold<<min(k.relapses, 10), maxHold) {
			k.blank = health.Blank{}
		}
	case k.blank.By == 0, k.blank.By > found.By, !outshone && k.blank.Misstates(found): // its numbers may have gone back
		k.blank = found
	}
	// An answer stands while the question does. Viewers would otherwise go back to black at the programme's first quiet moment.
	if k.shows.By = min(k.shows.By, question); k.shows.By == 0 {
		k.shows = health.Shows{}
	}
	if look.Content.Shows() && lasted && question > 0 && k.lookedAt >= question && !t.Stalled {
		k.shows = k.shows.With(look, question)
	}
	k.awaited = question > 0 && k.blank.By == 0
	t.Blank, t.Shows, t.Unmoved = k.blank, k.shows, k.blank.Still && !k.moved
}

func (l *looks) noteOutshone(now time.Time, stillBlank bool) {
	if l.episode != l.blank.By {
		if l.relapses++; now.Sub(l.lastBlank) > forgiveAfter {
			l.relapses = 0
		}
		l.episode, l.lastBlank = l.blank.By, now
	}
	if stillBlank {
		l.lastBlank = now
	}
}
