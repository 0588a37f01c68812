package fmp4

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Description is what is known of a stream that came with no MP4 header.
type Description struct {
	ID, Timescale  uint32
	Codec          codecs.Codec
	Language, Role string

	Pixel   [2]uint32 // the shape of a pixel, if it is stated
	Colours *Colours
	// Opus is the body of a dOps box, in place of the one for plain mono or stereo.
	Opus []byte
}

// Colours are a picture's code points, as in ITU-T H.273.
type Colours struct {
	Primaries, Transfer, Matrix uint8
	FullRange                   bool
}

// NewTrack returns the track that ParseInit would for a header with that description.
func NewTrack(d Description) (*Track, error) {
	segment, err := Init(&Track{ID: d.ID, Timescale: d.Timescale, Codec: d.Codec})
	if err != nil {
		return nil, err
	}
	trak := rewriteBoxes(findBox(segment, "moov", "trak"), func(stsd []byte) []byte {
		return makeBox("stsd", stsd[:stsdFields], d.complete(splitBoxes(stsd[stsdFields:])[0]))
	}, stsdPath...)
	if len(d.Language) == 3 {
		letters := [3]byte{d.Language[0] & 0x1f, d.Language[1] & 0x1f, d.Language[2] & 0x1f}
		trak = rewriteBoxes(trak, func([]byte) []byte { return encodeBox(&mp4.Mdhd{Timescale: d.Timescale, Language: letters}) }, "mdia", "mdhd")
	}
	trak = rewriteBoxes(trak, func(body []byte) []byte {
		width := body[len(body)-8:] // as it is shown, and in fixed point
		if w := uint64(binary.BigEndian.Uint32(width)) * uint64(d.Pixel[0]) / uint64(max(d.Pixel[1], 1)); w > 0 && w < 1<<32 {
			binary.BigEndian.PutUint32(width, uint32(w))
		}
		return makeBox("tkhd", body)
	}, "tkhd")
	trak = append(trak, roleBox(d.Role)...)
	return parseTrack(trak, splitBoxes(findBox(trak, stsdPath...)[stsdFields:]), d.Codec.IsVideo(), 0)
}

// complete returns the library's sample entry with what that leaves out or makes up.
func (d Description) complete(entry box) []byte {
	size := audioFields
	if d.Codec.IsVideo() {
		size = visualFields
	}
	boxes := rewriteBoxes(entry.body[size:], removeBox, "btrt")
	if c, ok := d.Codec.(*codecs.H265); ok {
		// The library leaves the escapes in the profile's flags, and the tier out.
		boxes = rewriteBoxes(boxes, func(config []byte) []byte {
			const general = 12 // bytes of profile, tier and level
			config = slices.Clone(config)
			copy(config[1:1+general], h264.EmulationPreventionRemove(c.SPS)[3:])
			return makeBox("hvcC", config)
		}, "hvcC")
	}
	if d.Opus != nil {
		boxes = makeBox("dOps", d.Opus)
	}
	if c := d.Colours; c != nil {
		boxes = append(boxes, encodeBox(&mp4.Colr{ColourType: [4]byte([]byte("nclx")), FullRangeFlag: c.FullRange,
			ColourPrimaries: uint16(c.Primaries), TransferCharacteristics: uint16(c.Transfer), MatrixCoefficients: uint16(c.Matrix)})...)
	}
	if d.Pixel[0] > 0 && d.Pixel[1] > 0 {
		boxes = append(boxes, makeBox("pasp", binary.BigEndian.AppendUint32(nil, d.Pixel[0]), binary.BigEndian.AppendUint32(nil, d.Pixel[1]))...)
	}
	return makeBox(entry.kind, entry.body[:size], boxes)
}

// The roles of a sound track that is not the programme's main sound.
const (
	AudioDescription = "description"
	Commentary       = "commentary"
	HearingImpaired  = "hearing-impaired"
)

// roleScheme begins the body of a kind box that has one of DASH's roles.
const roleScheme = "\x00\x00\x00\x00urn:mpeg:dash:role:2011\x00"

var dashRoles = map[string]string{AudioDescription: "description", Commentary: "commentary", HearingImpaired: "enhanced-audio-intelligibility"}

func roleBox(role string) []byte {
	if dashRoles[role] == "" {
		return nil
	}
	return makeBox("udta", makeBox("kind", []byte(roleScheme+dashRoles[role]+"\x00")))
}

// readRole returns the first role that the kind boxes of a trak box name, or "".
func readRole(trak []byte) string {
	for _, b := range splitBoxes(findBox(trak, "udta")) {
		for role, value := range dashRoles {
			if b.kind == "kind" && bytes.Equal(b.body, []byte(roleScheme+value+"\x00")) {
				return role
			}
		}
	}
	return ""
}
