package lineup

import (
	"slices"
	"strings"
	"time"
)

// Kind is what a track carries.
type Kind uint8

// The kinds of track.
const (
	Video  Kind = iota + 1
	Audio       // sound
	Events      // captions, scores and the like, which keep no pace
)

// Kinds are all the kinds.
var Kinds = []Kind{Video, Audio, Events}

func (k Kind) String() string {
	return map[Kind]string{Video: "video", Audio: "audio", Events: "events"}[k]
}

// Track is a track that every source of a channel should have. Only Name and Kind are always stated.
type Track struct {
	Name       string        `json:"n"`
	Kind       Kind          `json:"k"`
	Codec      string        `json:"c,omitempty"` // the name of one of Codecs
	SampleRate int           `json:"hz,omitempty"`
	Channels   int           `json:"ch,omitempty"`
	Language   string        `json:"l,omitempty"` // as in ISO 639-2, such as "deu"
	Role       string        `json:"r,omitempty"` // one of Roles
	Period     time.Duration `json:"p,omitempty"` // its own, or else its entry's; 0 for events
	Frames     int           `json:"f,omitempty"` // in every group
	Rests      bool          `json:"z,omitempty"` // it may pause while its source is well, as a muted microphone does
	Untimed    bool          `json:"u,omitempty"` // its timestamps are not the media's, whatever its catalog says
}

// Continuous reports whether the track is of pictures or sound that never pause.
func (t Track) Continuous() bool { return t.Kind != Events && !t.Rests }

// Roles are what a sound track may be for.
var Roles = []string{"main", "description", "commentary", "hearing-impaired"}

// Codec is a codec that a line-up can name.
type Codec struct {
	Name string
	Kind Kind

	prefixes []string // of its strings in catalogs, as in RFC 6381
}

// Codecs are all the codecs. No header tells MP2 from MP3.
var Codecs = []Codec{
	{"h264", Video, []string{"avc1", "avc3"}},
	{"h265", Video, []string{"hvc1", "hev1"}},
	{"av1", Video, []string{"av01"}},
	{"vp9", Video, []string{"vp09"}},
	{"aac", Audio, []string{"mp4a.40.2"}},
	{"he-aac", Audio, []string{"mp4a.40.5"}},
	{"he-aacv2", Audio, []string{"mp4a.40.29"}},
	{"opus", Audio, []string{"opus"}},
	{"mp2", Audio, mpegAudio},
	{"mp3", Audio, mpegAudio},
	{"ac3", Audio, []string{"ac-3"}},
	{"eac3", Audio, []string{"ec-3"}},
}

var mpegAudio = []string{"mp4a.6b", "mp4a.69", "mp4a.40.34", "mp3"}

// is reports whether a catalog's string for a codec names this one.
func (c Codec) is(text string) bool {
	return slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(text)+".", prefix+".") })
}

// KindOf returns the kind of the tracks in a codec, or 0 if there is no such codec.
func KindOf(codec string) Kind {
	if i := slices.IndexFunc(Codecs, func(c Codec) bool { return c.Name == codec }); i >= 0 {
		return Codecs[i].Kind
	}
	return 0
}
