// Package health is the record that an ingress keeps of each of its sources, and that
// every relay holds a copy of. A record changes only when the source's condition does.
package health

import "encoding/json"

// Record is the condition of one source. One with no tracks says nothing: the source
// has no catalog and declares none, or its record has not reached this relay.
type Record struct {
	Tracks []Track `json:"tracks"` // sorted by name
}

// Track is one track that a source's catalog lists, or that it declares.
type Track struct {
	Name string `json:"name"`
	// Format is what a player's decoder is set up for, such as "AAC 48000 Hz 2 ch".
	// It is empty for a track that is not in the catalog.
	Format string `json:"format,omitempty"`
	// Stalled: it has lately finished no group that a viewer could still be given.
	Stalled bool `json:"stalled,omitempty"`
	// Guessed: the source doesn't declare the track's timing, so the ingress estimates it.
	Guessed bool `json:"guessed,omitempty"`
	// Contradicted: its frames don't keep to what the source declared.
	Contradicted bool `json:"contradicted,omitempty"`
}

// Encode returns the record as relays pass it on, which is "" if it has no tracks.
func (r Record) Encode() string {
	if len(r.Tracks) == 0 {
		return ""
	}
	b, _ := json.Marshal(r) // strings and booleans can't fail
	return string(b)
}

// Decode undoes Encode. Fields from newer relays are ignored, and a record that can't be read says nothing.
func Decode(encoded string) Record {
	var r Record
	if json.Unmarshal([]byte(encoded), &r) != nil {
		return Record{}
	}
	return r
}
