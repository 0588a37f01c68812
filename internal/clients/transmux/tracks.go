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
	var names []string
	for _, t := range f.tracks {
		if t.identity == id && !t.listed {
			t.listed = true
			return t
		}
		names = append(names, t.name)
	}
	if id.video {
		return f.newTrack(id, catalog.Numbered(true, f.videos()))
	}
	return f.newTrack(id, soundName(id, names))
}

func (f *Feed) videos() (n int) {
	for _, t := range f.tracks {
		if t.video {
			n++
		}
	}
	return n
}

// newTrack returns nil if the feed has too many.
func (f *Feed) newTrack(id identity, name string) *track {
	if len(f.tracks) == maxTracks || id.video && f.videos() == maxVideos {
		return nil
	}
	t := &track{identity: id, id: uint32(len(f.tracks) + 1), name: name, listed: true}
	f.tracks = append(f.tracks, t)
	return t
}

// soundName returns the name of a sound that is listed after those with some others.
func soundName(id identity, taken []string) string {
	free := func(name string) bool { return !slices.Contains(taken, name) }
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
