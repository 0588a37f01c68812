// Package elementary turns an encoder's elementary streams into MP4 samples. It finds pictures and blocks of sound in
// the bytes themselves, since a transport may cut them anywhere, and learns each track's description from them too.
//
// Nothing here fails: what cannot be read is left out, and the next picture is marked as following a loss.
package elementary

import (
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Codec is how a stream is coded and framed.
type Codec int

// The codecs that are carried.
const (
	H264 Codec = iota + 1
	H265
	AAC  // in ADTS, where it comes as bytes
	LATM // AAC in LOAS
	Opus
	AC3 // either this or EAC3 takes both
	EAC3
	MPEGAudio // MP2 and MP3
)

func (c Codec) String() string {
	return [...]string{"", "H.264", "H.265", "AAC", "AAC in LATM", "Opus", "AC-3", "E-AC-3", "MPEG audio"}[c]
}

// IsVideo reports whether the codec is of pictures.
func (c Codec) IsVideo() bool { return c == H264 || c == H265 }

// Rate is how many ticks a second the times given to this package have.
const Rate = 90_000

// Stamp is the times that a transport gives to the next picture or block of sound that begins.
type Stamp struct {
	PTS, DTS int64
	Valid    bool
}

// Stream says what one stream is, and where its samples go.
type Stream struct {
	Codec          Codec
	ID             uint32 // for its fmp4.Track
	Language, Role string
	// Emit takes each sample, and may keep it. Its Track changes only when the description does.
	Emit func(fmp4.Sample)
	// Warn is told why the stream cannot be carried as it now is, each time that shows.
	Warn func(error)
}

func (s Stream) describe(d fmp4.Description) (*fmp4.Track, error) {
	d.ID, d.Language, d.Role = s.ID, s.Language, s.Role
	return fmp4.NewTrack(d)
}
