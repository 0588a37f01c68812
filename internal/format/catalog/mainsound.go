package catalog

import (
	"slices"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Main names the sound that a player starts with. The catalog lacks its track while no source has it.
type Main struct {
	Track    string `json:"track"`
	Language string `json:"language,omitempty"`
}

// Sounds returns the labels of the section's tracks.
func (s Section) Sounds() Sounds {
	sounds := Sounds{}
	for name, r := range s.Renditions {
		sounds[name] = r.Label()
	}
	return sounds
}

// MainTrack returns the sound track that a player starts with, or "" if there is none.
func (s Section) MainTrack() string {
	if s.Main.Track != "" {
		return s.Main.Track
	}
	return s.Sounds().First()
}

// StandIn describes sound that the section lacks, in the format of another track, so that a player can keep a place for it.
func (s Section) StandIn(l Label) (Rendition, bool) {
	for _, name := range slices.Insert(s.Names(), 0, s.Sounds().First()) {
		like, err := s.Renditions[name].MP4()
		if err == nil {
			like, err = fmp4.NewTrack(fmp4.Description{ID: like.ID, Timescale: like.Timescale, Codec: like.Codec, Language: l.Language, Role: l.Role})
		}
		if c := new(Catalog); err == nil && c.Put(name, like, 0, nil, nil) == nil {
			return c.Audio.Renditions[name], true
		}
	}
	return Rendition{}, false
}
