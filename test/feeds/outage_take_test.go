package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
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

// clocks gives the first timestamp of each source's own encoder after an outage. With none, they share an encoder.
type clocks []time.Duration

var farApart, bothFromTheirStart = clocks{fromStart, fromStart + 5000*s}, clocks{fromStart, fromStart}

// outages takes the backup, and then has it come back at each of some times after the main source.
func outages(t *testing.T, dark time.Duration, firsts clocks, manual bool, later ...time.Duration) {
	t.Helper()
	onAir(t, pal, usualStart, func(st *station) {
		if manual {
			st.failBackByHand()
		}
		taken := st.take("backup")
		st.play(6 * s)
		st.must(<-taken)
		for _, later := range later {
			st.outage(dark, later, firsts)
		}
	})
}

func TestATakenSourceIsServedAsSoonAsItWorksAfterEachOutage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		dark   time.Duration
		firsts clocks
		manual bool
	}{{3300 * ms, nil, true}, {10 * s, nil, false}, {10 * s, farApart, true}, {24700 * ms, farApart, false}} {
		t.Run(fmt.Sprint(c.dark, c.firsts, c.manual), func(t *testing.T) {
			t.Parallel()
			outages(t, c.dark, c.firsts, c.manual, 2*s, 0, 2720*ms, -3*s, 1080*ms, 40*ms, 12920*ms)
		})
	}
}

func TestATakenSourceWhoseEncoderRestartsAMomentLaterIsNotTakenForLate(t *testing.T) {
	t.Parallel()
	outages(t, 2680*ms, bothFromTheirStart, false, 2920*ms, 880*ms, 1320*ms, -1320*ms, 1480*ms)
}

// restartTogether has two encoders that count from 0 start a picture or three apart, once for each of some times.
func restartTogether(t *testing.T, stated media.Encoders, judged func(*viewer), later ...time.Duration) {
	t.Helper()
	onAir(t, pal, usualStart, func(st *station) {
		taken := st.take("backup")
		st.play(6 * s)
		st.must(<-taken)
		st.state(stated)
		judged(st.viewer)
		for _, later := range later {
			st.outage(10*s, later, bothFromTheirStart)
		}
	})
}

func TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole(t *testing.T) {
	t.Parallel()
	restartTogether(t, media.SeparateEncoders, func(v *viewer) { v.overlap = nil }, 40*ms, -40*ms, 80*ms, -80*ms, 120*ms, -120*ms)
}

// Where the line-up says nothing, they send just what two encoders do that were started on one input, and those must not skip.
// The mark is only for a repeat of the time between their starts. A longer one fails, and so does a hole.
func TestEncodersThatRestartTogetherRepeatNoPicture(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{40 * ms, 80 * ms, 120 * ms} {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			knownbug.Always(t, `the two passed for one feed`)
			var seen *viewer
			restartTogether(t, media.UnstatedEncoders, func(v *viewer) {
				seen, v.overlap["video"], v.overlap["audio"] = v, apart, v.overlap["audio"]+apart
			}, apart, -apart)
			for i, g := range seen.got["video"][1:] {
				if last := seen.got["video"][i]; g.from <= last.to && !t.Failed() {
					t.Errorf("the two passed for one feed, and the pictures from %v to %v came twice", g.from, last.to)
				}
			}
		})
	}
}

// outage kills both sources, and starts the backup some time later than the main one.
func (st *station) outage(dark, later time.Duration, firsts clocks) {
	began, order := st.now(), []*receiver{st.main, st.backup}
	if later < 0 {
		slices.Reverse(order)
	}
	st.main.kill()
	st.backup.kill()
	var back time.Duration
	for i, r := range order {
		if st.play([]time.Duration{dark, later.Abs()}[i]); firsts != nil {
			r.startOwnEncoder(firsts[i])
		} else {
			r.start()
		}
		if r == st.backup {
			back = st.now()
		}
	}
	// A receiver needs a keyframe and a whole group. The group after that may be under way by then.
	due := back + 2*pal.group + 2*s
	st.viewer.excuse(began-2*s, due)
	st.play(due + 6*s - st.now())
	st.viewer.wantOnly("backup", due-s)
	st.viewer.wantTogether(began)
}

// The publishers stay connected, and their feed stops.
func TestATakenSourceIsServedFirstWhenTheFeedOfBothReturns(t *testing.T) {
	each(t, []time.Duration{-400 * ms, -40 * ms, 0, 40 * ms, 400 * ms}, func(st *station, skew time.Duration) {
		st.main.skew, st.backup.skew = max(-skew, 0), max(skew, 0)
		taken := st.take("backup")
		st.play(6 * s)
		st.must(<-taken)
		from := st.now()
		for _, dark := range []time.Duration{8 * s, 3300 * ms, 8700 * ms, 25100 * ms} {
			st.viewer.excuse(st.now()-2*s, st.now()+dark+2*s)
			st.main.deaf, st.backup.deaf = true, true
			st.play(dark)
			st.main.deaf, st.backup.deaf = false, false
			st.play(12500 * ms)
		}
		st.viewer.wantOnly("backup", from)
	})
}
