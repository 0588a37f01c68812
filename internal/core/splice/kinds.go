package splice

import (
	"strings"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/catalog"
)

// maxParsed bounds the catalog that is read under the engine's lock.
const maxParsed = 256 << 10

// kinds says which of a channel's tracks are video. The catalog is read only when a track falls silent.
type kinds struct {
	latest, parsed *feed.Copy      // of the catalog, if it is watched here
	video          map[string]bool // for each track that it lists
}

// isVideo goes by the catalog, or by the name of a track that this doesn't list.
func (k *kinds) isVideo(track string) bool {
	if k.latest != k.parsed {
		k.parse()
	}
	if video, listed := k.video[track]; listed {
		return video
	}
	return strings.HasPrefix(track, "video")
}

func (k *kinds) parse() {
	k.parsed, k.video = k.latest, map[string]bool{}
	_, text, _ := k.latest.Frames[0].Split()
	if len(text) > maxParsed {
		return
	}
	c, err := catalog.Parse(text)
	if err != nil {
		return
	}
	for name := range c.Audio.Renditions {
		k.video[name] = false
	}
	for name := range c.Video.Renditions {
		k.video[name] = true
	}
}
