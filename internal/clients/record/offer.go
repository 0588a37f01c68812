package record

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/hls"
)

// A strand is a span's groups that have one track and one label.
type strand struct {
	track   string
	label   catalog.Label
	groups  []*listed
	family  string
	renamed bool // another strand's playlist has them
}

func (s *strand) last() media.Seq { return s.groups[len(s.groups)-1].number }

func byNumber(a, b *listed) int { return cmp.Compare(a.number, b.number) }

// beside reports whether two strands were on the air together, and not just while one took over from the other.
func (s *strand) beside(other *strand) bool {
	shared := 0
	for _, g := range s.groups {
		if _, found := slices.BinarySearchFunc(other.groups, g, byNumber); found {
			shared++
		}
	}
	return 2*shared > min(len(s.groups), len(other.groups))
}

// strands returns the span's, by name. Sound with no language goes with a language that its track has, since it stands in for any.
func (v *view) strands(ctx context.Context) (strands []*strand, _ error) {
	for _, p := range v.pages {
		for _, track := range slices.Sorted(maps.Keys(p)) {
			for g := range v.groups(p, track) {
				from, to := v.known.shown(g.group)
				if g.number < v.from || !to.After(v.start) || !v.span.End.IsZero() && !from.Before(v.span.End) || !v.aged(g) && !v.sure(g.number, to) {
					continue
				}
				r, err := v.describe(ctx, g)
				if err != nil {
					return nil, err
				} else if r == nil {
					continue
				}
				i := slices.IndexFunc(strands, func(s *strand) bool { return s.track == track && s.label.Fits(r.label) })
				if i < 0 && len(strands) == 2*media.MaxTracks {
					continue
				} else if i < 0 {
					i, strands = len(strands), append(strands, &strand{track: track, label: r.label})
				}
				strands[i].groups, strands[i].label.Language = append(strands[i].groups, g), cmp.Or(strands[i].label.Language, r.label.Language)
			}
		}
	}
	if v.span.Window > 0 && len(strands) > 0 {
		newest := slices.MaxFunc(strands, func(a, b *strand) int { return cmp.Compare(a.last(), b.last()) })
		_, end := v.known.shown(newest.groups[len(newest.groups)-1].group)
		strands = slices.DeleteFunc(strands, func(s *strand) bool {
			s.groups = slices.DeleteFunc(s.groups, func(g *listed) bool {
				_, to := v.known.shown(g.group)
				return end.Sub(to) > v.span.Window+gapWait
			})
			return len(s.groups) == 0
		})
	}
	slices.SortStableFunc(strands, func(a, b *strand) int { return cmp.Compare(a.track, b.track) })
	return strands, nil
}

// Offer implements hls.Recording.
func (r *Recorder) Offer(ctx context.Context, channel string, span hls.Span) (offer hls.Offer, err error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return offer, err
	}
	strands, err := v.strands(ctx)
	if err != nil || len(strands) == 0 {
		return offer, cmp.Or(err, fs.ErrNotExist)
	}
	var firsts []media.Seq
	var most int
	var newest media.Seq
	for _, s := range strands {
		firsts, most, newest = append(firsts, s.groups[0].number), max(most, len(s.groups)), max(newest, s.last())
	}
	// Players stall on a leading gap, and the tracks of a recording may begin a group apart.
	first := slices.Min(firsts)
	offer.First = slices.Max(slices.DeleteFunc(firsts, func(n media.Seq) bool { return n > first+1 }))

	// Players start with the first sound. That should be one that most of a programme has, or else one that is on the air.
	minor := func(s *strand) int {
		if span.End.IsZero() {
			return int(min((newest-s.last())/(trailing+1), 1))
		}
		return -((2*len(s.groups) - 1) / most)
	}
	slices.SortStableFunc(strands, func(a, b *strand) int { return cmp.Compare(minor(a), minor(b)) })
	for i, s := range strands {
		t := v.offered(s)
		s.family = hls.Family(t.Rendition)
		s.renamed = s.label.Language != "" && slices.ContainsFunc(strands[:i], func(o *strand) bool {
			return !o.renamed && o.label == s.label && o.family == s.family && !s.beside(o)
		})
		if !s.renamed {
			offer.Tracks = append(offer.Tracks, t)
		}
		for _, g := range s.groups {
			if offer.Target = max(offer.Target, g.duration.Round(time.Second), time.Second); g.late {
				offer.Late = max(offer.Late, g.saved.UnixMilli())
			}
		}
	}
	// A playlist's target can't change, and a group is longer where keyframes move.
	if span.End.IsZero() || span.End.Add(outageWait).After(v.asOf) {
		offer.Target = max(offer.Target, (v.known.latest().Period * 3 / 2).Round(time.Second))
	}
	return offer, nil
}

// offered describes a strand's programme, or its slate if that is all it has: by its largest picture or its last sound in the
// codec that most of it has, with all the captions and subtitles that it ever has.
func (v *view) offered(s *strand) (t hls.Offered) {
	programme := slices.ContainsFunc(s.groups, func(g *listed) bool { return !g.slate })
	groups := slices.DeleteFunc(slices.Clone(s.groups), func(g *listed) bool { return g.slate && programme })
	counts, usual := map[string]int{}, ""
	for _, g := range groups {
		family := v.headers[g.header].family
		if counts[family]++; counts[family] >= counts[usual] {
			usual = family
		}
	}
	var bits, seconds float64
	var captions, subtitles []string
	var before *rendition
	for _, g := range groups {
		bits, seconds = bits+float64(8*g.size), seconds+g.duration.Seconds()
		t.Peak = max(t.Peak, int64(float64(8*g.size)/max(g.duration, v.known[v.known.of(g.number)].Period).Seconds()))
		if r := v.headers[g.header]; r != before {
			if before = r; r.family == usual && r.Width*r.Height >= t.Width*t.Height {
				t.Rendition = r.Rendition
			} else if r.family != usual {
				t.Others = union(t.Others, []string{r.Codec})
			}
			captions, subtitles = union(captions, r.Captions), union(subtitles, r.Subtitles)
		}
	}
	t.Track, t.Average, t.Captions, t.Subtitles = s.track, int64(bits/seconds), captions, subtitles
	if t.Peak = max(t.Peak, t.Average); t.Language == "" {
		t.Language = s.label.Language
	}
	return t
}

func union(some, more []string) []string {
	for _, name := range more {
		if !slices.Contains(some, name) {
			some = append(some, name)
		}
	}
	return some
}
