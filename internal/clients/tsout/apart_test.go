package tsout

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// apart plays a clip whose sound trails its picture, or leads it. The output starts at some time of the story,
// with the latest group of each track, and the channel's times step before group 12.
func apart(t *testing.T, c *clip, trails, joins, step time.Duration) *studio {
	type due struct {
		name string
		n    int
		born time.Duration
	}
	const age = 1100 * time.Millisecond
	var groups []due
	for _, name := range c.names {
		for n := range 40 {
			born := time.Duration(n)*time.Second + max(0, map[bool]time.Duration{true: -trails, false: trails}[name == "video"]) - joins
			if born+age > -time.Second {
				groups = append(groups, due{name, n, born})
			}
		}
	}
	slices.SortStableFunc(groups, func(a, b due) int { return cmp.Compare(a.born, b.born) })
	return broadcast(t, Config{}, func(s *studio) {
		s.list(c)
		for _, g := range groups {
			one := *c
			one.names = []string{g.name}
			s.deliver(&one, g.n, time.Hour+map[bool]time.Duration{true: step}[g.n >= 12], g.born, age)
		}
	})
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
				s := apart(t, c, trails, story.joins, story.step)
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
