package ingress_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// dice draws the particulars of a source.
type dice struct{ *rand.Rand }

func (d dice) between(low, high time.Duration) time.Duration {
	return low + time.Duration(d.Int64N(int64(high-low)+1))
}

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func oneOf[T any](d dice, values ...T) T { return values[d.IntN(len(values))] }

// sample is a frame: when it was captured, which is its true timestamp, and when its encoder let go of it.
type sample struct{ made, ready time.Duration }

// An encoder returns a track's groups, with their frames in the order of sending.
type encoder func(d dice, length time.Duration) [][]sample

var encoders = map[string]encoder{
	"video": func(d dice, length time.Duration) [][]sample {
		return reorder(d, cutEvery(groupLength(d), captures(frameStep(d), length)))
	},
	"video, cut by count": func(d dice, length time.Duration) [][]sample {
		step := frameStep(d)
		return reorder(d, slices.Collect(slices.Chunk(captures(step, length), int((groupLength(d)+step/2)/step))))
	},
	"video, cut at scenes": func(d dice, length time.Duration) (groups [][]sample) {
		step, often := frameStep(d), oneOf(d, 2, 4, 10)
		all, most := captures(step, length), int(period/step)
		for len(all) > most {
			n := most
			if d.oneIn(often) {
				n = most/10 + d.IntN(most*9/10)
			}
			groups, all = append(groups, all[:n]), all[n:]
		}
		return reorder(d, groups)
	},
	"video from a camera": func(d dice, length time.Duration) [][]sample {
		all := captures(frameStep(d), length)
		for i := range all {
			all[i].made += d.between(0, 8*time.Millisecond)
			all[i].ready = all[i].made
		}
		return cutEvery(groupLength(d), slices.DeleteFunc(all, func(sample) bool { return d.oneIn(40) }))
	},
	"video with stills": func(d dice, length time.Duration) [][]sample {
		step, often := frameStep(d), oneOf(d, 20, 100, 400)
		groups, still := cutEvery(period, captures(step, length)), time.Duration(0)
		for i, g := range groups {
			groups[i] = slices.DeleteFunc(g, func(s sample) bool {
				if s.made > still && d.oneIn(often) {
					still = s.made + d.between(step, oneOf(d, period/4, 3*period))
				}
				return s.made < still && s != g[0]
			})
		}
		return reorder(d, groups)
	},
	"AAC": func(d dice, length time.Duration) [][]sample {
		return cutEvery(groupLength(d), captures(aacStep(d), length))
	},
	"AAC, a group a frame": func(d dice, length time.Duration) [][]sample {
		return slices.Collect(slices.Chunk(captures(aacStep(d), length), 1))
	},
}

// opusWithSilences has a group for each packet, and a packet every 400 ms while nobody speaks.
func opusWithSilences(d dice, length time.Duration) (groups [][]sample) {
	for at := time.Duration(0); at < length; {
		for _, step := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
			for until := min(at+d.between(0, 6*time.Second), length); at < until; at += step {
				groups = append(groups, []sample{{at, at}})
			}
		}
	}
	return groups
}

func frameStep(d dice) time.Duration {
	return oneOf(d, time.Second/10, time.Second/24, time.Second/25, 1001*time.Second/30000, time.Second/30, 1001*time.Second/60000)
}

func aacStep(d dice) time.Duration {
	return 1024 * time.Second / oneOf[time.Duration](d, 44100, 48000)
}

func groupLength(d dice) time.Duration { return oneOf(d, period/4, period/2, period, period) }

func captures(step, length time.Duration) (all []sample) {
	for at := time.Duration(0); at < length; at += step {
		all = append(all, sample{at, at})
	}
	return all
}

// cutEvery starts a group with the first frame after each multiple of length.
func cutEvery(length time.Duration, all []sample) (groups [][]sample) {
	for i, s := range all {
		if i == 0 || s.made/length > all[i-1].made/length {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], s)
	}
	return groups
}

// reorder gives half of all encoders B-frames, which wait for the frame that follows them and are sent after it.
func reorder(d dice, groups [][]sample) [][]sample {
	run := 1 + oneOf(d, 0, 0, 0, 1, 2, 3)
	for _, g := range groups {
		for part := range slices.Chunk(g[1:], run) {
			anchor := part[len(part)-1]
			copy(part[1:], part)
			part[0] = anchor
			for i := range part {
				part[i].ready = anchor.ready
			}
		}
	}
	return groups
}

// batch holds frames back until the next multiple of every, or until their group's end.
func batch(groups [][]sample, every time.Duration) {
	for _, g := range groups {
		for i := range g {
			if g[i].ready = g[i].ready.Truncate(every) + every; len(g) > 1 {
				g[i].ready = min(g[i].ready, g[len(g)-1].ready)
			}
		}
	}
}

// outage is a time in which a line carries nothing.
type outage struct{ from, until time.Duration }

// line carries one connection. Each group has a stream of its own, and pick chooses among those that have a frame waiting.
type line struct {
	jitter   time.Duration
	perFrame time.Duration
	outages  []outage
	pick     func(waiting int) int
}

// arrival is frame i of a group reaching the ingress.
type arrival struct {
	at    time.Duration
	track string
	seq   media.Seq
	group []sample
	i     int
}

// carry sends groups, numbered from first, over a connection that lasts from one time until another.
func (l line) carry(d dice, track string, first media.Seq, groups [][]sample, from, until time.Duration) (all []arrival) {
	var open []arrival // the next frame of each group that has begun
	for now, next := from, 0; now < until && (next < len(groups) || len(open) > 0); {
		for _, o := range l.outages {
			if now >= o.from && now < o.until {
				now = o.until
			}
		}
		soonest := until
		for ; next < len(groups) && groups[next][0].ready <= now; next++ {
			open = append(open, arrival{track: track, seq: first + media.Seq(next), group: groups[next]})
		}
		if next < len(groups) {
			soonest = groups[next][0].ready
		}
		var waiting []int
		for i, a := range open[:min(len(open), 100)] { // as many streams as QUIC allows
			if soonest = min(soonest, a.group[a.i].ready); a.group[a.i].ready <= now {
				waiting = append(waiting, i)
			}
		}
		if len(waiting) == 0 {
			now = soonest + d.between(0, l.jitter)
			continue
		}
		i := waiting[l.pick(len(waiting))]
		if now += l.perFrame; now < until {
			open[i].at = now
			all = append(all, open[i])
		}
		if open[i].i++; open[i].i == len(open[i].group) {
			open = slices.Delete(open, i, i+1)
		}
	}
	return all
}
