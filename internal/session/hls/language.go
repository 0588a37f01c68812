package hls

import (
	"cmp"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
)

// languageParam is the part of a playlist's URL that has its sound's label. A player keeps that URL when it
// goes to another relay, where the track's name may stand for another language.
const languageParam = "lang"

// inLanguage returns the name under which this relay serves a sound track in some language.
func (c *channel) inLanguage(name string, want catalog.Label) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, known := c.catalog.Audio.Renditions[name]
	has := r.Label()
	if t := c.track(name); t != nil {
		has, known = t.label, !t.video
	}
	if !known || has.Fits(want) {
		return name
	}
	return want.Insist(name)
}

// describeIn returns what a catalog says of a track, which may be one that inLanguage has named.
func describeIn(list *catalog.Catalog, name string) (catalog.Rendition, bool) {
	track, want, insists := catalog.CutLabel(name)
	if !insists {
		return list.Rendition(name)
	}
	_, sound := list.Audio.Renditions[track] // made-up names must not take up tracks
	if names := list.Audio.Sounds().Named(want); len(names) > 0 && sound && want.Insist(track) == name {
		return list.Rendition(names[0])
	}
	return catalog.Rendition{}, false
}

// listedIn is describeIn for a track that is being served. That keeps its language, whatever becomes of its name.
func (t *track) listedIn(list *catalog.Catalog) (catalog.Rendition, bool) {
	r, listed := describeIn(list, t.name)
	if listed && !t.allows(r.Label()) {
		return describeIn(list, t.label.Insist(t.name))
	}
	return r, listed
}

// allows reports whether the track may have sound with some label. After its end, the next programme may have any.
func (t *track) allows(l catalog.Label) bool {
	return t.video || t.condition == contract.Ended || l.Fits(t.label)
}

// takes is allows for sound that the track is about to have.
func (t *track) takes(l catalog.Label) bool {
	if !t.allows(l) {
		return false
	}
	t.label = catalog.Label{Language: cmp.Or(l.Language, t.label.Language), Role: l.Role}
	return true
}

// unlistedSound reports whether the track is of sound that the catalog no longer has.
func (t *track) unlistedSound() bool {
	if t.video {
		return false
	}
	_, listed := t.listedIn(t.channel.catalog)
	return !listed
}
