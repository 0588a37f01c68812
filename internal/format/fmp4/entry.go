package fmp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Sizes of the fields that come before a sample entry's boxes, and where a visual
// one has its width and height (ISO/IEC 14496-12, 12.1.3 and 12.2.3).
const (
	visualFields = 78
	audioFields  = 28
	widthAt      = 24
	heightAt     = 26
	// An audio entry has its count of channels here, and the whole part of its sample rate.
	channelsAt, sampleRateAt = 16, 24
)

// aacObjectTypes are the values of an esds box that mean AAC: MPEG-4 audio, and MPEG-2's three profiles.
var aacObjectTypes = []byte{0x40, 0x66, 0x67, 0x68}

// layerObjectTypes are those that mean MPEG-2's and MPEG-1's layers, such as MP2 and MP3.
var layerObjectTypes = []byte{0x69, 0x6b}

const (
	headerAdvice = "give ffmpeg -f mp4 with delay_moov in its -movflags, and -bsf:a aac_adtstoasc if it copies AAC"
	videoAdvice  = "give ffmpeg -c:v libx264, or encode H.265 or AV1"
	audioAdvice  = "give ffmpeg -c:a aac or -c:a libopus"
)

// readEntry learns the track's codec from its sample entry. It returns the entry as it is
// to be passed on: whole, but without bitrates, in which like encoders differ.
func (t *Track) readEntry(entry box, video bool) ([]byte, error) {
	size, kind, advice := audioFields, "audio", audioAdvice
	if video {
		size, kind, advice = visualFields, "video", videoAdvice
	}
	if len(entry.body) < size {
		return nil, fmt.Errorf("its sample entry %q is cut short", entry.kind)
	}
	fields, boxes := entry.body[:size], entry.body[size:]
	if t.Entry = entry.kind; video {
		t.Width, t.Height = int(binary.BigEndian.Uint16(fields[widthAt:])), int(binary.BigEndian.Uint16(fields[heightAt:]))
		t.Display = t.display(boxes)
	} else {
		fields, boxes = fromQuickTime(fields, boxes)
	}
	var err error
	switch t.Entry {
	case "avc1", "avc3":
		err = t.readH264(findBox(boxes, "avcC"))
	case "hvc1", "hev1":
		err = t.readH265(findBox(boxes, "hvcC"))
	case "av01":
		t.Config, t.Codec = findBox(boxes, "av1C"), &codecs.AV1{}
		err = decodeBox(t.Config, &mp4.Av1C{})
	case "mp4a":
		boxes, err = t.readMPEGAudio(fields, boxes)
	case "ac-3", "ec-3":
		err = t.readDolby(boxes)
	case "Opus":
		var config mp4.DOps
		t.Config = findBox(boxes, "dOps")
		err = decodeBox(t.Config, &config)
		t.Codec = &codecs.Opus{ChannelCount: int(config.OutputChannelCount)}
	}
	if err != nil {
		return nil, fmt.Errorf("%s in %q: %w; %s", kind, entry.kind, err, headerAdvice)
	}
	if t.Codec == nil || t.Codec.IsVideo() != video {
		return nil, fmt.Errorf("this %s (%q) is not supported; %s", kind, entry.kind, advice)
	}
	// When ffmpeg copies a stream, it writes here the rate of the first few samples, which
	// is no guide. A rate that was asked of an encoder is a round number.
	var rates mp4.Btrt
	if decodeBox(findBox(boxes, "btrt"), &rates) == nil && rates.MaxBitrate%1000 == 0 {
		t.Bitrate = int64(rates.MaxBitrate)
	}
	return makeBox(t.Entry, fields, rewriteBoxes(boxes, removeBox, "btrt")), nil
}

