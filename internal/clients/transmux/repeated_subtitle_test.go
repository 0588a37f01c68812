package transmux

import (
	"testing"
	"time"
)

// A grouping.Source ends a subtitle 15 s after it last heard of it.
func TestASubtitleThatIsSentAgainIsRenewed(t *testing.T) {
	all := unpack(t, encode(t, picture+x264+"-bf 0 -t 20 -output_ts_offset 100.6 -f mpegts -"))
	var repeats []unit
	for s := int64(103); s < 122; s++ {
		repeats = append(repeats, unit{pid: 30, Stamp: at(s * second), data: []byte(erasure + boxedWord)})
	}
	r := receive(t, pack(tables(usualMap+entry(6, 30, "\x56\x05eng\x10\x88")), interleave(all, repeats)))
	if last := r.subtitles[len(r.subtitles)-1]; last.At < 107*time.Second {
		t.Errorf("the subtitle was last passed on for %v", last.At)
	}
}
