package fmp4

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func TestLaterMovesOnlyTheTimestamps(t *testing.T) {
	track := &Track{ID: 1, Timescale: 90000}
	wide, err := Fragment(1, Sample{Track: track, DTS: 7, Duration: 3600, Key: true, Data: []byte("key")},
		Sample{Track: track, DTS: 3607, Offset: 3600, Duration: 3600, Data: []byte("other")})
	if err != nil {
		t.Fatal(err)
	}
	narrow := rewriteBoxes(wide, func([]byte) []byte { return makeBox("tfdt", []byte{0, 0, 0, 0, 0, 0, 0, 7}) }, "moof", "traf", "tfdt")
	offset := findBox(narrow, "moof", "traf", "trun")[8:]
	binary.BigEndian.PutUint32(offset, binary.BigEndian.Uint32(offset)-4)

	const ticks = 1 << 40
	for name, fragment := range map[string][]byte{"64 bits": wide, "32 bits": narrow} {
		t.Run(name, func(t *testing.T) {
			data := slices.Concat(fragment, makeBox("free", []byte("kept")), fragment)
			before := bytes.Clone(data)
			later := slices.Concat(slices.Collect(Later(data, ticks))...)
			want, err1 := ParseFragments(data, track)
			got, err2 := ParseFragments(later, track)
			if err1 != nil || err2 != nil || len(got) != 4 || len(want) != 4 {
				t.Fatalf("%d samples became %d: %v, %v", len(want), len(got), err1, err2)
			}
			for i, s := range got {
				if w := want[i]; s.DTS != w.DTS+ticks || s.Offset != w.Offset || s.Key != w.Key || !bytes.Equal(s.Data, w.Data) {
					t.Errorf("sample %d was %+v, and is %+v", i, w, s)
				}
			}
			if !bytes.Equal(data, before) || string(findBox(later, "free")) != "kept" {
				t.Error("the fragments that others share, or their other boxes, have changed")
			}
		})
	}
}