// fromQuickTime returns a sound entry as MP4 has it. QuickTime's later versions have more fields, and may keep the codec's box inside another.
func fromQuickTime(fields, boxes []byte) (_, _ []byte) {
	const versionAt, bitsAt, rateAt2, channelsAt2 = 8, 18, 4, 12 // the last two are among the fields of version 2
	version := binary.BigEndian.Uint16(fields[versionAt:])
	more := map[uint16]int{1: 16, 2: 36}[version]
	if more == 0 || len(boxes) < more {
		return fields, boxes
	}
	for _, b := range slices.Concat(splitBoxes(findBox(boxes[more:], "wave")), splitBoxes(boxes[more:])) {
		if b.kind != "esds" && b.kind != "dac3" && b.kind != "dec3" {
			continue
		}
		channels, rate := binary.BigEndian.Uint16(fields[channelsAt:]), binary.BigEndian.Uint16(fields[sampleRateAt:])
		if version == 2 {
			channels = uint16(binary.BigEndian.Uint32(boxes[channelsAt2:]))
			rate = uint16(min(max(math.Float64frombits(binary.BigEndian.Uint64(boxes[rateAt2:])), 0), math.MaxUint16))
		}
		plain := make([]byte, audioFields)
		copy(plain, fields[:versionAt])
		binary.BigEndian.PutUint16(plain[channelsAt:], channels)
		binary.BigEndian.PutUint16(plain[bitsAt:], 16)
		binary.BigEndian.PutUint16(plain[sampleRateAt:], rate)
		return plain, makeBox(b.kind, b.body)
	}
	return fields, boxes
}

// display spells out what a visual sample entry's boxes and the track's header say beyond square
// pixels, upright, in the colours of BT.709. Players assume those, so encoders may leave them unsaid.
func (t *Track) display(boxes []byte) (text string) {
	const one = 1 << 16 // in the header's fixed point
	if w, h := int(t.tkhd.Width/one), int(t.tkhd.Height/one); w != 0 && (w != t.Width || h != t.Height) {
		text += fmt.Sprintf(" size %dx%d", w, h)
	}
	if pixel := findBox(boxes, "pasp"); len(pixel) == 8 && !bytes.Equal(pixel[:4], pixel[4:]) {
		text += fmt.Sprintf(" pixels %.3f", float64(binary.BigEndian.Uint32(pixel))/float64(binary.BigEndian.Uint32(pixel[4:])))
	}
	if m := t.tkhd.Matrix; m != [9]int32{} && [4]int32{m[0], m[1], m[3], m[4]} != [4]int32{one, 0, 0, one} {
		text += fmt.Sprint(" matrix ", m)
	}
	const bt709, unspecified = 1, 2
	if c := new(mp4.Colr); decodeBox(findBox(boxes, "colr"), c) == nil {
		codes := []uint16{c.ColourPrimaries, c.TransferCharacteristics, c.MatrixCoefficients}
		if c.FullRangeFlag || slices.ContainsFunc(codes, func(code uint16) bool { return code != bt709 && code != unspecified }) {
			text += fmt.Sprint(" colours ", codes, c.FullRangeFlag)
		}
	}
	return text
}

func (t *Track) readH264(body []byte) error {
	// Only the parameter sets are read. Encoders disagree about what follows them.
	const countAt = 5
	if len(body) <= countAt+1 {
		return errors.New("it has no decoder configuration")
	}
	rest := body[countAt:]
	for _, mask := range []byte{0x1f, 0xff} { // the count of the SPSs, and that of the PPSs
		var ok bool
		if len(rest) > 0 {
			rest, ok = t.readSets(rest[1:], int(rest[0]&mask))
		}
		if !ok {
			return errSetsCutShort
		}
	}
	t.Config, t.Codec = body, &codecs.H264{SPS: t.firstSet(h264Type, byte(h264.NALUTypeSPS)), PPS: t.firstSet(h264Type, byte(h264.NALUTypePPS))}
	return checkLengthSize(body[countAt-1])
}

func (t *Track) readH265(body []byte) error {
	const countAt = 22
	if len(body) <= countAt {
		return errors.New("it has no decoder configuration")
	}
	rest := body[countAt+1:]
	for range body[countAt] { // an array for each type of unit
		var ok bool
		if len(rest) >= 3 {
			rest, ok = t.readSets(rest[3:], int(binary.BigEndian.Uint16(rest[1:])))
		}
		if !ok {
			return errSetsCutShort
		}
	}
	codec := &codecs.H265{
		VPS: t.firstSet(h265Type, byte(h265.NALUType_VPS_NUT)),
		SPS: t.firstSet(h265Type, byte(h265.NALUType_SPS_NUT)),
		PPS: t.firstSet(h265Type, byte(h265.NALUType_PPS_NUT)),
	}
	// The rest is text about the encoder, which need not come with every keyframe.
	t.sets = slices.DeleteFunc(t.sets, func(set []byte) bool { return h265Type(set[0]) > byte(h265.NALUType_PPS_NUT) })
	if t.Config, t.Codec = body, codec; codec.SPS != nil {
		t.Entry = "hvc1" // Apple's players take no other, and ffmpeg writes hev1 unless it is told
	}
	return checkLengthSize(body[countAt-1])
}

