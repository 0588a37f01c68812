package fmp4

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

var testVideo = &Track{ID: 1, Timescale: 90000, Codec: &codecs.H264{
	SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x18, 0x9a, 0x10, 0, 0, 3, 0, 0x10, 0, 0, 3, 3, 0xc0, 0xf1, 0x22, 0x6a},
	PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
}}

func testMovie(t testing.TB, samples ...Sample) []byte {
	header, err := Init(testVideo)
	if err != nil {
		t.Fatal(err)
	}
	fragment, err := Fragment(1, samples...)
	if err != nil {
		t.Fatal(err)
	}
	return append(header, fragment...)
}

var testSamples = []Sample{
	{Track: testVideo, DTS: 162e12, Offset: 6000, Duration: 3000, Key: true, Data: []byte{0, 0, 0, 2, 0x09, 0x10, 0, 0, 0, 2, 0x65, 0x88}},
	{Track: testVideo, DTS: 162e12 + 3000, Offset: -3000, Duration: 3000, Data: []byte{0, 0, 0, 2, 0x41, 0x9a}},
}

func TestSamplesSurviveTheRoundTrip(t *testing.T) {
	r, err := NewReader(bytes.NewReader(testMovie(t, testSamples...)))
	if err != nil {
		t.Fatal(err)
	}
	got, err := r.Next()
	for i := range got {
		got[i] = got[i].On(testVideo)
	}
	want := slices.Clone(testSamples)
	// The keyframe gains its parameter sets, after its delimiter.
	sets, key := testVideo.Codec.(*codecs.H264), testSamples[0].Data
	want[0].Data = slices.Concat(key[:6], []byte{0, 0, 0, byte(len(sets.SPS))}, sets.SPS, []byte{0, 0, 0, byte(len(sets.PPS))}, sets.PPS, key[6:])
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := r.Next(); !errors.Is(err, ErrCutOff) {
		t.Errorf("without a trailer: %v", err)
	}
}

func TestParameterSetsFollowTheDelimiterAndAreAddedOnce(t *testing.T) {
	tracks, err := ParseInit(testMovie(t, testSamples...))
	if err != nil {
		t.Fatal(err)
	}
	codec, key := testVideo.Codec.(*codecs.H264), testSamples[0].On(tracks[0])
	want := slices.Concat(key.Data[:6], []byte{0, 0, 0, 21}, codec.SPS, []byte{0, 0, 0, 4}, codec.PPS, key.Data[6:])
	if got := key.SelfContained().SelfContained().Data; !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

// Whatever is read can be written again, and holds no more than the input did.
func FuzzReader(f *testing.F) {
	f.Add(testMovie(f, testSamples...))
	f.Fuzz(func(t *testing.T, movie []byte) {
		r, err := NewReader(bytes.NewReader(movie))
		for err == nil {
			var samples []Sample
			samples, err = r.Next()
			for _, s := range samples {
				if len(s.Data) > len(movie) {
					t.Fatalf("a sample of %d bytes came from %d", len(s.Data), len(movie))
				}
				if _, err := Fragment(1, s.On(testVideo).SelfContained()); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
