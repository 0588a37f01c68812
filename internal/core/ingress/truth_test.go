package ingress_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of the sources with true timestamps")
	seeds     = flag.Uint64("seeds", 150, "how many of them to play")
	ambiguous = flag.Bool("ambiguous", false, "include sound whose silences look like stalls")
)

const tolerance = 250 * time.Millisecond

// broadcast is a source whose timestamps are true, drawn from a seed.
type broadcast struct {
	dice
	traits []string
	length time.Duration
	scale  uint64
	drift  float64 // of the encoder's clock
	tracks map[string][][]sample
	line   line
	slack  time.Duration // by which every frame may be late, so that nothing can show it
	lives  []life
}

// life is one connection.
type life struct {
	from, until time.Duration
	resent      int  // groups before the one under way
	rebased     bool // timestamps start from 0
	recounted   bool // so do numbers
	clean       bool // its end
}

// has gives one in n sources a trait.
func (c *broadcast) has(trait string, n int) bool {
	has := c.oneIn(n)
	if has {
		c.traits = append(c.traits, trait)
	}
	return has
}

func newBroadcast(seed uint64) *broadcast {
	c := &broadcast{dice: dice{rand.New(rand.NewPCG(seed, 0))}, length: time.Minute}
	kind := oneOf(c.dice, slices.Sorted(maps.Keys(encoders))...)
	c.traits, c.scale = []string{kind}, oneOf[uint64](c.dice, 1000, 90_000, 1e6)
	if c.has("hours", 1000) {
		c.length = 2 * time.Hour
	}
	if c.has("drift", 2) {
		c.drift = (c.Float64() - 0.5) / 1000
	}
	c.tracks = map[string][][]sample{"video": encoders[kind](c.dice, c.length)}
	if c.has("Opus", 4) {
		c.tracks["sound"] = opusWithSilences(c.dice, c.length)
	}
	if c.has("batches", 4) {
		every := oneOf(c.dice, period/20, period/10, period/4)
		batch(c.tracks["video"], every)
		c.slack = every
	} else if len(c.tracks["video"][0]) > 1 && c.has("whole groups", 6) {
		batch(c.tracks["video"], time.Hour*24)
	}
	c.drawLine()
	c.drawLives()
	// Silences can't be told from stalls by timestamps that are too coarse to be seen to be even, or that start anew.
	if !*ambiguous && (c.scale == 1000 || slices.Contains(c.traits, "rebases") || slices.Contains(c.traits, "restarts")) {
		delete(c.tracks, "sound")
	}
	return c
}

