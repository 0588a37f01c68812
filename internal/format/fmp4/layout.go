package fmp4

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// AAC whose channels have no standard layout lists them in a program_config_element (ISO/IEC 14496-3, 4.4.1.1).

// Layout is what such an element says.
type Layout struct {
	// Element is the element as it begins a block, without its comment.
	Element  []byte
	Channels int
	// End is the offset of the byte after it and its comment, in what it was read from.
	End   int
	parts []aacPart
}

// aacPart is one of the elements that hold a block's channels.
type aacPart struct{ kind, instance uint64 }

// LayoutOf returns the layout that a block of AAC begins with, or nil.
func LayoutOf(block []byte) *Layout {
	if len(block) == 0 || block[0]>>5 != aacLayout {
		return nil
	}
	return LayoutAt(block, 3)
}

// LayoutAt reads the element's fields from some bit on. It returns nil if they are cut short.
func LayoutAt(b []byte, at int) *Layout {
	const longest = 64
	l, written, short := &Layout{Element: make([]byte, longest)}, 0, false
	bits.WriteBitsUnsafe(l.Element, &written, aacLayout, 3)
	read := func(n int) uint64 {
		v, err := bits.ReadBits(b, &at, n)
		short = short || err != nil
		bits.WriteBitsUnsafe(l.Element, &written, v, n)
		return v
	}
	read(10) // its instance, the profile and the rate
	placed, low, data, coupling := read(4)+read(4)+read(4), read(2), read(3), read(4)
	for _, mixdown := range []int{4, 4, 3} {
		if read(1) == 1 {
			read(mixdown)
		}
	}
	for range placed {
		kind := read(1)
		l.parts, l.Channels = append(l.parts, aacPart{kind, read(4)}), l.Channels+1+int(kind)
	}
	for range low {
		l.parts, l.Channels = append(l.parts, aacPart{aacLFE, read(4)}), l.Channels+1
	}
	for range data {
		read(4)
	}
	for range coupling {
		read(5)
	}
	if l.Element = l.Element[:(written+7)/8+1]; short { // the last byte is the comment's length
		return nil
	}
	if l.End = (at + 7) / 8; l.End < len(b) {
		l.End = min(l.End+1+int(b[l.End]), len(b))
	}
	return l
}
