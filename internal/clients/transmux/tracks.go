package transmux

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// maxVideos bounds a feed's memory, since each may be collecting a picture of 8 MiB.
	maxVideos = 8
	// maxTracks leaves room for the catalog and the cues.
	maxTracks = media.MaxTracks - 2
)

// identity is what a track is known by. A track keeps it for good, so that its viewers never get another language.
type identity struct {
	video          bool
	language, role string
}

// track is one of the published tracks. The stream that supplies it may move to another PID, or change its codec.
type track struct {
	identity
	id   uint32
	name string

	listed    bool // a stream supplies it
	flows     bool // and has brought something
	pictures  *elementary.Video
	gop       gop
	described *fmp4.Track
	warned    time.Time
}

// claim returns a track for a stream, or nil if the feed has too many.
//
// Names go by what the feed lists, and not by what speaks, so that two receivers agree. Pictures are "video", "video1" and so on.
// The first main sound is "audio", and the others have their language and role: "audio-deu", "audio-eng-description".
func (f *Feed) claim(id identity) *track {
	videos := 0
	for _, t := range f.tracks {
		if t.identity == id && !t.listed {
			t.listed = true
			return t
		}
		if t.video {
			videos++
		}
	}
	if len(f.tracks) == maxTracks || id.video && videos == maxVideos {
		return nil
	}
	name := catalog.Numbered(true, videos)
	if !id.video {
		name = f.soundName(id)
	}
	t := &track{identity: id, id: uint32(len(f.tracks) + 1), name: name, listed: true}
	f.tracks = append(f.tracks, t)
	return t
}

func (f *Feed) soundName(id identity) string {
	free := func(name string) bool {
		return !slices.ContainsFunc(f.tracks, func(t *track) bool { return t.name == name })
	}
	if id.role == "" && free("audio") {
		return "audio"
	}
	base := strings.Join(strings.Fields("audio "+id.language+" "+id.role), "-")
	name := base
	for n := 1; !free(name); n++ {
		name = fmt.Sprint(base, n)
	}
	return name
}
