package tsout

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// The ids of PES packets (ITU-T H.222.0, table 2-22).
const privateID, soundID, pictureID = 0xbd, 0xc0, 0xe0

// A coding is how MPEG-TS carries a codec. Where DVB and ATSC differ, it is DVB's way.
type coding struct {
	entry
	frame func(fmp4.Sample) ([]byte, error)
}

func codingOf(t *fmp4.Track, label catalog.Label) (coding, error) {
	const ac3Tag, eac3Tag, extensionTag, opusExtension = 0x6a, 0x7a, 0x7f, 0x80
	c := coding{frame: func(s fmp4.Sample) ([]byte, error) { return s.Data, nil }}
	switch codec := t.Codec.(type) {
	case *codecs.H264:
		return coding{entry{kind: 0x1b, id: pictureID}, annexB([]byte{byte(h264.NALUTypeAccessUnitDelimiter), 0xf0}, 0x1f)}, nil
	case *codecs.H265:
		return coding{entry{kind: 0x24, id: pictureID}, annexB([]byte{byte(h265.NALUType_AUD_NUT) << 1, 1, 0x50}, 0x7e)}, nil
	case *codecs.MPEG4Audio:
		c = coding{entry{kind: 0x0f, id: soundID}, func(s fmp4.Sample) ([]byte, error) { return fmp4.ADTS(codec, s.Data) }}
		if _, err := c.frame(fmp4.Sample{Data: []byte{0}}); err != nil {
			return c, fmt.Errorf("ADTS cannot describe its AAC: %w", err)
		}
	case *codecs.MPEG1Audio:
		if c.entry = (entry{kind: 0x03, id: soundID}); codec.SampleRate < 32_000 {
			c.kind = 0x04
		}
	case *codecs.AC3:
		c.entry = private(registration("AC-3") + descriptor(ac3Tag, "\x00"))
	case *codecs.EAC3:
		c.entry = private(registration("EAC3") + descriptor(eac3Tag, "\x00"))
	case *codecs.Opus:
		if codec.ChannelCount > 2 {
			return c, errors.New("only mono and stereo Opus are sent as MPEG-TS")
		}
		c = coding{private(registration("Opus") + descriptor(extensionTag, string([]byte{opusExtension, byte(codec.ChannelCount)}))), opusUnit}
	default:
		return c, fmt.Errorf("MPEG-TS cannot carry its codec, %s", t.Entry)
	}
	c.descriptors += labelDescriptors(label)
	return c, nil
}

func private(descriptors string) entry {
	return entry{kind: privateType, id: privateID, descriptors: descriptors}
}

func labelDescriptors(l catalog.Label) string {
	const languageTag = 0x0a
	if l == (catalog.Label{}) {
		return ""
	}
	kind := map[string]byte{catalog.HearingImpaired: 2, catalog.Description: 3}[l.Role]
	return descriptor(languageTag, languageCode(l.Language)+string([]byte{kind}))
}

func languageCode(language string) string {
	if len(language) != 3 {
		return "und"
	}
	return language
}

// annexB frames pictures. Each must begin with a delimiter, whose type is in some bits of its first byte.
func annexB(delimiter []byte, typeBits byte) func(fmp4.Sample) ([]byte, error) {
	return func(s fmp4.Sample) ([]byte, error) {
		units := slices.DeleteFunc(fmp4.SplitUnits(s.SelfContained().Data), func(u []byte) bool { return len(u) == 0 })
		if len(units) == 0 {
			return nil, errors.New("a picture is damaged")
		}
		if units[0][0]&typeBits != delimiter[0] {
			units = slices.Insert(units, 0, delimiter)
		}
		return h264.AnnexB(units).Marshal()
	}
}

func opusUnit(s fmp4.Sample) ([]byte, error) {
	u := substructs.OpusAccessUnit{ControlHeader: substructs.OpusControlHeader{PayloadSize: len(s.Data)}, Packet: s.Data}
	b := make([]byte, u.MarshalSize())
	_, err := u.MarshalTo(b)
	return b, err
}
