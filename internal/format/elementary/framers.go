package elementary

import (
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// frameHead is as many bytes as any header needs to show its frame's size, but for Opus's.
const frameHead = 8

// framer knows the frames of one codec of sound.
type framer interface {
	// size returns that of the frame which b begins with, or 0 if it begins none. It is over len(b) if more must come to tell.
	// If final, no more will.
	size(b []byte, final bool) int
	read(whole []byte) (frame, error)
}

// frame is what one frame holds.
type frame struct {
	layout  *fmp4.Layout // if its header states one
	codec   codecs.Codec // nil if the frame doesn't say
	blocks  [][]byte
	samples int // in each block; 0 if the codec and the block tell
}

// adts is AAC's usual framing (ISO/IEC 14496-3, 1.A.2).
type adts struct{}

const adtsHeader = 7

var aacRates = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

func (adts) size(b []byte, _ bool) int {
	if len(b) < adtsHeader {
		return adtsHeader
	}
	size := int(b[3]&3)<<11 | int(b[4])<<3 | int(b[5]>>5)
	if b[0] != 0xff || b[1]&0xf6 != 0xf0 || int(b[2]>>2&0xf) >= len(aacRates) || size <= adtsHeader+2*int(^b[1]&1) {
		return 0
	}
	return size
}

func (adts) read(b []byte) (frame, error) {
	if b[6]&3 != 0 {
		return frame{}, errors.New("its ADTS frames hold several blocks each")
	}
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(b[2]>>6 + 1), SampleRate: aacRates[b[2]>>2&0xf], ChannelConfig: b[2]&1<<2 | b[3]>>6}
	return frame{codec: &codecs.MPEG4Audio{Config: config}, blocks: [][]byte{b[adtsHeader+2*int(^b[1]&1):]}}, nil // after the checksum, if any
}

// latm is AAC as DVB and ISDB frame it (ISO/IEC 14496-3, 1.7.2). Its configuration comes only in some frames.
type latm struct{ config *mpeg4audio.StreamMuxConfig }

const loasHeader = 3

func (*latm) size(b []byte, _ bool) int {
	if len(b) <= loasHeader {
		return loasHeader + 1
	}
	if size := int(b[1]&0x1f)<<8 | int(b[2]); b[0] == 0x56 && b[1]&0xe0 == 0xe0 && size > 0 {
		return loasHeader + size
	}
	return 0
}

func (l *latm) read(b []byte) (frame, error) {
	if repeats := b[loasHeader]&0x80 != 0; repeats && l.config == nil {
		return frame{}, nil
	}
	element, layout := withoutLayout(b[loasHeader:])
	e := mpeg4audio.AudioMuxElement{MuxConfigPresent: true, StreamMuxConfig: l.config}
	// Padding after the last block is an error to the library, and does no harm.
	if err := e.Unmarshal(element); len(e.Payloads) == 0 || e.Payloads[len(e.Payloads)-1] == nil {
		l.config = nil
		return frame{}, fmt.Errorf("reading its LATM: %w", err)
	}
	l.config = e.StreamMuxConfig
	f := frame{codec: &codecs.MPEG4Audio{Config: *l.config.Programs[0].Layers[0].AudioSpecificConfig}, layout: layout}
	for _, programmes := range e.Payloads {
		f.blocks = append(f.blocks, programmes[0][0])
	}
	return f, nil
}

// layers is MP2 and MP3.
type layers struct{}

// layerHeader also reads MPEG 2.5, which the library doesn't. That is MPEG-2 at half the rate, and clears the last bit of the sync word.
func layerHeader(b []byte) (h mpeg1audio.FrameHeader, err error) {
	const versionMask, mpeg2 = 0x18, 0x10
	head := [frameHead]byte(b)
	halved := head[1]&versionMask == 0
	if halved {
		head[1] |= mpeg2
	}
	if err = h.Unmarshal(head[:]); halved {
		h.SampleRate /= 2
	}
	return h, err
}

func (layers) size(b []byte, _ bool) int {
	if len(b) < frameHead {
		return frameHead
	}
	if b[0] != 0xff {
		return 0
	}
	h, err := layerHeader(b)
	if err != nil {
		return 0
	}
	return h.SampleCount()/8*h.Bitrate/h.SampleRate + int(b[2]>>1&1) // the library's is wrong for MP3 at the low rates
}