func (c *broadcast) drawLine() {
	c.line = line{jitter: oneOf(c.dice, 0, 5*time.Millisecond, 40*time.Millisecond), perFrame: 20 * time.Microsecond, pick: func(int) int { return 0 }}
	if c.has("thin line", 3) {
		c.line.perFrame = c.between(time.Millisecond/2, 5*time.Millisecond)
	}
	if c.has("interleaved", 3) {
		c.line.pick = c.IntN
	} else if c.has("newest first", 4) {
		c.line.pick = func(waiting int) int { return waiting - 1 }
	}
	if c.has("hiccups", 3) {
		for at := time.Duration(0); at < c.length; {
			at += c.between(0, 10*time.Second)
			c.line.outages = append(c.line.outages, outage{at, at + c.between(0, 800*time.Millisecond)})
		}
	}
	if c.has("stall", 3) {
		at := c.between(0, c.length/2)
		c.line.outages = append(c.line.outages, outage{at, at + c.between(time.Second, 12*time.Second)})
	}
	slices.SortFunc(c.line.outages, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
}

func (c *broadcast) drawLives() {
	reconnects := c.has("reconnects", 2)
	resends, rebases, restarts := c.has("resends", 2), reconnects && c.has("rebases", 2), reconnects && c.has("restarts", 3)
	for at := c.between(0, 3*period); at < c.length-5*period; at += c.between(0, oneOf(c.dice, period/4, 4*period)) {
		l := life{from: at, until: c.length - period, rebased: rebases, clean: restarts && c.oneIn(2)}
		if reconnects {
			l.until = min(l.until, at+c.between(0, c.length/2))
		}
		if l.recounted = restarts && len(c.lives) == 1; resends && !l.recounted {
			l.resent = c.IntN(3)
		}
		c.lives, at = append(c.lives, l), l.until
	}
}

// dated is what the ingress made of a group.
type dated struct {
	arrival // of its last frame
	life    life
	older   time.Duration // than it really is
}

// performance plays a broadcast to an ingress.
type performance struct {
	*broadcast
	*bench
	start   time.Time
	swept   time.Time
	holds   map[string]feed.Hold
	waiting []dated
	done    []dated
}

func (c *broadcast) play(t *testing.T) []dated {
	b := newBench(t)
	p := &performance{broadcast: c, bench: b, start: b.now, holds: map[string]feed.Hold{"video": b.hold, "sound": b.carry("sound")}}
	b.source.Leave(b.now, false)
	for _, l := range c.lives {
		p.live(l)
	}
	return p.done
}

func (p *performance) live(l life) {
	p.waitUntil(l.from)
	p.connect()
	var all []arrival
	zero := map[string]time.Duration{}
	for _, track := range slices.Sorted(maps.Keys(p.tracks)) {
		groups := p.tracks[track]
		p.source.Info(track, media.Info{Timescale: p.scale})
		begun, _ := slices.BinarySearchFunc(groups, l.from, func(g []sample, at time.Duration) int { return cmp.Compare(g[0].ready, at) })
		first := max(begun-1-l.resent, 0)
		seq := media.Seq(1000 + first)
		if l.recounted {
			first, seq = min(begun, len(groups)-1), 0
		}
		if zero[track] = -time.Hour; l.rebased || l.recounted {
			zero[track] = groups[first][0].made
		}
		all = append(all, p.line.carry(p.dice, track, seq, groups[first:], l.from, l.until)...)
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	for _, a := range all {
		ticks := func(i int) int64 {
			return int64((a.group[i].made-zero[a.track]).Seconds()*(1+p.drift)*float64(p.scale) + 0.5)
		}
		delta := ticks(a.i)
		if p.waitUntil(a.at); a.i == 0 {
			p.source.Begin(p.now, a.track, a.seq)
		} else {
			delta -= ticks(a.i - 1)
		}
		p.source.Frame(p.now, a.track, a.seq, media.AppendFrame(nil, delta, nil))
		if a.i == len(a.group)-1 {
			p.source.End(p.now, a.track, a.seq)
			p.waiting = append(p.waiting, dated{arrival: a, life: l})
		}
	}
	p.waitUntil(l.until)
	p.source.Leave(p.now, l.clean)
	p.waiting = nil
}

func (p *performance) waitUntil(at time.Duration) {
	for until := p.start.Add(at); p.now.Before(until); {
		p.wait(min(until.Sub(p.now), 20*time.Millisecond))
		if p.now.Sub(p.swept) > time.Second {
			p.swept = p.now
			p.feeds.Tick(p.now)
		}
		p.waiting = slices.DeleteFunc(p.waiting, func(d dated) bool {
			hold := p.holds[d.track]
			g := hold.Copy(d.seq)
			if g != nil && g.Whole && g.Life == hold.Report().Life {
				d.older = p.start.Add(d.group[0].made).Sub(g.Born)
				p.done = append(p.done, d)
			}
			return g == nil || g.Whole || g.Dead
		})
	}
}

// live reports whether a group was made during its connection, and came as soon as it was ready.
func (d dated) live() bool {
	return d.group[0].made >= d.life.from && d.at-d.group[d.i].ready < 300*time.Millisecond
}

// misdated describes the first group of a broadcast that is live and looks old, or is old and looks fresher.
func (c *broadcast) misdated(t *testing.T) string {
	type subscription struct {
		life
		track string
	}
	// Until a frame has come on time, nothing need show how old a connection's groups are.
	shown := map[subscription]bool{}
	for _, d := range c.play(t) {
		s := subscription{d.life, d.track}
		shown[s] = shown[s] || d.at-d.group[d.i].made < c.slack+tolerance/2
		if d.older > tolerance && d.live() || -d.older > c.slack+tolerance && shown[s] {
			return fmt.Sprintf("%q at a timescale of %d: %s group %d, whole at %v, is dated %v early", c.traits, c.scale, d.track, d.seq, d.at, d.older)
		}
	}
	return ""
}

// runs cuts a number of seeds down for a short test.
func runs(n uint64) uint64 {
	if testing.Short() {
		return n / 10
	}
	return n
}

func TestTrueTimestampsGiveTrueAges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+runs(*seeds); seed++ {
		if what := newBroadcast(seed).misdated(t); what != "" {
			t.Errorf("seed %d, %s", seed, what)
		}
	}
}

func TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect(t *testing.T) {
	for _, seed := range []uint64{160, 971} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed == 160 && !hasMediaTime(t) {
				knownbug.Always(t, `is dated \S+ early`)
			}
			if what := newBroadcast(seed).misdated(t); what != "" {
				t.Error(what)
			}
		})
	}
}
