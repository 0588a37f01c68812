package naming

import (
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/catalog"
)

// Choice is the sound that the viewers of one spliced track have chosen. It follows the track's name
// until they have had a group, and from then on keeps its label. It does nothing for other tracks.
type Choice struct {
	name    string
	label   catalog.Label
	kept    bool
	asked   bool // the viewers named the label
	headers catalog.Headers
}

// Choose takes the name that viewers have asked for.
func Choose(track string) Choice {
	name, label, asked := catalog.CutLabel(track)
	return Choice{name: name, label: label, kept: asked, asked: asked}
}

func (c *Choice) wanted(names *Names) (catalog.Label, bool) {
	if c.kept {
		return c.label, true
	}
	return names.label(c.name)
}

// Track returns the channel's name for what was chosen.
func (c *Choice) Track(names *Names) string {
	if want, sound := c.wanted(names); sound {
		return names.find(c.name, want)
	}
	return c.name
}

// At returns the track to ask a source for.
func (c *Choice) At(names *Names, source route.SourceID) string {
	own := names.at(source, c.Track(names))
	if want, sound := c.wanted(names); sound && names != nil {
		if its, has := names.sounds[source][own]; has && !its.Fits(want) { // the channel no longer has the name
			return lacking
		}
	}
	return own
}

// Keep notes that a group has been delivered. Its own header counts first, since its source may have left, and the name with it.
func (c *Choice) Keep(names *Names, group *feed.Copy) {
	if names == nil || len(group.Frames) == 0 || c.kept && c.label.Language != "" {
		return
	}
	l, sound := names.label(c.name)
	_, payload, _ := group.Frames[0].Split()
	if own, _ := c.headers.Label(payload); own.Language != "" {
		l, sound = own, true
	}
	if sound && (!c.kept || c.label.Fits(l)) {
		c.label, c.kept = l, true
	}
}

// End notes that the viewers have been told of the channel's end. The next programme may have another language.
func (c *Choice) End() { c.kept = c.asked }

// Outdated reports whether the name now means something else to a new viewer.
func (c *Choice) Outdated(names *Names) bool {
	l, sound := names.label(c.name)
	return sound && c.kept && !c.asked && !l.Fits(c.label)
}

// Refuses reports whether a source's group has another label. A source's new language can reach an edge in its
// groups before it does in its health record. A group with no header is judged by when it began.
func (c *Choice) Refuses(names *Names, source route.SourceID, group *feed.Copy) bool {
	want, sound := c.wanted(names)
	if !sound || len(group.Frames) == 0 {
		return false
	}
	_, payload, _ := group.Frames[0].Split()
	if label, stated := c.headers.Label(payload); stated {
		return !label.Fits(want)
	}
	return names != nil && len(names.turned) > 0 && group.Born.Before(names.turned[sourceTrack{source, c.At(names, source)}])
}
