package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// maxFramerate tells a frame rate from the clock rate that encoders give for a variable one.
const maxFramerate = 240

// Add lists t as a CMAF rendition and returns the name of its track: "video",
// "video1" and so on, or the same with "audio". Players will buffer for jitter.
func (c *Catalog) Add(t *fmp4.Track, jitter time.Duration) (string, error) {
	name := Numbered(t.Codec.IsVideo(), len(c.section(t).Renditions))
	return name, c.Put(name, t, jitter, nil, nil)
}

// Numbered returns the name of the track that has n of its kind before it.
func Numbered(video bool, n int) string {
	name := "audio"
	if video {
		name = "video"
	}
	if n > 0 {
		name += strconv.Itoa(n)
	}
	return name
}

// Put is Add for a track that has a name, and may have captions and subtitles.
func (c *Catalog) Put(name string, t *fmp4.Track, jitter time.Duration, captions, subtitles []string) error {
	segment, err := fmp4.Init(t)
	if err != nil {
		return err
	}
	r, err := Describe(segment)
	if err != nil {
		return err
	}
	r.Jitter, r.Bitrate, r.Captions, r.Subtitles = jitter.Milliseconds(), t.Bitrate, captions, subtitles
	section := c.section(t)
	if section.Renditions == nil {
		section.Renditions = map[string]Rendition{}
	}
	section.Renditions[name] = r
	return nil
}

// AddCues lists CueTrack.
func (c *Catalog) AddCues() {
	c.Cues.Renditions = map[string]Rendition{CueTrack: {Codec: CueTrack, Container: Container{Kind: Bare}}}
}

func (c *Catalog) section(t *fmp4.Track) *Section {
	if t.Codec.IsVideo() {
		return &c.Video
	}
	return &c.Audio
}

// OfGroup returns the rendition that a group's first frame says it belongs to, without jitter
// or bitrate. Groups from hitless publish say so, since a changed catalog travels on another
// track, and may come before or after the first group that it describes.
func OfGroup(firstFrame []byte) (Rendition, bool) {
	segment := fmp4.InitOf(firstFrame)
	if segment == nil {
		return Rendition{}, false
	}
	r, err := Describe(bytes.Clone(segment))
	return r, err == nil
}

// Describe returns the rendition of an initialization segment's first track.
func Describe(segment []byte) (Rendition, error) {
	r := Rendition{Container: Container{Kind: CMAF, Init: segment}}
	t, err := r.MP4()
	if err != nil {
		return r, err
	}
	r.Description, r.Language, r.Role, r.Width, r.Height = hex.EncodeToString(t.Config), t.Language, t.Role, t.Width, t.Height
	switch c := t.Codec.(type) {
	case *codecs.H264:
		r.Codec = fmt.Sprintf("%s.%x", t.Entry, t.Config[1:4])
		if sps := new(h264.SPS); sps.Unmarshal(c.SPS) == nil {
			r.setFramerate(sps.FPS())
		}
	case *codecs.H265:
		r.Codec = t.Entry + hevcProfile(t.Config[1:13])
		if sps := new(h265.SPS); sps.Unmarshal(c.SPS) == nil {
			r.setFramerate(sps.FPS())
		}
	case *codecs.AV1:
		r.Codec, r.Description = t.Entry+av1Profile(t.Config), "" // its keyframes have their own
	case *codecs.MPEG4Audio:
		// HE-AAC is a core at half the rate, and its second version makes stereo of a mono core.
		r.Codec = fmt.Sprintf("mp4a.40.%d", cmp.Or(c.Config.ExtensionType, c.Config.Type))
		r.SampleRate, r.Channels = cmp.Or(c.Config.ExtensionSampleRate, c.Config.SampleRate), int(c.Config.ChannelConfig)
		if c.Config.ExtensionType == mpeg4audio.ObjectTypePS && r.Channels == 1 {
			r.Channels = 2
		}
		switch r.Channels {
		case 0:
			return r, errors.New("audio in AAC with a layout of its own, such as 5.1(side) or quad, is not supported by browsers; " +
				"give ffmpeg -c:a aac with -channel_layout 5.1 or -ac 2")
		case 7: // the one configuration that is not a count: 7.1
			r.Channels = 8
		}
	case *codecs.AC3:
		r.Codec, r.SampleRate, r.Channels = t.Entry, c.SampleRate, c.ChannelCount
	case *codecs.EAC3:
		r.Codec, r.SampleRate, r.Channels = t.Entry, c.SampleRate, c.ChannelCount
	case *codecs.MPEG1Audio:
		r.Codec, r.SampleRate, r.Channels = "mp4a.6B", c.SampleRate, c.ChannelCount
	case *codecs.Opus:
		r.Codec, r.SampleRate, r.Channels, r.Description = "opus", 48000, c.ChannelCount, ""
		if r.Channels > 2 { // only a header can give the map of its channels
			r.Description = hex.EncodeToString(opusHead(t.Config))
		}
	}
	return r, nil
}

func (r *Rendition) setFramerate(rate float64) {
	if rate > 0 && rate <= maxFramerate {
		r.Framerate = math.Round(rate*1000) / 1000
	}
}

// hevcProfile spells the general profile, tier and level of an hvcC box as
// ISO/IEC 14496-15 annex E does, such as ".1.6.L93.90".
func hevcProfile(general []byte) string {
	var text strings.Builder
	fmt.Fprintf(&text, ".%s%d.%X.%c%d", []string{"", "A", "B", "C"}[general[0]>>6], general[0]&0x1f,
		bits.Reverse32(binary.BigEndian.Uint32(general[1:])), "LH"[general[0]>>5&1], general[11])
	for _, b := range bytes.TrimRight(general[5:11], "\x00") {
		fmt.Fprintf(&text, ".%02X", b)
	}
	return text.String()
}

// av1Profile spells the profile, level, tier and bit depth of an av1C box, such as ".0.04M.10".
func av1Profile(config []byte) string {
	highDepth, twelveBits := config[2]>>6&1, config[2]>>5&1
	return fmt.Sprintf(".%d.%02d%c.%02d", config[1]>>5, config[1]&0x1f, "MH"[config[2]>>7], 8+2*highDepth+2*twelveBits)
}

// opusHead returns the identification header of RFC 7845. A dOps box has the same fields in the other byte order.
func opusHead(dOps []byte) []byte {
	head := append([]byte("OpusHead\x01"), dOps[1])
	head = binary.LittleEndian.AppendUint16(head, binary.BigEndian.Uint16(dOps[2:]))
	head = binary.LittleEndian.AppendUint32(head, binary.BigEndian.Uint32(dOps[4:]))
	head = binary.LittleEndian.AppendUint16(head, binary.BigEndian.Uint16(dOps[8:]))
	return append(head, dOps[10:]...)
}
