package fmp4

import (
	"bytes"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
)

func TestAFragmentIsWhatTheLibraryWouldWrite(t *testing.T) {
	track := &Track{ID: 3}
	key := Sample{Track: track, DTS: 1<<40 + 5, Duration: 3600, Key: true, Data: []byte("key")}
	other := Sample{Track: track, DTS: 7, Duration: 1, Data: []byte("another")}
	early := Sample{Track: track, Offset: -1800, Key: true}
	for _, samples := range [][]Sample{{key}, {other}, {early}, {key, key}, {key, other, early}} {
		run := &fmp4.PartTrack{ID: 3, BaseTime: uint64(samples[0].DTS)}
		for _, s := range samples {
			run.Samples = append(run.Samples, &fmp4.Sample{Duration: s.Duration, PTSOffset: s.Offset, IsNonSyncSample: !s.Key, Payload: s.Data})
		}
		var want seekablebuffer.Buffer
		if err := (fmp4.Part{SequenceNumber: 9, Tracks: []*fmp4.PartTrack{run}}).Marshal(&want); err != nil {
			t.Fatal(err)
		}
		if got, err := Fragment(9, samples...); err != nil || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("got %x and %v, want %x", got, err, want.Bytes())
		}
	}
}