func (layers) read(b []byte) (frame, error) {
	h, err := layerHeader(b)
	if err != nil {
		return frame{}, err
	}
	codec := &codecs.MPEG1Audio{SampleRate: h.SampleRate, ChannelCount: 2}
	if h.ChannelMode == mpeg1audio.ChannelModeMono {
		codec.ChannelCount = 1
	}
	return frame{codec: codec, blocks: [][]byte{b}, samples: h.SampleCount()}, nil
}

// dolby is AC-3 and E-AC-3 (ETSI TS 102 366). A sample of E-AC-3 has six blocks of every substream, which may take several frames.
type dolby struct {
	single bool // the last sample was one frame, so the next need not wait to see what follows it
}

const (
	dolbySamples, dolbyBlocks = 1536, 6
	dependentStream           = 1
)

func isDolby(b []byte) bool { return b[0] == 0x0b && b[1] == 0x77 }

func (d *dolby) size(b []byte, final bool) int {
	if len(b) < frameHead {
		return frameHead
	}
	if !isDolby(b) {
		return 0
	}
	if plain := new(ac3.SyncInfo); b[5]>>3 <= 8 && plain.Unmarshal(b) == nil {
		return plain.FrameSize()
	}
	for size, blocks, frames := 0, 0, 0; size <= maxBlock; frames++ {
		var h eac3.SyncInfo
		switch {
		case blocks >= dolbyBlocks && (frames == 1 && d.single || final && size >= len(b)):
			return size
		case len(b) < size+frameHead:
			return size + frameHead
		}
		err := h.Unmarshal(b[size:])
		leads := h.Strmtyp != dependentStream && h.Substreamid == 0
		switch {
		case blocks >= dolbyBlocks && (err != nil || leads):
			d.single = frames == 1
			return size
		case err != nil, frames == 0 && !leads, h.FrameSize() < frameHead:
			d.single = false
			return 0
		case leads:
			blocks += h.NumBlocks()
		}
		size += h.FrameSize()
	}
	return 0
}

func (*dolby) read(b []byte) (frame, error) {
	f := frame{blocks: [][]byte{b}, samples: dolbySamples}
	if h := new(eac3.SyncInfo); h.Unmarshal(b) == nil {
		f.codec = &codecs.EAC3{SampleRate: h.SampleRate(), ChannelCount: h.ChannelCount(), Acmod: h.Acmod, LfeOn: h.Lfeon}
		return f, nil
	}
	var h ac3.SyncInfo
	var info ac3.BSI
	if err := errors.Join(h.Unmarshal(b), info.Unmarshal(b[5:])); err != nil {
		return frame{}, err
	}
	f.codec = &codecs.AC3{SampleRate: h.SampleRate(), ChannelCount: info.ChannelCount(),
		Bsid: info.Bsid, Bsmod: info.Bsmod, Acmod: info.Acmod, LfeOn: info.LfeOn, BitRateCode: h.Frmsizecod >> 1}
	return f, nil
}

// opusFramer is Opus as MPEG-TS carries it, each packet after a control header.
type opusFramer struct{}

// opusParts returns the sizes of a control header and of its packet. They run past b if it is cut short.
func opusParts(b []byte) (header, packet int) {
	const startTrim, endTrim, extension = 0x10, 0x08, 0x04
	packet, rest := laced(b[2:])
	header = len(b) - len(rest)
	for _, trim := range []byte{startTrim, endTrim} {
		if b[1]&trim != 0 {
			header += 2
		}
	}
	if b[1]&extension != 0 {
		if header++; header <= len(b) {
			header += int(b[header-1])
		}
	}
	return header, packet
}

func (opusFramer) size(b []byte, _ bool) int {
	if len(b) < 3 {
		return 3
	}
	if b[0] != 0x7f || b[1]&0xe0 != 0xe0 {
		return 0
	}
	header, packet := opusParts(b)
	return header + packet
}

func (opusFramer) read(b []byte) (frame, error) {
	header, _ := opusParts(b)
	return frame{blocks: [][]byte{b[header:]}}, nil
}
