package transmux

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// One receiver counts on below 0 or past 33 bits, and one that starts later adds that wrap afterwards.
func TestReceiversThatHaveCountedDifferentWrapsStampSoundAlike(t *testing.T) {
	const wrap = 1 << 33
	for _, rate := range []string{"48000", "44100"} {
		units := unpack(t, encode(t, " -f lavfi -i sine=440:r="+rate+" -c:a aac -pes_payload_size 0"+asTS))
		sound := only(units, videoPID, audioPID) // the only stream has the first PID
		stamps := func(units ...[]unit) (all []int64, wraps func(int64) int64) {
			var out stampsOf
			f := newFeed(Config{Group: groupLength, Counts: new(Counts)}, &out)
			if _, err := f.Write(pack(tables(entry(0x0f, audioPID, "")), slices.Concat(units...))); err != nil {
				t.Fatal(err)
			}
			return out.all[len(out.all)-100:], out.track.FromTS
		}
		for _, c := range []struct{ before, after, wraps int64 }{{0, -200 * second, -1}, {0, -200*second - 7, -1}, {wrap - 200*second, 5, 1}} {
			early, _ := stamps(shifted(sound, c.before), shifted(sound, c.after))
			late, fromTS := stamps(shifted(sound, c.after))
			for i := range late {
				if apart := late[i] + fromTS(c.wraps*wrap) - early[i]; apart != 0 {
					t.Errorf("at %s Hz with %+v, block %d is %d samples apart", rate, c, i, apart)
					break
				}
			}
		}
	}
}

// stampsOf is an output that keeps the timestamps of one track.
type stampsOf struct {
	output
	track *fmp4.Track
	all   []int64
}

func (o *stampsOf) Describe(_ string, t *fmp4.Track) error { o.track = t; return nil }
func (*stampsOf) ListSubtitles([]string)                   {}
func (o *stampsOf) WriteAt(s []fmp4.Sample, _ time.Time) error {
	o.all = append(o.all, s[0].DTS)
	return nil
}
