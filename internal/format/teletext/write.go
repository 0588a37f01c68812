package teletext

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"
)

// Subtitle returns the data of a PES packet that makes a page show some text, centred at the foot of the screen. With a
// header of 45 bytes it fills whole transport packets. A page that is sent again is not erased first, since that flickers.
func Subtitle(number int, text string, again bool) []byte {
	const (
		ebuData, stuffing, noPage, unitsInPacket = 0x10, 0xff, 0xff, 4
		erase, subtitle, noHeader, alphabetAt    = 1 << 15, 1 << 23, 1 << 24, 29
	)
	alphabet := alphabetFor(text)
	flags := uint32(subtitle|noHeader) | uint32(bits.Reverse8(byte(alphabet))>>5)<<alphabetAt
	out := []byte{ebuData}
	add := func(row int, line []byte) {
		const firstField, firstLine, lines, framing = 0xe0, 7, 16, 0xe4
		out = append(out, subtitled, unitSize-2, firstField|byte(firstLine+len(out)/unitSize%lines), framing)
		for _, b := range slices.Concat(protect(uint32(number>>8&7|row<<3), 2), line) {
			out = append(out, bits.Reverse8(b))
		}
	}
	header := func(fields uint32) { add(0, append(protect(fields, 8), bytes.Repeat([]byte{' '}, lineSize-8)...)) }
	if again {
		header(flags | uint32(number&0xff))
	} else {
		header(flags | uint32(number&0xff) | erase)
	}
	rows := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
	rows = rows[:min(len(rows), lastRow)]
	height := 2
	if len(rows)*height > lastRow {
		height = 1
	}
	for i, row := range rows {
		add(lastRow+1-(len(rows)-i)*height, boxed(row, alphabet, height == 2))
	}
	header(noHeader | noPage) // a decoder shows a page when the next begins
	for len(out)/unitSize%unitsInPacket != unitsInPacket-1 {
		out = append(append(out, stuffing, unitSize-2), bytes.Repeat([]byte{stuffing}, unitSize-2)...)
	}
	return out
}

// protect undoes nibbles.
func protect(value uint32, n int) (b []byte) {
	for i := range n {
		b = append(b, hamming[value>>(4*i)&0xf])
	}
	return b
}

// code returns a letter's code in an alphabet, or else a question mark's.
func code(r rune, alphabet int) byte {
	if i := slices.Index(alphabets[alphabet], r); i >= 0 {
		return national[i]
	}
	if r < ' ' || r > '~' || strings.ContainsRune(national, r) {
		return '?'
	}
	return byte(r)
}

// alphabetFor returns the first of those that lack the fewest of a text's letters.
func alphabetFor(text string) int {
	var lacks [len(alphabets)]int
	for i := range lacks {
		for _, r := range text {
			if code(r, i) == '?' {
				lacks[i]++
			}
		}
	}
	return slices.Index(lacks[:], slices.Min(lacks[:]))
}

// boxed undoes spell. A long row gives up its control codes, and then its end.
func boxed(text string, alphabet int, tall bool) []byte {
	const doubleHeight = 0x0d
	var words []byte
	for _, r := range text {
		words = append(words, code(r, alphabet))
	}
	start := []byte{doubleHeight, startBox, startBox}
	if !tall {
		start = start[1:]
	}
	start = start[min(max(len(start)+len(words)-lineSize, 0), len(start)-1):]
	line := bytes.Repeat([]byte{' '}, lineSize)
	copy(line[max((lineSize-len(words))/2-len(start), 0):], slices.Concat(start, words, []byte{endBox, endBox}))
	for i, b := range line {
		line[i] |= byte(1-bits.OnesCount8(b)%2) << 7
	}
	return line
}
