package teletext

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

func line(magazine, row int, control []byte, text string) []byte {
	b := []byte{hamming[magazine&7|row&1<<3], hamming[row>>1]}
	for _, n := range control {
		b = append(b, hamming[n])
	}
	for _, c := range fmt.Appendf(nil, "%-*s", lineSize-len(control), text) {
		b = append(b, c|byte(^bits.OnesCount8(c)&1)<<7)
	}
	for i := range b {
		b[i] = bits.Reverse8(b[i])
	}
	return append([]byte{subtitled, unitSize - 2, 0xe8, 0xe4}, b...)
}

// header takes the control bits C4, and C11 to C14.
func header(page int, erase, last byte) []byte {
	return line(page>>8, 0, []byte{byte(page & 15), byte(page >> 4 & 15), 0, erase << 3, 0, 8, 3, last}, "")
}

func row(magazine, n int, text string) []byte {
	return line(magazine, n, nil, "x\x0b\x0b"+text+"\x0a\x0ay")
}

// naming is a packet that names a region. Its first triplet is found by trying each set of protecting bits.
func naming(magazine, n int, region uint32) []byte {
	b := line(magazine, n, []byte{0}, "")
	data := region&1<<14 | region>>1<<16
	for check := range uint32(64) {
		code := data | check&3 | check>>2&1<<3 | check>>3&1<<7 | check>>4&1<<15 | check>>5<<23
		if _, ok := triplet([]byte{byte(code), byte(code >> 8), byte(code >> 16)}); ok {
			b[7], b[8], b[9] = bits.Reverse8(byte(code)), bits.Reverse8(byte(code>>8)), bits.Reverse8(byte(code>>16))
		}
	}
	return b
}

func TestAPageShowsItsOwnBoxedRows(t *testing.T) {
	const german, french, serial = 8, 2, 1
	flipped := header(0x888, 1, 0)
	flipped[6] ^= 0x10
	const eastern, cyrillic = 1, 4
	damaged := naming(8, 28, cyrillic)
	damaged[7] ^= 1
	for name, c := range map[string]struct {
		lines [][]byte
		want  string
	}{
		"two rows":                    {[][]byte{header(0x888, 1, 0), row(8, 22, "for #5"), row(8, 20, "\x03Two\x07words")}, "Two words\nfor £5"},
		"German":                      {[][]byte{header(0x888, 1, german), row(8, 22, "Gr}~e")}, "Grüße"},
		"French":                      {[][]byte{header(0x888, 1, french), row(8, 22, "d#j@")}, "déjà"},
		"erased":                      {[][]byte{header(0x888, 1, 0), row(8, 22, "a"), header(0x888, 1, 0)}, ""},
		"added to":                    {[][]byte{header(0x888, 1, 0), row(8, 20, "a"), header(0x888, 0, 0), row(8, 22, "b")}, "a\nb"},
		"another page":                {[][]byte{header(0x888, 1, 0), row(8, 20, "a"), header(0x889, 1, 0), row(8, 22, "b")}, "a"},
		"another magazine in between": {[][]byte{header(0x888, 1, 0), header(0x188, 1, 0), row(1, 20, "a"), row(8, 22, "b")}, "b"},
		"or after it":                 {[][]byte{header(0x888, 1, serial), header(0x188, 1, serial), row(8, 22, "b")}, ""},
		"a wrong bit":                 {[][]byte{flipped, row(8, 22, "a")}, "a"},
		"Cyrillic":                    {[][]byte{header(0x888, 1, 0), naming(8, 28, cyrillic), row(8, 22, "a")}, ""},
		"Polish, by its magazine":     {[][]byte{naming(8, 29, eastern), header(0x888, 1, 0), row(8, 22, "a")}, ""},
		"German in that region":       {[][]byte{naming(8, 29, eastern), header(0x888, 1, german), row(8, 22, "}")}, "ü"},
		"Western, by its own word":    {[][]byte{header(0x888, 1, 0), naming(8, 28, 0), naming(8, 29, cyrillic), row(8, 22, "a")}, "a"},
		"another's region":            {[][]byte{header(0x889, 1, 0), naming(8, 28, cyrillic), naming(1, 29, cyrillic), header(0x888, 1, 0), row(8, 22, "a")}, "a"},
		"a damaged region":            {[][]byte{header(0x888, 1, 0), damaged, row(8, 22, "a")}, "a"},
	} {
		p := Page{Number: 0x888}
		p.Start()
		for piece := range slices.Chunk(append([]byte{0x10}, slices.Concat(c.lines...)...), 31) {
			p.Data(piece)
		}
		if got := p.Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(slices.Concat([]byte{0x10}, header(0x888, 1, 0), row(8, 22, "a")))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := Page{Number: 0x888}
		if p.Data(data); len(p.rest) > 256 || len(p.Text()) > lastRow*(3*lineSize+1) {
			t.Errorf("it holds %d bytes, and shows %q", len(p.rest), p.Text())
		}
	})
}
