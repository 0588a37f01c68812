package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// wantTogether fails the test if a picture after a place in the programme has another source's sound in its middle.
func (v *viewer) wantTogether(from time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, picture := range v.got["video"] {
		middle := (picture.from + picture.to) / 2
		if picture.from >= from && slices.ContainsFunc(v.got["audio"], func(sound group) bool {
			return sound.from < middle && middle < sound.to && sound.source != picture.source
		}) {
			v.st.t.Errorf("at %v only the picture is from %s", middle.Round(ms), picture.source)
		}
	}
}

// Each outage has the taken source back at another time, from 3 s before the other to 13 s after it.
func TestATakenSourceIsServedAsSoonAsItWorksAfterEachOutage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		dark              time.Duration
		ownClocks, manual bool
	}{{3300 * ms, false, true}, {10 * s, false, false}, {10 * s, true, true}, {24700 * ms, true, false}} {
		t.Run(fmt.Sprint(c.dark, c.ownClocks, c.manual), func(t *testing.T) {
			t.Parallel()
			onAir(t, pal, usualStart, func(st *station) {
				if c.manual {
					st.failBackByHand()
				}
				taken := st.take("backup")
				st.play(6 * s)
				st.must(<-taken)
				for _, later := range []time.Duration{2 * s, 0, 2720 * ms, -3 * s, 1080 * ms, 40 * ms, 12920 * ms} {
					st.outage(c.dark, later, c.ownClocks)
				}
			})
		})
	}
}

// outage kills both sources, and starts the backup some time later than the main one.
func (st *station) outage(dark, later time.Duration, ownClocks bool) {
	began, order := st.now(), []*receiver{st.main, st.backup}
	if later < 0 {
		slices.Reverse(order)
	}
	st.main.kill()
	st.backup.kill()
	var back time.Duration
	for i, r := range order {
		if st.play([]time.Duration{dark, later.Abs()}[i]); ownClocks {
			r.startOwnEncoder(fromStart + time.Duration(i)*5000*s)
		} else {
			r.start()
		}
		if r == st.backup {
			back = st.now()
		}
	}
	// A receiver needs a keyframe and a whole group. The group after that may be under way by then.
	due := back + 2*pal.group + 2*s
	if ownClocks {
	}
	st.viewer.excuse(began-2*s, due)
	st.play(due + 6*s - st.now())
	st.viewer.wantOnly("backup", due-s)
	st.viewer.wantTogether(began)
}
