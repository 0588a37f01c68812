package tsout

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// apart plays a clip whose sound trails its picture, or leads it. The output starts at some time of the story,
// with the latest group of each track, and the channel's times and that distance change before group 12.
// It counts the numbers whose picture and sound got different shifts.
func apart(t *testing.T, c *clip, before, after, joins, step time.Duration, sooner bool) (s *studio, astray int) {
	type due struct {
		name string
		n    int
		born time.Duration
		turn time.Duration // a track's groups come in order
	}
	const age = 1100 * time.Millisecond
	var groups []due
	for _, name := range c.names {
		latest := -time.Hour
		for n := range 40 {
			trails := map[bool]time.Duration{true: before, false: after}[n < 12]
			born := time.Duration(n)*time.Second + max(0, map[bool]time.Duration{true: -trails, false: trails}[name == "video"]) - joins
			if sooner && n >= 12 { // the earlier track gains, after a failover that skips some groups
				if born -= after.Abs(); n < 16 {
					continue
				}
			}
			if latest = max(latest, born); born+age > -time.Second {
				groups = append(groups, due{name, n, born, latest})
			}
		}
	}
	slices.SortStableFunc(groups, func(a, b due) int { return cmp.Compare(a.turn, b.turn) })
	shifts, placed := map[int][]int64{}, map[string]int64{}
	s = broadcast(t, Config{}, func(s *studio) {
		s.list(c)
		for _, g := range groups {
			one := *c
			one.names = []string{g.name}
			s.deliver(&one, g.n, time.Hour+map[bool]time.Duration{true: step}[g.n >= 12], g.born, age)
			s.mu.Lock()
			if track := s.tracks[g.name]; track.lastDTS > placed[g.name] {
				shifts[g.n], placed[g.name] = append(shifts[g.n], track.shift), track.lastDTS
			}
			s.mu.Unlock()
		}
	})
	for _, used := range shifts {
		if slices.Max(used)-slices.Min(used) > 100*ms {
			astray++
		}
	}
	return s, astray
}

func TestTracksThatAFeedSendsSecondsApartPlayInStep(t *testing.T) {
	const sec, milli = time.Second, time.Millisecond
	c := encode(t, "40", plain)
	for _, trails := range []time.Duration{-5300 * milli, -2200 * milli, 900 * milli, 2450 * milli, 4 * sec} {
		for _, story := range []struct {
			joins, step time.Duration
			steps       int64 // or -1 if the output starts before it can know the distance
		}{{7 * sec, 0, 0}, {7500 * milli, 5 * sec, 1}, {7 * sec, -3 * sec, 1}, {0, time.Hour, -1}, {13300 * milli, 5 * sec, -1}, {13300 * milli, -3 * sec, -1}} {
			t.Run(fmt.Sprint(trails, story), func(t *testing.T) {
				t.Parallel()
				s, _ := apart(t, c, trails, trails, story.joins, story.step, false)
				if by := duration(s.tracks["audio"].lastPTS - s.picture.lastPTS); by.Abs() > 100*milli {
					t.Errorf("the sound plays %v after its picture", by)
				}
				if story.steps >= 0 {
					a := analyse(t, s.ts)
					want(t, "pauses", slices.Concat(a.pauses(picturePID, 0.1), a.pauses(firstSoundPID, 0.1)), nil)
					want(t, "steps", s.times.steps, story.steps)
				}
			})
		}
	}
}

func TestTracksStayInStepAtASourceThatSendsThemOtherwiseApart(t *testing.T) {
	const milli = time.Millisecond
	c := encode(t, "40", plain)
	distances := []time.Duration{-4000 * milli, -1600 * milli, 0, 800 * milli, 2400 * milli}
	for _, before := range distances {
		for _, after := range distances {
			for _, step := range []time.Duration{0, 700 * milli, -700 * milli} {
				t.Run(fmt.Sprint(before, after, step), func(t *testing.T) {
					t.Parallel()
					// What the earlier track has queued can't be moved when the later one shows what it needs.
					allowed := 3 + int(max(before.Abs(), after.Abs())/time.Second)
					if step == 0 && min(before, 0) <= after && after <= max(before, 0) { // they only come closer
						allowed = 1
					}
					usual := map[bool]int{true: 3 + int(after.Abs()/time.Second), false: 1}[step != 0 || after.Abs() > before.Abs()]
					if before > 0 && after == 0 && step < 0 { // see journal/eased-checks.md
						usual++
					}
					for sooner, most := range map[bool]int{false: min(usual, allowed), true: allowed} {
						if _, astray := apart(t, c, before, after, 7*time.Second, step, sooner); astray > most {
							t.Errorf("%d groups are out of step, if the earlier track gains: %v", astray, sooner)
						}
					}
				})
			}
		}
	}
}
