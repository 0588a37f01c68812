package catalog

import (
	"cmp"
	"encoding/json"
	"maps"
	"strings"

	"golang.org/x/text/language"
)

// Label is what a listener chooses a sound track by.
type Label struct {
	Language string // as in ISO 639-2/T, or "" if it is not stated
	Role     string // "" for the main sound
}

// NewLabel spells each language one way: "de", "de-AT" and "ger" are all "deu".
func NewLabel(code, role string) Label {
	if tag, err := language.Parse(code); err == nil {
		base, _, _ := tag.Raw()
		code = base.ISO3()
	}
	if code == "und" {
		code = ""
	}
	if role == "main" {
		role = ""
	}
	return Label{strings.ToLower(code), role}
}

// Fits reports whether one track may stand in for the other. One with no stated language fits any.
func (l Label) Fits(other Label) bool {
	return l.Role == other.Role && (l.Language == other.Language || l.Language == "" || other.Language == "")
}

// TrackName returns the usual name of a further sound track with this label, such as "audio-eng-description".
func (l Label) TrackName() string {
	return strings.Join(strings.Fields("audio "+l.Language+" "+l.Role), "-")
}

func (l Label) String() string { return cmp.Or(strings.TrimSpace(l.Language+" "+l.Role), "unlabelled") }

// Label returns the rendition's language and role.
func (r Rendition) Label() Label { return NewLabel(r.Language, r.Role) }

// labelMark stands between a track's name and the label that a viewer insists on.
const labelMark = "~in~"

// Insist returns the name by which a viewer asks for a track in this language and role, whatever the name stands for now.
func (l Label) Insist(track string) string { return track + labelMark + l.Code() }

// Code spells a label in one word, such as "eng" or "eng.description".
func (l Label) Code() string { return strings.TrimSuffix(l.Language+"."+l.Role, ".") }

// ParseLabel undoes Code.
func ParseLabel(code string) Label {
	language, role, _ := strings.Cut(code, ".")
	return NewLabel(language, role)
}

// CutLabel undoes Insist. It returns any other name as it is.
func CutLabel(name string) (track string, l Label, found bool) {
	track, code, found := strings.Cut(name, labelMark)
	if found {
		l = ParseLabel(code)
	}
	return track, l, found
}

// parseSound returns a catalog, its section of sound, and that section's renditions and their labels.
func parseSound(frame []byte) (document, section, renditions object, labels Sounds) {
	if len(frame) <= maxMerged {
		document = parseObject(frame)
	}
	section = parseObject(document["audio"])
	renditions, labels = parseObject(section["renditions"]), Sounds{}
	for name, text := range renditions {
		var l Label
		if json.Unmarshal(text, &l) == nil {
			labels[name] = NewLabel(l.Language, l.Role)
		}
	}
	return document, section, renditions, labels
}

// WithMain returns a catalog that names the main sound, unless a player would start with that anyway. If the catalog
// lacks the track, another in its language, or in none, takes its place.
func WithMain(frame []byte, main Main) []byte {
	document, section, _, labels := parseSound(frame)
	if _, listed := labels[main.Track]; !listed {
		want := Label{Language: main.Language}
		if same := labels.Named(want); len(same) > 0 {
			main.Track = same[0]
		} else if first := labels[labels.First()]; first == (Label{}) {
			return frame
		}
	}
	if len(labels) == 0 || labels.First() == main.Track {
		return frame
	}
	section["main"], _ = json.Marshal(main) // it has only strings
	return document.with("audio", section).encode()
}

// RenameSound gives rename the labels of a catalog's sound tracks. It returns a catalog that lists each key of the answer with the
// rendition that its value had, or not at all if there is none. Anything but a catalog is returned as it is.
func RenameSound(frame []byte, rename func(Sounds) map[string]string) []byte {
	document, section, own, labels := parseSound(frame)
	if own == nil {
		return frame
	}
	names := rename(labels)
	if len(names) == 0 {
		return frame
	}
	renamed := maps.Clone(own)
	for name, old := range names {
		renamed[name] = own[old]
	}
	maps.DeleteFunc(renamed, func(_ string, r json.RawMessage) bool { return r == nil })
	return document.with("audio", section.with("renditions", renamed)).encode()
}

// RenameCost is MergeCost for RenameSound.
func RenameCost(frame []byte) int { return parseCost(frame) }
