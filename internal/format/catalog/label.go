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

// RenameSound gives rename the labels of a catalog's sound tracks. It returns a catalog that lists each key of the answer with the
// rendition that its value had, or not at all if there is none. Anything but a catalog is returned as it is.
func RenameSound(frame []byte, rename func(map[string]Label) map[string]string) []byte {
	if len(frame) > maxMerged {
		return frame
	}
	document := parseObject(frame)
	section := parseObject(document["audio"])
	own := parseObject(section["renditions"])
	if own == nil {
		return frame
	}
	labels := map[string]Label{}
	for name, text := range own {
		var l Label
		if json.Unmarshal(text, &l) == nil {
			labels[name] = NewLabel(l.Language, l.Role)
		}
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
