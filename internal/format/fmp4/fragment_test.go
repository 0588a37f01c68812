package fmp4

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
)

// Whoever builds a fragment of the samples would copy the same bytes for each.
func TestSamplesMayNotShareTheirBytes(t *testing.T) {
	const size = 64 << 10
	words := func(all ...uint32) []byte {
		b, _ := binary.Append(nil, binary.BigEndian, all)
		return b
	}
	fragment := func(runs int) []byte {
		moof := func(offset uint32) []byte {
			return makeBox("moof", makeBox("traf", makeBox("tfhd", words(0x020018, 1, 3000, size)), makeBox("tfdt", words(0, 0)),
				slices.Repeat(makeBox("trun", words(trunDataOffset, 1, offset)), runs)))
		}
		return append(moof(uint32(len(moof(0))+8)), makeBox("mdat", make([]byte, size))...)
	}
	if samples, err := ParseFragments(fragment(1), testVideo); err != nil || len(samples) != 1 {
		t.Fatalf("one run gave %d samples and %v", len(samples), err)
	}
	if samples, err := ParseFragments(fragment(400), testVideo); err == nil || !strings.Contains(err.Error(), "share their bytes") {
		t.Errorf("400 runs of the same bytes gave %d samples and %v", len(samples), err)
	}
}
