package health

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Blank says that a track had been black, frozen or silent for the line-up's time. The zero value is for one that has not.
type Blank struct {
	By    media.Seq `json:"by"`
	QP    uint8     `json:"qp,omitempty"`    // see media.Look
	Still bool      `json:"still,omitempty"` // it is a picture with detail, as a slide is
}

// BlankOf returns what a look that is blank says, as of some group.
func BlankOf(l media.Look, by media.Seq) Blank { return Blank{by, l.QP, l.Content == media.Still} }

// Misstates reports whether b would be refuted by something that should not refute a later finding, or
// is well out of date. An encoder that finds nothing to code grows finer, which is better evidence.
func (b Blank) Misstates(later Blank) bool {
	const wander = 2
	return b.Still != later.Still || later.QP > b.QP || int(later.QP)+wander < int(b.QP)
}

// Outside is a monitor's word that a picture is blank, or clearly is not. The zero value is none.
type Outside struct {
	Empty  bool          `json:"empty,omitempty"`
	Stands time.Duration `json:"stands"` // from when the record was made
}

// Shows answers another source's Blank: the track had shown something for that time, by that group or a later one.
type Shows struct {
	By media.Seq `json:"by"`
	// Moving and Detail are one more than the coarsest quantiser at which it has since done so, or 0.
	Moving uint8 `json:"moving,omitempty"`
	Detail uint8 `json:"detail,omitempty"`
}

// With returns the answer to a question, given a look that shows something.
func (s Shows) With(l media.Look, question media.Seq) Shows {
	level := min(l.QP, math.MaxUint8-1) + 1
	if s.By < question {
		s = Shows{By: question}
	}
	if s.Detail = max(s.Detail, level); l.Content == media.Lively {
		s.Moving = max(s.Moving, level)
	}
	return s
}

// Refutes reports whether another track's blankness is clearly not the programme's. What shows
// only under a finer quantiser may be noise, which the other encoder has left out.
func (s Shows) Refutes(b Blank) bool {
	level := s.Detail
	if b.Still {
		level = s.Moving
	}
	return b.By > 0 && s.By >= b.By && level >= max(b.QP, 1)
}

// HasBlank reports, without decoding it, whether a record has a track that is blank.
func HasBlank(encoded string) bool { return strings.Contains(encoded, `"blank":`) }

// HasOutside is the same for an outside monitor's word.
func HasOutside(encoded string) bool { return strings.Contains(encoded, `"outside":`) }

// Counterpart returns the track that surely has the same content as one of another source's. Two sources may give one name to different languages.
func (r Record) Counterpart(other Record, track Track) (Track, bool) {
	if own := r.sounds(track.Label()); !track.Video && len(own) == 1 && len(other.sounds(own[0].Label())) == 1 {
		return own[0], true
	}
	i := slices.IndexFunc(r.Tracks, func(t Track) bool {
		return t.Video == track.Video && t.Label() == track.Label() && cmp.Or(t.Supplies, t.Name) == cmp.Or(track.Supplies, track.Name)
	})
	if i < 0 {
		return Track{}, false
	}
	return r.Tracks[i], true
}

// IsMainSound reports whether one of its tracks is the sound that players start with.
func (r Record) IsMainSound(t Track) bool {
	main := catalog.Numbered(false, 0)
	if i := slices.IndexFunc(r.Names, func(n Name) bool { return n.Main }); i >= 0 {
		main = r.Names[i].Track
	}
	return cmp.Or(t.Supplies, t.Name) == main
}

// sounds returns the sound tracks that may have some language and role.
func (r Record) sounds(l catalog.Label) []Track {
	return slices.DeleteFunc(slices.Clone(r.Tracks), func(t Track) bool { return t.Video || t.Format == "" || !t.Label().Fits(l) })
}
