package elementary

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// standardise takes a frame of AAC that may have a layout of its own, which Chromium refuses in a header and follows in a block.
// So the header gets the standard layout with as many channels, or 7.1 for seven, and each block states the true one.
func (a *Audio) standardise(codec codecs.Codec, blocks [][]byte) codecs.Codec {
	aac, ok := codec.(*codecs.MPEG4Audio)
	if !ok || aac.Config.ChannelConfig != 0 {
		return codec
	}
	for i, block := range blocks {
		stated := fmp4.LayoutOf(block)
		if a.layout = cmp.Or(stated, a.layout); stated == nil && a.layout != nil {
			blocks[i] = slices.Concat(a.layout.Element, block)
		}
	}
	standard := *aac
	if a.layout != nil && a.layout.Channels <= 8 {
		standard.Config.ChannelConfig = uint8(min(a.layout.Channels, 7))
	}
	return &standard
}

// withoutLayout takes the layout out of an element of LATM whose configuration has one, since the library can't read past it.
func withoutLayout(element []byte) ([]byte, *fmp4.Layout) {
	// A configuration of version 0 with one stream, of AAC-LC with no standard layout. A layout follows those four bytes.
	const head, mask, own = 4, 0xc07f_f87b, 0x0000_1000
	if len(element) < head || binary.BigEndian.Uint32(element)&mask != own {
		return element, nil
	}
	layout := fmp4.LayoutAt(element, 8*head)
	if layout == nil {
		return element, nil
	}
	return slices.Concat(element[:head], element[layout.End:]), layout
}
