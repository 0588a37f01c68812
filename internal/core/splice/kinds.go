package splice

import (
	"strings"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/catalog"
)

// maxParsed bounds the catalog that is read under the engine's lock.
const maxParsed = 256 << 10

// kinds says which of a channel's tracks are video or sound. The catalog is read only when that is asked.
type kinds struct {
	latest, parsed *feed.Copy        // of the catalog, if it is watched here
	listed         map[string]string // the kind of each track in it
}

func (k *kinds) isVideo(track string) bool { return k.is(track, "video") }

func (k *kinds) isMedia(track string) bool { return k.is(track, "video") || k.is(track, "audio") }

// isOther reports whether a catalog lists the channel's pictures and sound, and the track is not among them.
func (k *kinds) isOther(track string) bool { return !k.isMedia(track) && len(k.listed) > 0 }

// is goes by the catalog, or by the name of a track that this doesn't list.
func (k *kinds) is(track, kind string) bool {
	if k.latest != k.parsed {
		k.parse()
	}
	if its, listed := k.listed[track]; listed {
		return its == kind
	}
	return strings.HasPrefix(track, kind)
}

func (k *kinds) parse() {
	k.parsed, k.listed = k.latest, map[string]string{}
	_, text, _ := k.latest.Frames[0].Split()
	if len(text) > maxParsed {
		return
	}
	c, err := catalog.Parse(text)
	if err != nil {
		return
	}
	for name := range c.Audio.Renditions {
		k.listed[name] = "audio"
	}
	for name := range c.Video.Renditions {
		k.listed[name] = "video"
	}
}
