package mpegts

import (
	"hash/crc32"
	"math/bits"
)

// CRC returns the check value of ITU-T H.222.0, annex A. It is 0 for a whole section that ends with its own.
func CRC(section []byte) uint32 {
	// It is IEEE's with the bits in the other order, and no inversion at the end.
	mirrored := make([]byte, len(section))
	for i, b := range section {
		mirrored[i] = bits.Reverse8(b)
	}
	return bits.Reverse32(^crc32.ChecksumIEEE(mirrored))
}
