package content

import (
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
)

// AAC is not decoded, for want of a decoder that suits (see journal/blank-sources.md).
// A channel's header says whether any band is coded, and gives a floor for its level (ISO/IEC 14496-3, 4.4.2).

// The elements of a block.
const (
	aacSingle = 0
	aacPair   = 1
	aacLFE    = 3
	aacData   = 4
	aacFill   = 6
	aacEnd    = 7
)

const (
	loudGain = 141 // from which a first band is well above dither
	lowBands = 24  // up to about 3 kHz
	// Codebooks up to smallBook have values below 8. Those above largestBook have none.
	smallBook, largestBook = 8, 11
)

type aacBlock struct{ *bits.Reader }

// aacWindow is a channel's ics_info.
type aacWindow struct {
	short         bool
	bands, groups uint
}

// hearAAC judges a block by its first channel that has a band.
func hearAAC(block []byte) volume {
	r := aacBlock{bits.NewReaderFromSlice(block)}
	for r.AccError() == nil {
		v := silent
		switch r.Read(3) {
		case aacSingle, aacLFE:
			r.Read(4)
			v = r.channel(nil)
		case aacPair:
			v = r.pair()
		case aacFill:
			count := r.Read(4)
			if count == 15 {
				count += r.Read(8) - 1
			}
			r.skip(8 * count)
		case aacData:
			r.data()
		case aacEnd:
			return silent
		default:
			return faint
		}
		if v != silent && r.AccError() == nil {
			return v
		}
	}
	return faint
}

func (r aacBlock) skip(n uint) {
	for ; n > 0 && r.AccError() == nil; n -= min(n, 16) {
		r.Read(int(min(n, 16)))
	}
}

func (r aacBlock) data() {
	r.Read(4)
	aligned, count := r.ReadFlag(), r.Read(8)
	if count == 255 {
		count += r.Read(8)
	}
	if aligned {
		r.ByteAlign()
	}
	r.skip(8 * count)
}

func (r aacBlock) pair() volume {
	var shared *aacWindow
	if r.Read(4); r.ReadFlag() {
		shared = r.window()
		if r.Read(2) == 1 { // each band says whether it is mid and side
			r.skip(shared.bands * shared.groups)
		}
	}
	if v := r.channel(shared); v != silent {
		return v
	}
	return r.channel(shared)
}

func (r aacBlock) window() *aacWindow {
	const eightShort = 2
	w := &aacWindow{short: r.Read(4)>>1&3 == eightShort, groups: 1}
	if !w.short {
		w.bands = r.Read(7) >> 1 // and a flag for prediction, which AAC-LC lacks
		return w
	}
	w.bands = r.Read(4)
	for range 7 {
		w.groups += 1 - r.Read(1)
	}
	return w
}

// channel reads a silent one to its end, and any other no further than its codebooks.
func (r aacBlock) channel(w *aacWindow) volume {
	gain := r.Read(8)
	if w == nil {
		w = r.window()
	}
	books := r.books(w)
	first := slices.IndexFunc(books, func(book uint) bool { return book > 0 })
	switch {
	case first < 0 && r.Read(3) == 0: // tools that no silent channel needs
		return silent
	case first >= 0 && gain+bookGain[books[first]] >= loudGain && books[first] <= largestBook:
		return loud
	case !w.short && tonal(books):
		return tone
	}
	return faint
}

// tonal reports whether some low bands have large values, and most high ones small values. Noise has
// much the same in all. A tone's gain can be as low as dither's.
func tonal(books []uint) bool {
	if len(books) <= lowBands || !slices.Contains(books[:lowBands], largestBook) {
		return false
	}
	large := slices.DeleteFunc(slices.Clone(books[lowBands:]), func(book uint) bool { return book <= smallBook || book > largestBook })
	return len(large) < (len(books)-lowBands)/2
}

// books returns each band's codebook, which is 0 if the band is not coded.
func (r aacBlock) books(w *aacWindow) (books []uint) {
	width := 5
	if w.short {
		width = 3
	}
	for group := range w.groups {
		for end := int((group + 1) * w.bands); len(books) < end && r.AccError() == nil; {
			book := r.Read(4)
			for more := true; more; {
				n := r.Read(width)
				for range min(int(n), end-len(books)) {
					books = append(books, book)
				}
				more = n == 1<<width-1
			}
		}
	}
	return books
}

// bookGain is what the size of a codebook's values adds to the gain, in its steps of 1.5 dB.
var bookGain = [16]uint{3: 5, 4: 5, 5: 8, 6: 8, 7: 12, 8: 12, 9: 16, 10: 16, 11: 20}
