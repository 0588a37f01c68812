package plan

import (
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// MeshFile returns a mesh file with the relays' names and the line-up of the listed channels,
// or nil if none is listed. Addresses and links are left to flags.
func (p *Plan) MeshFile() []byte {
	type keys = map[string]any
	var channels []keys
	for _, c := range p.Channels {
		if !c.Listed {
			continue
		}
		sources, tracks := keys{}, keys{}
		for _, s := range c.Sources {
			sources[s.Name] = p.entrances(s)
		}
		for _, name := range c.Tracks {
			kind := "video"
			if IsSound(name) {
				kind = "audio"
			}
			tracks[name] = keys{"kind": kind, "frames": c.Frames}
		}
		channels = append(channels, keys{"match": c.Path, "period": c.Group.String(), "sources": sources, "tracks": tracks})
	}
	if channels == nil {
		return nil
	}
	relays := keys{}
	for _, r := range p.Relays {
		relays[r.Name] = nil
	}
	text, _ := yaml.Marshal(keys{"relays": relays, "channels": channels}) // it takes maps of strings and numbers
	return append(text, "...\n"...)
}

// entrances returns every relay at which a source may connect during the run.
func (p *Plan) entrances(s *Source) (names []string) {
	for _, r := range s.Relays {
		names = append(names, p.Relays[r].Name)
	}
	for _, f := range s.Faults {
		if f.Do == scenario.Move && !slices.Contains(names, f.To) {
			names = append(names, f.To)
		}
	}
	return names
}