var errSetsCutShort = errors.New("its parameter sets are cut short")

// readSets reads n parameter sets, each after its length, and returns what follows them.
func (t *Track) readSets(data []byte, n int) (rest []byte, ok bool) {
	for range n {
		if len(data) < 2 {
			return nil, false
		}
		end := 2 + int(binary.BigEndian.Uint16(data))
		if end == 2 || end > len(data) {
			return nil, false
		}
		t.sets, data = append(t.sets, data[2:end]), data[end:]
	}
	return data, true
}

func (t *Track) firstSet(typeOf func(header byte) byte, want byte) []byte {
	for _, set := range t.sets {
		if typeOf(set[0]) == want {
			return set
		}
	}
	return nil
}

// checkLengthSize takes the byte whose low bits say how long the length of a NAL unit is.
// It must be the same for every source, or one could not take over from another.
func checkLengthSize(field byte) error {
	if size := field&3 + 1; size != 4 {
		return fmt.Errorf("its NAL units have lengths of %d bytes, not 4", size)
	}
	return nil
}

// readMPEGAudio returns the entry's boxes without bitrates. It sets no codec for one that is neither AAC nor a layer.
func (t *Track) readMPEGAudio(fields, boxes []byte) ([]byte, error) {
	var esds mp4.Esds
	if err := decodeBox(findBox(boxes, "esds"), &esds); err != nil {
		return nil, err
	}
	for _, d := range esds.Descriptors {
		switch {
		case d.ESDescriptor != nil:
			d.ESDescriptor.ESID = 0
		case d.DecoderConfigDescriptor != nil:
			c := d.DecoderConfigDescriptor
			if c.BufferSizeDB, c.MaxBitrate, c.AvgBitrate = 0, 0, 0; slices.Contains(layerObjectTypes, c.ObjectTypeIndication) {
				t.Codec = &codecs.MPEG1Audio{SampleRate: int(binary.BigEndian.Uint16(fields[sampleRateAt:])), ChannelCount: int(binary.BigEndian.Uint16(fields[channelsAt:]))}
			} else if !slices.Contains(aacObjectTypes, c.ObjectTypeIndication) {
				return boxes, nil
			}
		case d.Tag == mp4.DecSpecificInfoTag:
			t.Config = d.Data
		}
	}
	if t.Codec == nil {
		codec := new(codecs.MPEG4Audio)
		if err := codec.Config.Unmarshal(t.Config); err != nil {
			return nil, fmt.Errorf("reading its decoder configuration: %w", err)
		}
		t.Codec = codec
	}
	return rewriteBoxes(boxes, func([]byte) []byte { return encodeBox(&esds) }, "esds"), nil
}

// readDolby reads the rate and the channels of AC-3 or E-AC-3 (ETSI TS 102 366, annex F).
func (t *Track) readDolby(boxes []byte) error {
	config, modeAt := findBox(boxes, "dac3"), 3
	if t.Entry == "ec-3" {
		config, modeAt = findBox(boxes, "dec3"), 1
		config = config[min(2, len(config)):] // its first substream
	}
	if len(config) < 3 {
		return errors.New("it has no decoder configuration")
	}
	rate := ac3.SyncInfo{Fscod: config[0] >> 6}.SampleRate()
	channels := ac3.BSI{Acmod: config[1] >> modeAt & 7, LfeOn: config[1]>>(modeAt-1)&1 != 0}.ChannelCount()
	if t.Codec = (&codecs.AC3{SampleRate: rate, ChannelCount: channels}); t.Entry == "ec-3" {
		t.Codec = &codecs.EAC3{SampleRate: rate, ChannelCount: channels}
	}
	return nil
}

// PlaysInBrowsers reports whether the usual browsers all decode the track's sound, if it is sound.
func (t *Track) PlaysInBrowsers() bool {
	switch t.Codec.(type) {
	case *codecs.AC3, *codecs.EAC3, *codecs.MPEG1Audio:
		return false
	}
	return true
}
