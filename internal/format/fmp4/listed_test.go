package fmp4

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// x265 gives each slice a list of its own, but other encoders do not.
func TestASliceMayNameOneOfTheSequencesListsOrDeriveItsOwn(t *testing.T) {
	sets := []*h265.SPS_ShortTermRefPicSet{{DeltaPocS0: []int32{-1, -3}, DeltaPocS1: []int32{2}}, {DeltaPocS0: []int32{-8}}}
	if h := (header{data: []byte{0b1_1_000000}}); !slices.Equal(h.list(sets), []int64{-8}) || h.failed {
		t.Error("the second list was not read")
	}
	// Its own list, derived, from the second last, moved back by 2. The first is used, the second dropped, the third kept, and that list's own picture used.
	h := header{data: []byte{0b01_010_1_01, 0b0_1_00_01_1_0}}
	if got := h.list(sets); h.failed || !slices.Equal(got, []int64{-3, -2}) {
		t.Errorf("the list is %v; failed: %v", got, h.failed)
	}
}
