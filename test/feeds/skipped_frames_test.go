package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// keyRule is what skipped pictures do to an encoder's keyframes.
type keyRule string

const (
	byClock keyRule = "clock" // one that is skipped is made up at the next picture
	byTime  keyRule = "time"  // likewise, and the interval counts from there
	byCount keyRule = "count" // the interval counts only the pictures that are encoded
)

// skip leaves out the next picture before it is encoded, so that all the rest decode.
func (e *encoder) skip() {
	e.picture.DTS += int64(e.picture.Duration)
	e.skipped[0]++
	if e.keyBy == byCount || e.keyBy == byTime && e.picture.Key {
		e.sinceKey--
	} else {
		e.sceneCut = e.picture.Key
	}
}

// slice returns the start of a picture's, with its frame_num. A keyframe has its parameter set first.
func (e *encoder) slice(key bool) (units []byte) {
	header := byte(0x41)
	if e.frameNum++; key {
		sps := e.picture.Track.Codec.(*codecs.H264).SPS
		header, e.frameNum, units = 0x65, 0, append([]byte{0, 0, 0, byte(len(sps))}, sps...)
	}
	return append(units, 0, 0, 0, 2, header, 0xe1|byte(e.frameNum%16)<<1)
}

// skipFor has the encoder skip some of its pictures for a while, and lets only those be missing.
func (st *station) skipFor(d time.Duration, rule keyRule, skips func(picture int) bool) {
	e, made := st.encoder, []time.Duration{}
	e.skips = func(time.Duration) bool { return false }
	st.play(2 * s)
	e.keyBy, e.skips = rule, func(at time.Duration) bool {
		if !skips(int((at + ms) / e.picture.Length())) {
			made = append(made, at)
			return false
		}
		st.viewer.excuseTrack("video", at, at)
		return true
	}
	st.play(d)
	e.skips = func(time.Duration) bool { return false }
	st.play(8 * s)
	st.viewer.mu.Lock()
	defer st.viewer.mu.Unlock()
	for _, g := range st.viewer.got["video"] {
		made = slices.DeleteFunc(made, func(at time.Duration) bool { return slices.Contains(g.made, at) })
	}
	if len(made) > 0 {
		st.t.Errorf("%d pictures were lost, from %v", len(made), made[0])
	}
}

func TestRandomSkippedPictures(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, oneOf(d, pal, ntsc), usualStart+d.upTo(2*s), func(st *station) {
			if oneOf(d, st.main, st.backup).skew = d.upTo(300 * ms); d.IntN(2) == 0 {
				st.backup.kill()
			}
			st.encoder.reorders = d.IntN(2) == 0
			st.play(14 * s)
			rule, most, until, resumes := oneOf(d, byClock, byTime, byCount), oneOf(d, 1, 3, 15), 0, 0
			t.Log(rule, most, st.encoder.reorders)
			st.skipFor(30*s, rule, func(n int) bool { // under a third of any group's
				if n >= resumes {
					skipped := 1 + d.IntN(most)
					until, resumes = n+skipped, n+4*skipped+d.IntN(20)
				}
				return n < until
			})
		})
	})
}

func TestPicturesThatAnEncoderSkipsCostNoOthers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rule                keyRule
		from, length, every int
	}{
		{byClock, 45, 12, 100}, {byClock, 50, 20, 150}, {byTime, 45, 12, 100}, {byTime, 50, 30, 230},
		{byCount, 35, 15, 100}, {byCount, 15, 15, 100}, {byCount, 48, 4, 50}, {byCount, 3, 1, 10}, {byCount, 0, 1, 4},
	} {
		for _, reorders := range []bool{false, true} {
			t.Run(fmt.Sprint(c, reorders), func(t *testing.T) {
				t.Parallel()
				fromTheStart(t, pal, usualStart, func(st *station) {
					st.backup.kill()
					if st.encoder.reorders = reorders; reorders {
						st.encoder.lookahead = 8
					}
					st.play(8 * s)
					st.skipFor(18*s, c.rule, func(n int) bool { return (n-c.from)%c.every < c.length })
				})
			})
		}
	}
}

// Groups of 2.67 s belie their period. They are then 2 s long again, while the dead source still tells the time.
func TestAFailoverWhileAnEncoderSkipsPicturesCostsNoOthers(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.skipFor(20*s, byCount, func(n int) bool {
			if st.now() > 27*s {
				st.main.kill()
			}
			return n%4 == 0
		})
	})
}

// The receiver here holds a picture until the next, as ffmpeg does, so the group before the gap is too late.
func TestAnEncoderWithBFramesThatLeavesOutGOPsStaysOnTheAir(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]format{"pal": pal, "ntsc": ntsc} {
		for _, gops := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " ", gops), func(t *testing.T) {
				t.Parallel()
				fromTheStart(t, f, usualStart, func(st *station) {
					st.backup.kill()
					e := st.encoder
					e.reorders, e.keyBy, e.skips = true, byClock, func(at time.Duration) bool {
						n := int((at + ms) / f.group)
						if n < 6 || n > 20 || n%5 >= gops {
							return false
						}
						st.viewer.excuseTrack("video", time.Duration(n-1)*f.group, at)
						return true
					}
					st.play(50 * s)
				})
			})
		}
	}
}

func TestAPublisherThatStartsWhileItsEncoderSkipsPicturesWaits(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			until := 10*s + d.upTo(15*s)
			st.encoder.keyBy, st.encoder.skips = byCount, func(at time.Duration) bool { return at < until && d.IntN(10) < 3 }
			st.viewer.excuse(0, until+6*s)
			st.play(until)
		})
	})
}
