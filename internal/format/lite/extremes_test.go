package lite_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

const highest = 1<<62 - 1

func TestNumbersBeyond62BitsAreSentAsTheHighest(t *testing.T) {
	for name, encode := range map[string]func(n uint64) []byte{
		"end": func(n uint64) []byte {
			return lite.Reply{Kind: lite.ReplyEnd, Group: media.Seq(n)}.Append(nil, lite.V05)
		},
		"group":     func(n uint64) []byte { return lite.GroupHeader{Subscription: n, Seq: media.Seq(n)}.Append(nil) },
		"notice":    func(n uint64) []byte { return (&lite.Notice{Seq: media.Seq(n), Frames: n}).AppendFrame(nil, lite.V05) },
		"timescale": func(n uint64) []byte { return lite.TrackInfo{Info: media.Info{Timescale: n}}.Append(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []uint64{highest + 1, math.MaxUint64} {
				if got, want := encode(n), encode(highest); !bytes.Equal(got, want) {
					t.Errorf("%d is sent as %x, want %x", n, got, want)
				}
			}
		})
	}
}

func TestAGroupNumberWithNoSuccessorIsRefused(t *testing.T) {
	for seq, want := range map[media.Seq]error{highest - 1: nil, highest: lite.ErrMalformed} {
		header := lite.GroupHeader{Seq: seq}.Append(nil)[1:] // after the stream's type
		if _, err := lite.NewReader(bytes.NewReader(header), lite.V05).GroupHeader(); !errors.Is(err, want) {
			t.Errorf("group %d: %v, want %v", seq, err, want)
		}
	}
}
