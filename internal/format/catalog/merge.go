package catalog

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
)

// maxMerged bounds the work of a merge. A rendition takes about 1.5 KB, and a channel has 64 tracks at most.
const maxMerged = 128 << 10

// Merge returns the catalog of a channel whose tracks may come from different sources. It
// is the first of the sources' catalogs, with the tracks that only the others have. A track
// is described by the catalog whose index supplier gives, if that is not -1 and it has the track.
//
// Fields that this package doesn't know are kept. If nothing changes, or the first is no
// catalog, Merge returns the first as it is.
func Merge(frames [][]byte, supplier func(track string) int) []byte {
	if alike(frames) {
		return frames[0]
	}
	documents := make([]object, len(frames))
	for i, frame := range frames {
		if len(frame) <= maxMerged {
			documents[i] = parseObject(frame)
		}
	}
	if documents[0] == nil {
		return frames[0]
	}
	changed := false
	for _, kind := range []string{"video", "audio", "cues", "text"} {
		section := parseObject(documents[0][kind])
		own, merged := parseObject(section["renditions"]), object{}
		for i, document := range documents {
			for name, r := range parseObject(parseObject(document[kind])["renditions"]) {
				if merged[name] == nil || supplier(name) == i {
					merged[name] = r
				}
			}
		}
		if !maps.EqualFunc(own, merged, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }) {
			changed = true
			documents[0] = documents[0].with(kind, section.with("renditions", merged))
		}
	}
	if !changed {
		return frames[0]
	}
	return documents[0].encode()
}

// object is a JSON object whose values are left as they were written.
type object map[string]json.RawMessage

// parseObject returns nil for anything but an object.
func parseObject(text []byte) object {
	var o object
	if json.Unmarshal(text, &o) != nil {
		return nil
	}
	return o
}

func (o object) with(key string, value object) object {
	next := object{}
	maps.Copy(next, o)
	next[key] = value.encode()
	return next
}

func (o object) encode() []byte {
	text, _ := json.Marshal(o) // its values have all been parsed or encoded, so this cannot fail
	return text
}

// alike is the rule, with like encoders, and costs no parsing.
func alike(frames [][]byte) bool {
	return !slices.ContainsFunc(frames, func(f []byte) bool { return !bytes.Equal(f, frames[0]) })
}

// MergeCost estimates Merge's work, in members of objects. A long text counts as several.
func MergeCost(frames [][]byte) (members int) {
	if alike(frames) {
		return 0
	}
	for _, f := range frames {
		members += parseCost(f)
	}
	return members
}

func parseCost(frame []byte) int {
	if len(frame) > maxMerged {
		return 0
	}
	return bytes.Count(frame, []byte(":")) + len(frame)/64
}
