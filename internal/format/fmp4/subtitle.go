package fmp4

import (
	"bytes"
	"encoding/binary"
	"time"
)

// Subtitle says what one of a picture's streams of subtitles shows from some time on, which may be nothing.
type Subtitle struct {
	Name string // of the stream, as the catalog lists it
	At   time.Duration
	Text string // in UTF-8, with a newline between rows
}

const subtitleTag = "hsub"

// WithSubtitle returns a fragment followed by s, in a box that players skip. It goes after any run.
// The box holds "hsub", the time in ns in 8 bytes, the name, a zero byte and the text.
func WithSubtitle(fragment []byte, s Subtitle) []byte {
	return append(fragment, makeBox("skip", binary.BigEndian.AppendUint64([]byte(subtitleTag), uint64(s.At)), []byte(s.Name+"\x00"+s.Text))...)
}

// SubtitlesOf returns what WithSubtitle put in a frame.
func SubtitlesOf(frame []byte) (all []Subtitle) {
	for _, b := range splitBoxes(frame) {
		if body, ok := bytes.CutPrefix(b.body, []byte(subtitleTag)); ok && b.kind == "skip" && len(body) > 8 {
			name, text, _ := bytes.Cut(body[8:], []byte{0})
			all = append(all, Subtitle{string(name), time.Duration(binary.BigEndian.Uint64(body)), string(text)})
		}
	}
	return all
}
