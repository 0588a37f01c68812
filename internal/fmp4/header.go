package fmp4

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/abema/go-mp4"
)

// parseEncoderHeader is ParseInit for an encoder's own header, which it alters.
// Its errors say what to change in the encoder.
func parseEncoderHeader(header []byte) ([]*Track, error) {
	formats, err := blankOtherTracks(header)
	if err != nil {
		return nil, fmt.Errorf("reading the MP4 header: %w", err)
	}
	if len(formats) == 0 {
		return nil, errors.New("the MP4 has no video or audio")
	}
	tracks, err := ParseInit(header)
	switch {
	case errors.Is(err, errUnfragmented), err == nil && len(tracks) == len(formats):
		return tracks, err
	case err == nil:
		err = errors.New("a stream's format is unknown")
	}
	return nil, fmt.Errorf("%w; its streams are %s, and avc1, hvc1, hev1, av01, mp4a and Opus are supported. "+
		"Give ffmpeg -f mp4 with delay_moov in its -movflags, and -bsf:a aac_adtstoasc if it copies AAC", err, strings.Join(formats, ", "))
}

// blankOtherTracks turns the tracks of time codes, subtitles and data into
// padding. It returns the quoted formats of those that are left.
func blankOtherTracks(header []byte) (formats []string, err error) {
	r := bytes.NewReader(header)
	traks, err := mp4.ExtractBox(r, nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak()})
	if err != nil {
		return nil, err
	}
	// field returns the four letters that lie at an offset in the body of a box.
	field := func(trak *mp4.BoxInfo, offset uint64, path ...mp4.BoxType) string {
		boxes, err := mp4.ExtractBox(r, trak, path)
		if err != nil || len(boxes) == 0 {
			return ""
		}
		rest := header[min(boxes[0].Offset+boxes[0].HeaderSize+offset, uint64(len(header))):]
		return string(rest[:min(4, len(rest))])
	}
	for _, trak := range traks {
		if handler := field(trak, 8, mp4.BoxTypeMdia(), mp4.BoxTypeHdlr()); handler != "vide" && handler != "soun" {
			copy(header[trak.Offset+4:], "free")
			continue
		}
		formats = append(formats, fmt.Sprintf("%q", field(trak, 12, mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), mp4.BoxTypeStsd())))
	}
	return formats, nil
}
