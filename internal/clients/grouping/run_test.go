package grouping

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

func TestARunStandsStillWhileItsTimestampsKeepTime(t *testing.T) {
	const period = 2 * time.Second
	origin := time.UnixMilli(1_800_000_000_000)
	relay := &word{}
	c := runClock{run: fmp4.Run{Period: period}, times: newTimeline(relay, period, quiet)}
	// group brings two samples, of which the first is late, and begins two tracks.
	group := func(seq uint64, slip time.Duration) fmp4.Run {
		at := time.Duration(seq) * period
		c.observe(origin.Add(at+slip+time.Second), at)
		c.observe(origin.Add(at+slip+time.Second), at+time.Second)
		first := c.begin(seq)
		if !c.earliest.IsZero() {
			t.Fatalf("the samples before group %d still count towards the next", seq)
		}
		c.observe(origin.Add(at+slip+time.Second), at+period)
		if second := fmp4.RunOf(fmp4.WithRun(nil, c.begin(seq))); second != first {
			t.Fatalf("the tracks of group %d state %v and %v", seq, first, second)
		}
		c.earliest = time.Time{}
		return first
	}
	first := group(0, 0)
	if first.ID == 0 || !first.Origin.Equal(origin) || first.Period != period {
		t.Fatalf("the first run is %v", first)
	}
	if jittered := group(1, 80*time.Millisecond); jittered != first {
		t.Errorf("jitter changed the run to %v", jittered)
	}
	if drifted := group(2, time.Second); drifted != first {
		t.Errorf("after a drift of 1 s the run is %v", drifted)
	}
	for i, c := range []struct{ partner, own, want time.Duration }{
		{500 * time.Millisecond, 0, 0},
		{-500 * time.Millisecond, 0, -500 * time.Millisecond},
		{3600 * time.Millisecond, 3 * time.Second, 3600 * time.Millisecond}, // it has drifted a budget's length
		{time.Minute, 3 * time.Second, 3600 * time.Millisecond},
	} {
		relay.channel = saying(client.Timeline{Reached: time.Hour, Live: true, Origin: origin.Add(c.partner)})
		if got := group(uint64(3+i), c.own).Origin.Sub(origin); got != c.want {
			t.Errorf("with origins %+v, the pair states %v", c, got)
		}
	}
	if leapt := group(7, -time.Hour); leapt.ID == first.ID || !leapt.Origin.Equal(origin.Add(-time.Hour)) {
		t.Errorf("after a leap of an hour the run is %v", leapt)
	}
}

func TestGroupsRestateRecentCuesAndTheStartOfABreak(t *testing.T) {
	const period = 2 * time.Second
	c := runClock{run: fmp4.Run{Period: period}, times: newTimeline(&word{}, period, quiet)}
	sent := map[uint64]cue{
		2:  {Cue: scte35.Cue{Events: []scte35.Event{{Kind: scte35.Out}}}, at: 4 * wrapRate, section: []byte("a")},
		3:  {Cue: scte35.Cue{Events: []scte35.Event{{Kind: scte35.Other}}}, at: 6 * wrapRate, section: []byte("x")},
		5:  {Cue: scte35.Cue{Events: []scte35.Event{{Kind: scte35.In}}}, at: 10 * wrapRate, section: []byte("y")},
		10: {Cue: scte35.Cue{Events: []scte35.Event{{Kind: scte35.Out, Duration: period}}}, at: 20 * wrapRate, section: []byte("b")}, // no In follows
	}
	var stated []string
	for seq := range uint64(25) {
		if cue, ok := sent[seq]; ok {
			c.note(cue)
		}
		c.observe(time.Now(), time.Duration(seq)*period)
		names := ""
		for at, section := range fmp4.RunOf(fmp4.WithRun(nil, c.begin(seq))).Cues.All {
			if names += string(section); string(sent[uint64(at/period)].section) != string(section) {
				t.Errorf("group %d has %s at %v", seq, section, at)
			}
		}
		stated = append(stated, names)
	}
	if got, want := strings.Join(stated, ","), ",,a,ax,ax,axy,axy,axy,axy,axy,ayb,ayb,b,b,b,b,b,b,b,b,b,b,b,,"; got != want {
		t.Errorf("the groups state %s, want %s", got, want)
	}
}

func TestABacklogKeepsItsDatesAndAFeedThatStaysLateGetsNewOnes(t *testing.T) {
	const period = 2 * time.Second
	origin := time.UnixMilli(1_800_000_000_000)
	for _, c := range []struct{ late, want []int }{
		{[]int{0, 0, 9, 7, 5, 3, 1, 0}, []int{0, 0, 0, 0, 0, 0, 0, 0}},
		{[]int{0, 0, 8, 7, 6, 5, 4, 3}, []int{0, 0, 0, 0, 0, 0, 0, 0}},
		{[]int{0, 0, 9, 9, 9}, []int{0, 0, 0, 9, 9}},
	} {
		clock := runClock{run: fmp4.Run{Period: period}, times: newTimeline(&word{}, period, quiet)}
		for seq, late := range c.late {
			at := time.Duration(seq) * period
			clock.observe(origin.Add(at+time.Duration(late)*time.Second), at)
			if got := clock.begin(uint64(seq)).Origin.Sub(origin); got != time.Duration(c.want[seq])*time.Second {
				t.Errorf("with groups late by %d s, group %d is dated %v later", c.late, seq, got)
			}
		}
	}
}
