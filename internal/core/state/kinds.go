package state

import (
	"strings"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/catalog"
)

// maxParsed bounds the catalog that is read under the engine's lock.
const maxParsed = 256 << 10

// kinds says which of a channel's tracks are video or sound. The catalog is read only when that is asked.
type kinds struct {
	latest, parsed *feed.Copy             // of the catalog, if it is watched here
	listed         map[string]dating.Kind // the kind of each track in it
}

// Kind goes by the catalog, or by the name of a track that this doesn't list.
func (ch *Channel) Kind(track string) dating.Kind {
	k := &ch.kinds
	if k.latest != k.parsed {
		k.parse()
	}
	switch kind, listed := k.listed[track]; {
	case listed:
		return kind
	case strings.HasPrefix(track, "video"):
		return dating.Video
	case strings.HasPrefix(track, "audio"):
		return dating.Sound
	case len(k.listed) > 0:
		return dating.Other
	}
	return dating.Unknown
}

func (k *kinds) parse() {
	k.parsed, k.listed = k.latest, map[string]dating.Kind{}
	_, text, _ := k.latest.Frames[0].Split()
	if len(text) > maxParsed {
		return
	}
	c, err := catalog.Parse(text)
	if err != nil {
		return
	}
	for name := range c.Audio.Renditions {
		k.listed[name] = dating.Sound
	}
	for name := range c.Video.Renditions {
		k.listed[name] = dating.Video
	}
}
