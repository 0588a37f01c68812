package fmp4

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Silenced returns silence that can take the place of a block of sound, or nil. Unlike SilentFrame, it has the block's header to go by.
func (s Sample) Silenced() []byte {
	const header = 8 // or more than that
	if frame, _ := s.Track.SilentFrame(LayoutOf(s.Data)); frame != nil || len(s.Data) < header {
		return frame
	}
	switch s.Track.Codec.(type) {
	case *codecs.MPEG1Audio:
		frame := make([]byte, len(s.Data)) // no band has any bits
		copy(frame, s.Data[:4])
		frame[1] |= 1 // and it has no checksum
		return frame
	case *codecs.AC3:
		return silentAC3(s.Data)
	case *codecs.EAC3:
		return silentEAC3(s.Data)
	}
	return nil
}

// dolbyFrame writes a frame of AC-3 or E-AC-3 (ETSI TS 102 366, 4.3 and E.1.2) with no dither and offsets of 0, so that no
// band has any bits. Its first block gives the exponents, and the other five are all zeros, which reuse them.
type dolbyFrame struct {
	data      []byte
	at        int
	mode, lfe int
}

const (
	dolbyDual, dolbyStereo = 0, 2 // modes
	dolbyUnchanged         = 31   // a level of dialogue
	dolbyCoarse            = 3    // a strategy of exponents
	// dolbyLongest is more bytes than such a frame needs, with six channels.
	dolbyLongest = 96
)

func newDolbyFrame(size int, mode uint8, lfe bool) *dolbyFrame {
	f := &dolbyFrame{data: make([]byte, max(size, dolbyLongest)), mode: int(mode)}
	if f.put(16, 0x0b77); lfe {
		f.lfe = 1
	}
	return f
}

func (f *dolbyFrame) put(width, value int) {
	if width > 0 {
		bits.WriteBitsUnsafe(f.data, &f.at, uint64(value), width)
	}
}

// only writes a field that some modes lack.
func (f *dolbyFrame) only(has bool, width, value int) {
	if has {
		f.put(width, value)
	}
}

// channels counts those of full bandwidth.
func (f *dolbyFrame) channels() int { return []int{2, 1, 2, 3, 3, 4, 4, 5}[f.mode] }

func (f *dolbyFrame) strategies() {
	for range f.channels() {
		f.put(2, dolbyCoarse)
	}
}

// exponents gives each channel the least bandwidth, and a flat spectrum.
func (f *dolbyFrame) exponents() {
	const flat = 62 // three steps of 0
	spectrum := func(groups int) {
		f.put(4, 15)
		for range groups {
			f.put(7, flat)
		}
	}
	f.at += 6 * f.channels()
	for range f.channels() {
		spectrum(6)
		f.at += 2
	}
	if f.lfe == 1 {
		spectrum(2)
	}
}

// seal makes the checksum of what follows the sync word come to 0 at some length.
func (f *dolbyFrame) seal(length int) {
	var sum uint16
	for _, b := range f.data[2 : length-2] {
		sum ^= uint16(b) << 8
		for range 8 {
			sum = sum<<1 ^ 0x8005*(sum>>15)
		}
	}
	binary.BigEndian.PutUint16(f.data[length-2:], sum)
}

func silentAC3(like []byte) []byte {
	var info ac3.BSI
	if info.Unmarshal(like[5:]) != nil {
		return nil
	}
	f := newDolbyFrame(len(like), info.Acmod, info.LfeOn)
	f.at += 16
	f.put(16, int(binary.BigEndian.Uint16(like[4:]))) // its rate, size, version and service
	f.put(3, f.mode)
	f.only(f.mode&1 != 0 && f.mode != 1, 2, 0) // levels for a mix down
	f.only(f.mode&4 != 0, 2, 0)
	f.only(f.mode == dolbyStereo, 2, 0)
	f.put(1, f.lfe)
	f.put(8, dolbyUnchanged<<3)
	f.only(f.mode == dolbyDual, 8, dolbyUnchanged<<3)
	f.at += 5 + 2*f.channels() + 1 // and in the first block no short transforms, dither or compression
	f.only(f.mode == dolbyDual, 1, 0)
	f.put(2, 0b10)                            // no coupling
	f.only(f.mode == dolbyStereo, 5, 0b10000) // nor rematrixing
	f.strategies()
	f.put(f.lfe, 1)
	f.exponents()
	f.put(12, 1<<11) // how bits are allocated,
	f.put(1, 1)      // and that the offsets follow
	// The first checksum covers five eighths of the frame. Padding there makes it 0, and so is the second.
	part := (len(like)>>2 + len(like)>>4) << 1
	if zeros := 8 + 7*(f.channels()+f.lfe) + 5*(4*f.channels()+8); f.at+zeros > 8*(part-2) {
		return nil
	}
	f.seal(part)
	return f.data[:len(like)]
}

func silentEAC3(like []byte) []byte {
	const size, sixBlocks, version = 128, 3, 16
	var h eac3.SyncInfo
	if h.Unmarshal(like) != nil || h.Fscod == 3 { // half a rate
		return nil
	}
	f := newDolbyFrame(size, h.Acmod, h.Lfeon)
	f.put(16, size/2-1) // of the first independent stream
	f.put(8, int(h.Fscod)<<6|sixBlocks<<4|f.mode<<1|f.lfe)
	f.put(5, version)
	f.put(6, dolbyUnchanged<<1)
	f.only(f.mode == dolbyDual, 6, dolbyUnchanged<<1)
	f.at += 3
	f.put(12, 0b1000_0010_0000) // each block has its own strategies, and flags for dither
	f.only(f.mode > 1, 6, 0)    // no coupling
	f.strategies()
	f.at += 5 * 2 * f.channels()
	f.put(6*f.lfe, 1<<5)
	f.at += 5*f.channels() + 10 + 1 // strategies for a converter, the offsets, and no places of blocks
	f.at += f.channels() + 2        // in the first block no dither, compression or spectral extension
	f.only(f.mode == dolbyDual, 1, 0)
	f.only(f.mode == dolbyStereo, 4, 0)
	f.exponents()
	f.seal(size)
	return f.data
}
