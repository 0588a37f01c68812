// Package catalog reads and writes the track that lists a channel's renditions,
// in the form that moq players expect.
package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Track is the name of the catalog's track. Each group has one frame, of JSON.
const Track = "catalog.json"

// CueTrack is the name of the track of SCTE-35 cues, and its codec. Each group has one frame, a splice_info_section.
// Its timestamp is the time of the splice on the pictures' timeline.
const CueTrack = "scte35"

// The roles of a sound track. The programme's main sound has none.
const (
	Description     = fmp4.AudioDescription
	Commentary      = fmp4.Commentary
	HearingImpaired = fmp4.HearingImpaired
)

// The kinds of container.
const (
	CMAF   = "cmaf"   // frames are MP4 fragments
	Legacy = "legacy" // each frame begins with its timestamp, a QUIC varint of µs
	LOC    = "loc"    // moq's low-overhead container
	Bare   = "bare"   // each frame is the payload alone
)

// Catalog lists a channel's renditions.
type Catalog struct {
	Video Section `json:"video,omitzero"`
	Audio Section `json:"audio,omitzero"`
	Cues  Section `json:"cues,omitzero"`
}

// Section holds the renditions of one kind, by the name of their track.
type Section struct {
	Renditions map[string]Rendition `json:"renditions"`
	Main       Main                 `json:"main,omitzero"` // of sound. An edge states it where it is not the first track without a role.
}

// Rendition says how to decode one track.
type Rendition struct {
	Codec       string    `json:"codec"` // as in RFC 6381, such as "avc1.64001f"
	Container   Container `json:"container"`
	Description string    `json:"description,omitempty"` // decoder configuration, in hex
	Width       int       `json:"codedWidth,omitempty"`
	Height      int       `json:"codedHeight,omitempty"`
	Framerate   float64   `json:"framerate,omitempty"`
	Language    string    `json:"language,omitempty"`  // as in ISO 639-2, such as "deu"
	Role        string    `json:"role,omitempty"`      // of sound, such as Description
	Captions    []string  `json:"captions,omitempty"`  // the CEA-608 channels within the pictures, such as "CC1"
	Subtitles   []string  `json:"subtitles,omitempty"` // the streams of fmp4.Subtitle within them, by language and any role
	SampleRate  int       `json:"sampleRate,omitempty"`
	Channels    int       `json:"numberOfChannels,omitempty"`
	Bitrate     int64     `json:"bitrate,omitempty"` // that the encoder declares
	Jitter      int64     `json:"jitter,omitempty"`  // milliseconds that a player should buffer
}

// Container says how a track's frames are wrapped.
type Container struct {
	Kind string `json:"kind"`
	Init []byte `json:"init,omitempty"` // for CMAF, the track's initialization segment
}

// version is the draft of moq-hang that Parse reads. A catalog, and each of its entries, may name the oldest that reads it rightly.
const version = 4

// Parse decodes the frame of a catalog group.
func Parse(frame []byte) (*Catalog, error) {
	var c struct {
		Catalog
		Version uint `json:"version"`
	}
	err := json.Unmarshal(frame, &c)
	if c.Version > version {
		err = fmt.Errorf("it needs version %d of the format, and this reads %d", c.Version, version)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the catalog: %w", err)
	}
	return &c.Catalog, nil
}

// UnmarshalJSON files each entry under its track, which may differ from its key, and leaves out those of a later version.
func (s *Section) UnmarshalJSON(text []byte) error {
	var section struct {
		Renditions map[string]json.RawMessage `json:"renditions"`
		Main       json.RawMessage            `json:"main"`
	}
	if err := json.Unmarshal(text, &section); err != nil || section.Renditions == nil {
		return err
	}
	s.Renditions = map[string]Rendition{}
	_ = json.Unmarshal(section.Main, &s.Main) // another publisher may mean something else by the key
	for _, id := range slices.Sorted(maps.Keys(section.Renditions)) {
		entry := struct {
			Rendition
			Version uint   `json:"version"`
			Track   string `json:"track"`
		}{Rendition: Rendition{Container: Container{Kind: Legacy}}, Track: id}
		switch err := json.Unmarshal(section.Renditions[id], &entry); {
		case entry.Version > version:
		case err != nil:
			return err
		default:
			s.Renditions[entry.Track] = entry.Rendition
		}
	}
	return nil
}

// Frame encodes the catalog. Equal catalogs give equal bytes, so a failover
// between like encoders changes nothing for a player.
func (c *Catalog) Frame() ([]byte, error) { return json.Marshal(c) }

// Rendition returns the rendition of a track.
func (c *Catalog) Rendition(track string) (Rendition, bool) {
	r, ok := c.Video.Renditions[track]
	if !ok {
		r, ok = c.Audio.Renditions[track]
	}
	return r, ok
}

// Names returns the section's tracks in sorted order.
func (s Section) Names() []string { return slices.Sorted(maps.Keys(s.Renditions)) }

// MP4 returns the track that a CMAF rendition's initialization segment describes.
func (r Rendition) MP4() (*fmp4.Track, error) {
	if r.Container.Kind != CMAF {
		return nil, fmt.Errorf("the container is %q, not MP4", r.Container.Kind)
	}
	tracks, err := fmp4.ParseInit(r.Container.Init)
	if err != nil {
		return nil, err
	}
	return tracks[0], nil
}
