package lineup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/format/catalog"
)

// Offer is what a source's catalog says of one of its tracks.
type Offer struct {
	Kind                 Kind
	Codec                string // as in RFC 6381
	SampleRate, Channels int
	catalog.Label
}

// Offers returns the pictures and sound that a catalog lists, by the source's names for them.
func Offers(c *catalog.Catalog) map[string]Offer {
	offers := map[string]Offer{}
	for kind, section := range []catalog.Section{Video: c.Video, Audio: c.Audio} {
		for name, r := range section.Renditions {
			offers[name] = Offer{Kind(kind), r.Codec, r.SampleRate, r.Channels, catalog.NewLabel(r.Language, r.Role)}
		}
	}
	return offers
}

// Fit is how a source's tracks meet an entry's.
type Fit struct {
	Supplies map[string]string // the listed name of each track that the source has under another
	Misfits  map[string]string // how each of its tracks differs from what is listed, if it does
}

// Fit compares a source's tracks with the listed ones. Sound is matched by its language and role where its name is no guide, as an edge does.
func (e Entry) Fit(offers map[string]Offer) (f Fit) {
	if len(e.Tracks) == 0 {
		return f
	}
	f = Fit{map[string]string{}, map[string]string{}}
	var unsupplied []Track
	suppliers := e.suppliers(offers)
	for _, t := range e.Tracks {
		own, found := suppliers[t.Name]
		if !found {
			unsupplied = append(unsupplied, t)
			continue
		}
		if own != t.Name {
			f.Supplies[own] = t.Name
		}
		if misfit := t.formatMisfit(offers[own]); misfit != "" {
			f.Misfits[own] = misfit
		}
	}
	for _, t := range unsupplied {
		if o, has := offers[t.Name]; has && f.Supplies[t.Name] == "" {
			f.Misfits[t.Name] = fmt.Sprintf("is labelled %.40s, but the line-up lists %s", o.Label, t.label(o))
		}
	}
	return f
}

// Refusal returns an error for the first track that is unlike the listed one, but for those that the source had already.
func (f Fit) Refusal(had map[string]Offer) error {
	for _, name := range slices.Sorted(maps.Keys(f.Misfits)) {
		if _, known := had[name]; !known {
			return fmt.Errorf("track %.128s %s", name, f.Misfits[name])
		}
	}
	return nil
}

// ListsFormats reports whether a source's catalog may be a reason to refuse it.
func (e Entry) ListsFormats() bool { return slices.ContainsFunc(e.Tracks, Track.hasFormat) }

// FormatsShown reports whether some offers supply every track whose format is listed.
func (e Entry) FormatsShown(offers map[string]Offer) bool {
	suppliers := e.suppliers(offers)
	return !slices.ContainsFunc(e.Tracks, func(t Track) bool {
		_, found := suppliers[t.Name]
		return t.hasFormat() && !found
	})
}

func (t Track) hasFormat() bool {
	return t.Codec != "" || t.SampleRate > 0 || t.Channels > 0 || t.Language != "" || t.Role != ""
}

// label returns the track's label, with an offer's role if none is listed.
func (t Track) label(o Offer) catalog.Label {
	return catalog.NewLabel(t.Language, cmp.Or(t.Role, o.Role))
}

// suppliers returns the source's name for each listed track that it has.
func (e Entry) suppliers(offers map[string]Offer) map[string]string {
	listed, own := catalog.Sounds{}, catalog.Sounds{}
	for name, o := range offers {
		if o.Kind == Audio {
			own[name] = o.Label
		}
	}
	byName := map[string]string{}
	for _, t := range e.Tracks {
		switch o, has := offers[t.Name]; {
		case has && (t.Kind != Audio || o.Kind != Audio):
			byName[t.Name] = t.Name
		case t.Kind != Audio:
		case t.label(o).Fits(o.Label):
			listed[t.Name] = catalog.NewLabel(cmp.Or(t.Language, o.Language), o.Role)
		default:
			listed[t.Name] = t.label(Offer{})
		}
	}
	suppliers := listed.Match(own)
	maps.Copy(suppliers, byName)
	return suppliers
}

func (t Track) formatMisfit(o Offer) string {
	// An ADTS header describes only the core of HE-AAC, which has half the rate, and in version 2 one channel.
	if core := t; strings.HasPrefix(t.Codec, "he-aac") && o.SampleRate <= 24000 {
		if core.Codec, core.SampleRate = "aac", t.SampleRate/2; t.Codec == "he-aacv2" {
			core.Channels = 1
		}
		if core.formatMisfit(o) == "" {
			return ""
		}
	}
	switch {
	case o.Kind != t.Kind:
		return fmt.Sprintf("is %s, but the line-up lists %s", o.Kind, t.Kind)
	case t.Codec != "" && !slices.ContainsFunc(Codecs, func(c Codec) bool { return c.Name == t.Codec && c.is(o.Codec) }):
		actual := fmt.Sprintf("%.40s", o.Codec)
		if i := slices.IndexFunc(Codecs, func(c Codec) bool { return c.is(o.Codec) }); i >= 0 {
			actual = Codecs[i].Name
		}
		return fmt.Sprintf("is in %s, but the line-up lists %s", actual, t.Codec)
	case t.SampleRate > 0 && o.SampleRate != t.SampleRate:
		return fmt.Sprintf("has a sample rate of %d, but the line-up lists %d", o.SampleRate, t.SampleRate)
	case t.Channels > 0 && o.Channels != t.Channels:
		return fmt.Sprintf("has %d channels, but the line-up lists %d", o.Channels, t.Channels)
	}
	return ""
}
