package hls

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// header is a rendition with its initialization segment parsed.
type header struct {
	catalog.Rendition
	mp4    *fmp4.Track
	format string
	family string // of its codec, which a player cannot change
	// id comes from what a decoder is set up with and how its picture is shown, not from the bytes,
	// so it is the same for both encoders of a like pair.
	id string
}

func newHeader(r catalog.Rendition) (*header, error) {
	mp4, err := r.MP4()
	if err != nil {
		return nil, err
	}
	h := &header{Rendition: r, mp4: mp4, format: r.Format(), family: fmt.Sprintf("%T", mp4.Codec)}
	sum := sha256.Sum256(append(fmt.Append(nil, h.format, r.Codec, r.Width, r.Height, mp4.ID), mp4.Display...))
	h.id = fmt.Sprintf("%x", sum[:4])
	return h, nil
}

func describe(init []byte) (*header, error) {
	r, err := catalog.Describe(init)
	if err != nil {
		return nil, err
	}
	return newHeader(r)
}

// mpegCodec stands for MP2 and MP3, whose players both take silence in MP2.
const mpegCodec = "mpeg"

// silentHeader returns that of a sound track which no source has, if its entry says enough to make silence.
func silentHeader(t lineup.Track, timescale uint32) (*header, error) {
	mp4 := &fmp4.Track{ID: 1, Timescale: cmp.Or(timescale, 48_000), Language: t.Language}
	switch {
	case t.Codec == mpegCodec:
		mp4.Codec = &codecs.MPEG1Audio{SampleRate: t.SampleRate, ChannelCount: t.Channels}
	case t.Codec == "opus" && t.Channels > 0 && t.Channels <= 2:
		mp4.Codec = &codecs.Opus{ChannelCount: t.Channels}
	case t.Codec == "aac" && t.SampleRate > 0 && t.Channels > 0:
		layout := uint8(min(t.Channels, 7)) // 7 stands for 7.1
		mp4.Codec = &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: t.SampleRate, ChannelConfig: layout}}
	default:
		return nil, refusal{http.StatusNotFound, "no source has this track, and the line-up gives no format in which silence could stand in for it"}
	}
	init, err := fmp4.Init(mp4)
	if err != nil {
		return nil, err
	}
	return describe(init)
}

// videoRange returns the picture's transfer function, by the name that HLS gives it.
func (h *header) videoRange() string {
	const pq, hlg = 16, 18 // in ITU-T H.273
	var transfer uint8
	switch c := h.mp4.Codec.(type) {
	case *codecs.H264:
		if sps := new(h264.SPS); sps.Unmarshal(c.SPS) == nil && sps.VUI != nil {
			transfer = sps.VUI.TransferCharacteristics
		}
	case *codecs.H265:
		if sps := new(h265.SPS); sps.Unmarshal(c.SPS) == nil && sps.VUI != nil {
			transfer = sps.VUI.TransferCharacteristics
		}
	case *codecs.AV1:
		if sequence := new(av1.SequenceHeader); sequence.Unmarshal(c.SequenceHeader) == nil {
			transfer = uint8(sequence.ColorConfig.TransferCharacteristics)
		}
	}
	return cmp.Or(map[uint8]string{pq: "PQ", hlg: "HLG"}[transfer], "SDR")
}
