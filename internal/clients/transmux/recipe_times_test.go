package transmux

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/mpegts"
	"github.com/hitless/hitless/internal/format/scte35"
)

// cueFinder notes how many pictures came before each cue.
type cueFinder struct {
	unpacker
	places []int
}

func (f *cueFinder) Section(_ int, section []byte) {
	if cue, err := scte35.Parse(section); err == nil && cue.Timed {
		f.places = append(f.places, len(only(f.units, videoPID, videoPID)))
	}
}

// throughTheRecipe sends units through the manual's pipeline for AAC, in a programme that lists cues.
func throughTheRecipe(t *testing.T, units ...[]unit) *cueFinder {
	t.Helper()
	list := []unit{tables("")[0], sealed(mapPID, 2, "\x00\x01\xc1\x00\x00\xe1\x00\xf0\x06\x05\x04CUEI"+usualMap+entry(0x86, 500, ""))}
	var mended bytes.Buffer
	if err := mpegts.Mend(&mended, bytes.NewReader(pack(list, slices.Concat(units...))), 0, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	out, _ := ffmpegtest.Filter(t, mended.Bytes(), ffmpegtest.Recipe(t, "TS")+"-i -"+ffmpegtest.Recipe(t, "AAC")+"-")
	found := new(cueFinder)
	if err := mpegts.NewDemuxer(0, found).Write(out); err != nil {
		t.Fatal(err)
	}
	return found
}

func cueAt(ticks uint32) []unit {
	return []unit{sealed(500, 0xfc, "\x00\x00\x00\x00\x00\x00\xff\xff\xf0\x05\x06\xfe"+string(binary.BigEndian.AppendUint32(nil, ticks))+"\x00\x00")}
}

func TestTheRecipeForAACKeepsTheFeedsTimes(t *testing.T) {
	const ticks = 1 << 33
	units := unpack(t, encode(t, usual))
	for _, c := range []struct{ start, step int64 }{{5000, -3000}, {5000, -8}, {5000, -1}, {5000, 70_000}, {ticks/second - 115, 0}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			sent := shifted(slices.Concat(between(units, 0, 105), shifted(between(units, 105, 200), c.step*second)), c.start*second)
			got := throughTheRecipe(t, sent).units
			if !slices.EqualFunc(only(sent, videoPID, 0), only(got, videoPID, 0), func(a, b unit) bool { return a.DTS%ticks == b.DTS }) {
				t.Error("the pictures have other times")
			}
			in, out := only(sent, audioPID, 0), only(got, audioPID, 0)
			if off := out[len(out)-1].DTS - in[len(in)-1].DTS%ticks; off < 0 || off > second/2 {
				t.Errorf("the sound ends %d ticks from its time", off)
			}
		})
	}
}

func TestTheRecipeForAACHoldsNoCueBack(t *testing.T) {
	units := unpack(t, encode(t, picture+tone+x264+"-c:a aac -t 14 -output_ts_offset 100.6 -f mpegts -"))
	got := throughTheRecipe(t, between(units, 0, 106), cueAt(107*second), between(units, 106, 110), cueAt(111*second), between(units, 110, 200))
	if len(got.places) != 2 || got.places[0] > 125 || got.places[1] > 225 {
		t.Errorf("the cues for pictures 125 and 225 came after pictures %v", got.places)
	}
}
