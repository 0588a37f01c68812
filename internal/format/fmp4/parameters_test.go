package fmp4

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

func TestEachKeyframeGetsTheParameterSetsInForce(t *testing.T) {
	header := testVideo.Codec.(*codecs.H264)
	var (
		sps, pps         = header.SPS, header.PPS
		newSPS, newPPS   = append(slices.Clone(sps), 0x80), []byte{0x68, 0xce, 0x0f, 0x2c}
		secondPPS        = []byte{0x68, 0x53, 0x8f, 0x20} // its id is 1
		keyframe, others = []byte{0x65, 0x88}, []byte{0x41, 0x9a}
	)
	join := func(units ...[]byte) (data []byte) {
		for _, unit := range units {
			data = append(binary.BigEndian.AppendUint32(data, uint32(len(unit))), unit...)
		}
		return data
	}
	for name, c := range map[string]struct{ sent, want [][]byte }{
		"none":                   {[][]byte{keyframe}, [][]byte{sps, pps}},
		"both":                   {[][]byte{newSPS, newPPS, keyframe}, [][]byte{newSPS, newPPS}},
		"an SPS alone":           {[][]byte{newSPS, keyframe}, [][]byte{newSPS, pps}},
		"a PPS alone":            {[][]byte{newPPS, keyframe}, [][]byte{sps, newPPS}},
		"a PPS with another id":  {[][]byte{secondPPS, keyframe}, [][]byte{sps, pps, secondPPS}},
		"a PPS between two keys": {[][]byte{newPPS, others}, [][]byte{sps, newPPS}},
	} {
		t.Run(name, func(t *testing.T) {
			change := Sample{Track: testVideo, Duration: 3000, Key: bytes.Equal(c.sent[len(c.sent)-1], keyframe), Data: join(c.sent...)}
			bare := Sample{Track: testVideo, DTS: 3000, Duration: 3000, Key: true, Data: join(keyframe)}
			// The encoder then starts again, with its first sets.
			samples, _, err := readAll(slices.Concat(testMovie(t, change, bare), testMovie(t, bare)))
			if err != nil {
				t.Fatal(err)
			}
			changed := join(append(c.want, keyframe)...)
			for i, want := range [][]byte{changed, changed, join(sps, pps, keyframe)} {
				// A viewer adds what the header has, if the keyframe lacks it.
				if got := samples[i].SelfContained().Data; samples[i].Key && !bytes.Equal(got, want) {
					t.Errorf("sample %d is %x, want %x", i, got, want)
				}
			}
		})
	}
}
