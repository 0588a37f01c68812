// Package teletext reads the text of a subtitle page from DVB teletext (ETSI EN 300 472 and EN 300 706).
// It has level 1's Western alphabets. Colours and positions are left out, and so are accents from later levels.
package teletext

import (
	"math/bits"
	"slices"
	"strings"
)

const (
	unitSize, lineSize   = 46, 40
	plainUnit, subtitled = 0x02, 0x03
	endBox, startBox     = 0x0a, 0x0b
	lastRow              = 23
)

// Readable reports whether the subtitles of a language, as in ISO 639-2/T, need only the alphabets that are known here.
func Readable(language string) bool {
	return language == "" || slices.Contains(strings.Fields("cat ces cym dan deu eng eus fin fra gla gle glg hun ita nld nno nob nor por slk spa swe"), language)
}

// Page follows one page.
type Page struct {
	// Number is as it is written, read as hexadecimal: 0x888.
	Number int

	rest     []byte
	begun    bool // the packet's data identifier has passed
	coming   bool // the rows that follow are this page's
	alphabet int
	rows     [lastRow + 1]string

	region    int
	ownRegion bool // the page has named that, not its magazine
}

// Start begins a PES packet.
func (p *Page) Start() { p.rest, p.begun = p.rest[:0], false }

// Lose says that data is missing, which may have had another page's header.
func (p *Page) Lose() { p.coming = false }

// Data takes the packet's next bytes, and reports whether they had a row of the page.
func (p *Page) Data(b []byte) (written bool) {
	if !p.begun && len(b) > 0 {
		b, p.begun = b[1:], true
	}
	p.rest = append(p.rest, b...)
	for b = p.rest; len(b) >= 2 && len(b) >= 2+int(b[1]); b = b[2+int(b[1]):] {
		if (b[0] == plainUnit || b[0] == subtitled) && 2+int(b[1]) == unitSize {
			written = p.line([2 + lineSize]byte(b[4:])) || written
		}
	}
	p.rest = append(p.rest[:0], b...)
	return written
}

// Text returns what the page shows, a row to a line.
func (p *Page) Text() string {
	if p.Foreign() {
		return ""
	}
	return strings.Join(slices.DeleteFunc(slices.Clone(p.rows[:]), func(row string) bool { return row == "" }), "\n")
}

func (p *Page) line(b [2 + lineSize]byte) (written bool) {
	for i := range b {
		b[i] = bits.Reverse8(b[i])
	}
	address, ok := nibbles(b[:2])
	own, row := int(address&7) == p.Number>>8&7, int(address>>3)
	switch {
	case !ok:
	case row == 0:
		const erase, serial, alphabetAt = 1 << 15, 1 << 28, 29
		header, ok := nibbles(b[2:10])
		if !own && header&serial == 0 { // the magazines take turns
			return false
		}
		if p.coming = ok && own && int(header&0xff) == p.Number&0xff; !p.coming {
			return false
		}
		if p.alphabet = int(bits.Reverse8(byte(header>>alphabetAt)) >> 5); header&erase != 0 {
			clear(p.rows[:])
		}
	case own && (row == magazineRegionRow || p.coming && row == pageRegionRow):
		p.noteRegion(row, b[2:])
	case own && p.coming && row <= lastRow:
		p.rows[row] = p.spell(b[2:])
		return true
	}
	return false
}

// hamming has the byte that protects each value of four bits.
var hamming = []byte{0x15, 0x02, 0x49, 0x5e, 0x64, 0x73, 0x38, 0x2f, 0xd0, 0xc7, 0x8c, 0x9b, 0xa1, 0xb6, 0xfd, 0xea}

// nibbles reads up to eight such bytes, lowest first, and corrects a wrong bit in each.
func nibbles(b []byte) (value uint32, ok bool) {
	for i, code := range b {
		n := slices.IndexFunc(hamming, func(right byte) bool { return bits.OnesCount8(right^code) <= 1 })
		if n < 0 {
			return 0, false
		}
		value |= uint32(n) << (4 * i)
	}
	return value, true
}

// national has the codes that differ between alphabets, and what each alphabet has for them.
const national = "#$@[\\]^_`{|}~"

var alphabets = [8][]rune{
	[]rune("£$@←½→↑#—¼‖¾÷"), []rune("#$§ÄÖÜ^_°äöüß"), []rune("#¤ÉÄÖÅÜ_éäöåü"), []rune("£$é°ç→↑#ùàòèì"),
	[]rune("éïàëêùî#èâôûç"), []rune("ç$¡áéíóú¿üñèà"), []rune("#ůčťžýířéáěúš"), []rune(national),
}

// spell returns a row's words. A subtitle shows only what is in a box.
func (p *Page) spell(row []byte) string {
	var text []rune
	boxed := false
	for _, b := range row {
		sound, c := bits.OnesCount8(b)%2 == 1, b&0x7f
		if sound && (c == startBox || c == endBox) {
			boxed = c == startBox
		}
		switch i := strings.IndexByte(national, c); {
		case !sound || !boxed || c < ' ' || c == 0x7f:
			text = append(text, ' ')
		case i >= 0:
			text = append(text, alphabets[p.alphabet][i])
		default:
			text = append(text, rune(c))
		}
	}
	return strings.Join(strings.Fields(string(text)), " ")
}
