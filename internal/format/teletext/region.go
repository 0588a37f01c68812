package teletext

import "math/bits"

// A header's three bits choose an alphabet within a region. The page or its magazine may name that, and it is Western unless one does.

const pageRegionRow, magazineRegionRow = 28, 29

// knownAlphabets has, for each region, a bit for each choice that is the Western alphabet of that number (EN 300 706, table 32).
var knownAlphabets = [16]uint8{0: 0xff, 1: 0x5e, 2: 0x3f, 4: 0x42, 8: 0x11}

// Foreign reports whether the page is said to be in an alphabet that is not known here. It then has no text.
func (p *Page) Foreign() bool { return knownAlphabets[p.region]>>p.alphabet&1 == 0 }

// noteRegion takes packet X/28/0 or M/29/0, without its address. The page's own word goes before the magazine's.
func (p *Page) noteRegion(row int, b []byte) {
	const function, regionAt = 0xf, 10
	code, ok := nibbles(b[:1])
	value, sound := triplet(b[1:4])
	if ok && sound && code == 0 && value&function == 0 && (row == pageRegionRow || !p.ownRegion) {
		p.region, p.ownRegion = int(value>>regionAt&0xf), row == pageRegionRow
	}
}

// triplet reads 18 bits that six others protect. A wrong bit is not corrected, as the packet will come again.
func triplet(b []byte) (value uint32, ok bool) {
	code, parities := uint32(b[0])|uint32(b[1])<<8|uint32(b[2])<<16, 0
	for i := range 23 {
		parities ^= int(code>>i&1) * (i + 1)
	}
	return code>>2&1 | code>>4&7<<1 | code>>8&0x7f<<4 | code>>16&0x7f<<11, parities == 0x1f && bits.OnesCount32(code)%2 == 1
}
