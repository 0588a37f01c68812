package elementary

import (
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// standardise takes a frame of AAC that may have a layout of its own, which Chromium refuses in a header and follows in a block.
// So the header gets the standard layout with as many channels, and each block states the true one.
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
	if a.layout != nil {
		standard.Config.ChannelConfig = uint8(1 + slices.Index([]int{1, 2, 3, 4, 5, 6, 8}, a.layout.Channels))
	}
	return &standard
}
