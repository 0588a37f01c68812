package elementary

import (
	"encoding/binary"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

const opusRate = 48_000

// opusLayouts has the mapping's family and its table for each count of channels (RFC 7845, 5.1.1).
var opusLayouts = []string{
	1: "\x00", "\x00", "\x01\x02\x01\x00\x02\x01", "\x01\x02\x02\x00\x01\x02\x03", "\x01\x03\x02\x00\x04\x01\x02\x03", "\x01\x04\x02\x00\x04\x01\x02\x03\x05",
	"\x01\x04\x03\x00\x04\x01\x02\x03\x05\x06", "\x01\x05\x03\x00\x06\x01\x02\x03\x04\x05\x07",
}

// OpusHeader returns the identification header for the usual layout of some channels, or "" if they have none.
func OpusHeader(channels byte) string {
	if channels == 0 || int(channels) >= len(opusLayouts) {
		return ""
	}
	return "OpusHead\x01" + string([]byte{channels}) + "\x00\x00\x80\xbb\x00\x00\x00\x00" + opusLayouts[channels]
}

func describeOpus(header []byte) (*fmp4.Description, error) {
	var h opus.IDHeader
	if err := h.Unmarshal(header); err != nil {
		return nil, fmt.Errorf("reading Opus's header: %w", err)
	}
	// These are little-endian, and the library reads them backwards.
	preSkip, gain := binary.LittleEndian.Uint16(header[10:]), binary.LittleEndian.Uint16(header[16:])
	box := binary.BigEndian.AppendUint16([]byte{0, h.ChannelCount}, preSkip)
	box = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(box, opusRate), gain)
	box = append(append(box, h.ChannelMappingFamily), h.ChannelMappingTable...)
	return &fmp4.Description{Codec: &codecs.Opus{ChannelCount: int(h.ChannelCount)}, Opus: box}, nil
}
