package catalog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/fmp4"
)

// Add lists t as a CMAF rendition and returns the name of its track: "video",
// "video1" and so on, or the same with "audio". Players will buffer for jitter.
func (c *Catalog) Add(t *fmp4.Track, jitter time.Duration) (string, error) {
	if err := checkLayout(t.Codec); err != nil {
		return "", err
	}
	segment, err := fmp4.Init(t)
	if err != nil {
		return "", err
	}
	r := Rendition{Container: Container{Kind: CMAF, Init: segment}, Jitter: jitter.Milliseconds()}
	if err := r.describe(t.Codec); err != nil {
		return "", err
	}
	section, name := &c.Audio, "audio"
	if t.Codec.IsVideo() {
		section, name = &c.Video, "video"
	}
	if n := len(section.Renditions); n > 0 {
		name += strconv.Itoa(n)
	} else {
		section.Renditions = map[string]Rendition{}
	}
	section.Renditions[name] = r
	return name, nil
}

// checkLayout refuses sound whose channels need a map, which fmp4.Init doesn't write.
func checkLayout(codec codecs.Codec) error {
	switch c := codec.(type) {
	case *codecs.Opus:
		if c.ChannelCount > 2 {
			return fmt.Errorf("audio in Opus with %d channels is not supported; give ffmpeg -ac 2, or -c:a aac -channel_layout 5.1", c.ChannelCount)
		}
	case *codecs.MPEG4Audio:
		if c.Config.ChannelConfig == 0 {
			return errors.New("audio in AAC with a layout of its own, such as 5.1(side) or quad, is not supported; " +
				"give ffmpeg -c:a aac with -channel_layout 5.1 or -ac 2")
		}
	}
	return nil
}

func (r *Rendition) describe(codec codecs.Codec) error {
	switch c := codec.(type) {
	case *codecs.H264:
		var sps h264.SPS
		if err := sps.Unmarshal(c.SPS); err != nil {
			return fmt.Errorf("reading the H.264 parameters: %w", err)
		}
		r.Codec, r.Width, r.Height = fmt.Sprintf("avc1.%x", c.SPS[1:4]), sps.Width(), sps.Height()
		return r.describeFrom("avc1", "avcC")
	case *codecs.H265:
		var sps h265.SPS
		if err := sps.Unmarshal(c.SPS); err != nil {
			return fmt.Errorf("reading the H.265 parameters: %w", err)
		}
		r.Codec, r.Width, r.Height = hevcCodec(h264.EmulationPreventionRemove(c.SPS)), sps.Width(), sps.Height()
		return r.describeFrom("hvc1", "hvcC")
	case *codecs.AV1:
		var h av1.SequenceHeader
		if err := h.Unmarshal(c.SequenceHeader); err != nil {
			return fmt.Errorf("reading the AV1 parameters: %w", err)
		}
		tier := 'M'
		if h.SeqTier[0] {
			tier = 'H'
		}
		r.Codec = fmt.Sprintf("av01.%d.%02d%c.%02d", h.SeqProfile, h.SeqLevelIdx[0], tier, h.ColorConfig.BitDepth)
		r.Width, r.Height = h.Width(), h.Height()
		return nil
	case *codecs.MPEG4Audio:
		config, err := c.Config.Marshal()
		r.Codec, r.Description = fmt.Sprintf("mp4a.40.%d", c.Config.Type), hex.EncodeToString(config)
		r.SampleRate, r.Channels = c.Config.SampleRate, int(c.Config.ChannelConfig)
		if r.Channels == 7 { // the one configuration that is not a count: 7.1
			r.Channels = 8
		}
		return err
	case *codecs.Opus:
		r.Codec, r.SampleRate, r.Channels = "opus", 48000, c.ChannelCount
		return nil
	}
	name := strings.TrimPrefix(fmt.Sprintf("%T", codec), "*codecs.")
	if codec.IsVideo() {
		return fmt.Errorf("%s video is not supported; give ffmpeg -c:v libx264, or encode H.265 or AV1", name)
	}
	return fmt.Errorf("%s audio is not supported; give ffmpeg -c:a aac or -c:a libopus", name)
}

// describeFrom copies the decoder configuration out of the initialization segment.
func (r *Rendition) describeFrom(entry, config string) error {
	var path mp4.BoxPath
	for _, name := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd", entry, config} {
		path = append(path, mp4.StrToBoxType(name))
	}
	boxes, err := mp4.ExtractBox(bytes.NewReader(r.Container.Init), nil, path)
	if err != nil || len(boxes) == 0 {
		return errors.Join(fmt.Errorf("the MP4 header has no %s box", config), err)
	}
	box := boxes[0]
	r.Description = hex.EncodeToString(r.Container.Init[box.Offset+box.HeaderSize : box.Offset+box.Size])
	return nil
}

// hevcCodec spells the profile, tier and level of a valid, unescaped SPS as
// ISO/IEC 14496-15 annex E does, such as "hvc1.1.6.L93.90".
func hevcCodec(sps []byte) string {
	general := sps[3:15]
	var compatible uint32
	for _, b := range general[1:5] {
		compatible = compatible<<8 | uint32(b)
	}
	var codec strings.Builder
	fmt.Fprintf(&codec, "hvc1.%s%d.%X.%c%d", []string{"", "A", "B", "C"}[general[0]>>6], general[0]&0x1f,
		bits.Reverse32(compatible), "LH"[general[0]>>5&1], general[11])
	for _, b := range bytes.TrimRight(general[5:11], "\x00") {
		fmt.Fprintf(&codec, ".%02X", b)
	}
	return codec.String()
}
