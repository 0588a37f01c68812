package slate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A group must open with a keyframe and last one period, whatever the file's own intervals. So each takes pictures from one
// of its keyframes on, in the order of decoding, which can be cut anywhere. They are then spaced evenly over the period.

// mostRepeats is how often a very short file may come in one group. Its pictures are held for longer instead, since keyframes are large.
const mostRepeats = 4

// mostDrift is how far a group's sound may begin from its picture.
const mostDrift = 60 * time.Millisecond

// loop is a file's picture, cut into groups of one length.
type loop struct {
	groups [][]picture
	delay  int // the most places by which a picture is decoded after its turn
	// whole: the groups have nearly all of the file, so its sound can keep in step with them.
	whole bool
	// sounds are the times in the file at which each group's sound then begins. It plays on, but for jumps that keep it within mostDrift.
	sounds []time.Duration
	jumps  bool
}

// picture is a sample, and its place among those of its group as they are shown.
type picture struct {
	*fmp4.Sample
	rank int
}

type loopKey struct {
	*stream
	period time.Duration
}

// loop returns a picture's. The first call warns of what it leaves out.
func (f *File) loop(s *stream, period time.Duration) *loop {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := loopKey{s, period}
	if f.loops[key] == nil {
		l, shown := cut(s, period)
		cure := fmt.Sprintf("ffmpeg -force_key_frames 'expr:gte(t,n_forced*%v)' -forced-idr 1", period.Seconds())
		if f.loops[key] = l; !l.whole && shown < len(s.samples) {
			f.log.Warn("the slate's keyframes do not come at each group, so only part of its picture is shown; that matters only if it moves",
				"group", period, "shown", fmt.Sprintf("%d%%", 100*shown/len(s.samples)), "cure", cure)
		} else if l.whole && l.jumps && len(f.sounds) > 0 {
			f.log.Warn("the slate's keyframes are not quite a group apart, so its sound jumps to keep in step with its picture", "group", period, "cure", cure)
		}
	}
	return f.loops[key]
}

// cut returns a picture's loop, and how many of its samples are in that.
func cut(s *stream, period time.Duration) (l *loop, shown int) {
	total := len(s.samples)
	usual := min(max(int((s.track.Ticks(period)+s.step/2)/s.step), 1), mostRepeats*total)
	opens := func(i int) bool { return s.samples[i%total].Opens() }
	l = new(loop)
	for start := 0; start < total; {
		// A keyframe that is nearly due ends the group, which then plays a little faster or slower.
		end := start + usual
		for off := 0; off <= usual/10; off++ {
			if i := slices.IndexFunc([]int{end + off, end - off}, opens); i >= 0 {
				end += []int{off, -off}[i]
				break
			}
		}
		group, delay := s.pictures(start, end)
		l.groups, l.delay = append(l.groups, group), max(l.delay, delay)
		l.addSound(s.samples[start].PTS(), period)
		shown += min(end, total) - start
		for start = end; start < total && !opens(start); {
			start++
		}
	}
	l.whole = shown >= total*9/10 && total >= usual
	return l, shown
}

// addSound places the sound of a group whose first picture has some time in the file.
func (l *loop) addSound(picture, period time.Duration) {
	if n := len(l.sounds); n > 0 {
		if onward := l.sounds[n-1] + period; (picture-onward).Abs() <= mostDrift || picture < l.sounds[n-1] { // times may start again
			picture = onward
		} else {
			l.jumps = true
		}
	}
	l.sounds = append(l.sounds, picture)
}

// pictures returns the samples from start to end, which go on from the file's beginning, and the most that one comes after its turn.
func (s *stream) pictures(start, end int) (group []picture, delay int) {
	total := len(s.samples)
	order, runs, run := make([]int, end-start), make([]int, end-start), 0
	for i := range order {
		group = append(group, picture{Sample: &s.samples[(start+i)%total]})
		if group[i].Opens() { // times may start again here
			run++
		}
		order[i], runs[i] = i, run
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(runs[a], runs[b]), cmp.Compare(group[a].PTS(), group[b].PTS()))
	})
	for rank, i := range order {
		group[i].rank, delay = rank, max(delay, i-rank)
	}
	return group, delay
}
