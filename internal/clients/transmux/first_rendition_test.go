package transmux

import (
	"slices"
	"testing"
)

const lesserPID = 0x102

// twoRenditions returns a feed whose second rendition is whole, and whose first has only some pictures.
func twoRenditions(first, whole []unit) []byte {
	return pack(tables(entry(0x1b, videoPID, "")+entry(0x1b, lesserPID, "")), interleave(first, only(whole, videoPID, lesserPID)))
}

func TestASecondRenditionOutlivesAFirstThatSputtersOut(t *testing.T) {
	all := unpack(t, encode(t, picture+x264+"-bf 0 -t 16 -output_ts_offset 100.6 -f mpegts -"))
	r := receive(t, twoRenditions(slices.Concat(between(all, 0, 104.5), between(all, 105.2, 105.6)), all))
	if got := r.tracks["video1"].seqs(); len(got) < 15 {
		t.Errorf("video1 has only %v", got)
	}
}

func TestASecondRenditionOutlivesTheFirstAtAFractionalRate(t *testing.T) {
	all := unpack(t, encode(t, " -f lavfi -i testsrc2=s=32x32:r=30000/1001 "+x264+"-bf 0 -g 30 -t 90 -output_ts_offset 100.6 -f mpegts -"))
	if got := receive(t, twoRenditions(between(all, 0, 106), all)).tracks["video1"].seqs(); len(got) < 88 {
		t.Errorf("video1 has only %v", got)
	}
}

func TestAnImmediateCueHasItsTimeThoughTheFirstRenditionHasStopped(t *testing.T) {
	const cuePID = 500
	all := unpack(t, encode(t, picture+x264+"-bf 0"+asTS))
	rest := only(all, videoPID, lesserPID)
	immediate := sealed(cuePID, 0xfc, "\x00\x00\x00\x00\x00\x00\x00\xff\xf0\x0a\x05"+"\x00\x00\x00\x01\x7f\xdf\x00\x01\x00\x00"+"\x00\x00")
	r := receive(t, pack(tables(entry(0x1b, videoPID, "")+entry(0x1b, lesserPID, "")+entry(0x86, cuePID, "")),
		interleave(between(all, 0, 104), between(rest, 0, 107)), []unit{immediate}, between(rest, 107, 200)))
	if want := int64(107*second - second/25); !slices.Equal(r.cues, []int64{want}) {
		t.Errorf("the cues are for %v, not %d", r.cues, want)
	}
}
