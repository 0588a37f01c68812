package hls

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/mpegts"
)

// spliceInsert returns a section for event 7. With a duration it begins a break, and without one it ends it.
func spliceInsert(duration time.Duration) []byte {
	command := []byte("\x05\x00\x00\x00\x07\x7f\x5f")
	if duration > 0 {
		command[6] = 0xff
		command = binary.BigEndian.AppendUint32(append(command, 0xfe), uint32(duration/time.Second*90_000))
	}
	command = append(command, 0, 1, 0, 0)
	body := fmt.Appendf(nil, "\x00\x00\x00\x00\x00\x00\xff\xff\xf0%c%s\x00\x00", len(command)-1, command)
	section := append([]byte{0xfc, 0x30, byte(len(body) + 4)}, body...)
	return binary.BigEndian.AppendUint32(section, mpegts.CRC(section))
}

func (r *relay) cue(at time.Duration, section []byte) {
	r.deliverTo(catalog.CueTrack, &media.Group{Frames: []media.Frame{media.AppendFrame(nil, at.Milliseconds()*90, section)}})
}

var dateRanges = regexp.MustCompile(`#EXT-X-DATERANGE:.*\n`)

func (r *relay) dateRanges(track string) string {
	return strings.Join(dateRanges.FindAllString(r.get(track+listSuffix).Body.String(), -1), "")
}

func TestABreakIsListedOnceAndAlikeAtARelayThatJoinsInItOrJustAfter(t *testing.T) {
	const outAt, inAt = 103*period + period/2, 120 * period
	out, in := spliceInsert(34*time.Second), spliceInsert(0)
	const first = `#EXT-X-DATERANGE:ID="scte35-7-207000",START-DATE="2000-01-01T00:00:07.000Z",`
	outTag, inTag := fmt.Sprintf(first+"PLANNED-DURATION=34.000,SCTE35-OUT=0x%X\n", out), fmt.Sprintf(first+"DURATION=33.000,SCTE35-IN=0x%X\n", in)
	synctest.Test(t, func(t *testing.T) {
		relays := []*relay{carrying("main", runFrom(1, 100))}
		for seq := media.Seq(100); seq < 130; seq++ {
			if seq == 112 || seq == 120 {
				relays = append(relays, carrying("backup", relays[0].stated))
			}
			want := ""
			if seq >= 103 && seq < 126 {
				want = outTag
			}
			if seq >= 120 && seq < 126 {
				want += inTag
			}
			for _, r := range relays {
				r.recatalog((*catalog.Catalog).AddCues)
				switch seq {
				case 103:
					r.cue(outAt, out)
					r.cue(outAt, []byte("junk"))
				case 104:
					r.stated.Cues = r.stated.Cues.With(outAt, out)
					r.cue(outAt+time.Millisecond, out) // the standby's, after a failover
				case 120:
					r.stated.Cues = r.stated.Cues.With(inAt, in)
					if r != relays[2] { // which came too late for that
						r.cue(inAt, in)
					}
				}
			}
			broadcast(seq, seq, relays...)
			for _, r := range relays {
				equal(t, r.dateRanges("video"), want)
				equal(t, r.dateRanges("audio"), want)
			}
		}
	})
}

func TestABreakStaysListedAroundItsAdvertsAndACancelledOneIsNot(t *testing.T) {
	sections := map[media.Seq][][]byte{
		101: {cuetest.Signal(0, 1, 0x22, 2, 0x30)}, 102: {cuetest.Signal(0, 2, 0x31, 3, 0x30)}, 103: {cuetest.Signal(0, 3, 0x31)},
		104: {cuetest.Break(4, 0), cuetest.Cancel(4)}, 115: {cuetest.Signal(0, 1, 0x23)},
	}
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		for seq := media.Seq(100); seq < 116; seq++ {
			r.recatalog((*catalog.Catalog).AddCues)
			for _, section := range sections[seq] {
				r.cue(time.Duration(seq)*period, section)
			}
			broadcast(seq, seq, r)
			r.dateRanges("video")
		}
		const first = `#EXT-X-DATERANGE:ID="scte35-1-202000-22",START-DATE="2000-01-01T00:00:02.000Z",`
		equal(t, r.dateRanges("video"), fmt.Sprintf(first+"SCTE35-OUT=0x%X\n"+first+"DURATION=28.000,SCTE35-IN=0x%X\n", sections[101][0], sections[115][0]))
	})
}
