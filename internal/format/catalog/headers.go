package catalog

import "github.com/hitless/hitless/internal/format/fmp4"

const (
	maxHeaders    = 8       // that Headers remembers
	maxHeaderSize = 4 << 10 // a sound track's takes under 1 KiB
)

// Headers reads the label in a group's own header, which hitless publish puts in the first frame.
// It parses each header once. The zero value is ready.
type Headers struct{ labels map[string]*Label }

// Label reports false for a group that has no header, or is not of sound.
func (h *Headers) Label(firstFrame []byte) (Label, bool) {
	header := fmp4.InitOf(firstFrame)
	if header == nil || len(header) > maxHeaderSize {
		return Label{}, false
	}
	label, known := h.labels[string(header)]
	if !known {
		if h.labels == nil || len(h.labels) == maxHeaders {
			h.labels = map[string]*Label{}
		}
		if r, _ := OfGroup(firstFrame); r.SampleRate > 0 {
			label = new(r.Label())
		}
		h.labels[string(header)] = label
	}
	if label == nil {
		return Label{}, false
	}
	return *label, true
}
