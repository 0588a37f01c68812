package grouping

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/scte35"
)

func TestACueWhosePicturePassedDuringAnOutageIsNotSentAsFresh(t *testing.T) {
	f := &cueFeed{t: t}
	f.connect()
	f.playTo(10)
	f.announce("break", 3)
	f.playTo(11)
	f.sent.now, f.held = 100*wrapRate, 100*wrapRate
	f.connect()
	f.playTo(105)
	f.want("")
}

func TestACueJustAheadOfTheFirstPictureAfterAStepKeepsItsPicture(t *testing.T) {
	for _, step := range []int64{-20, 5, 20, 300} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			if step == 5 {
				knownbug.Always(t, `got "break 5028.1`)
			}
			f := &cueFeed{t: t, step: 5000 * wrapRate, held: 5000 * wrapRate}
			f.connect()
			f.playTo(20)
			f.announce("early", 60)
			f.step += step * wrapRate
			next := f.held + step*wrapRate + wrapRate/10
			f.source.Cue(next+3*wrapRate, f.held, scte35.Cue{Kind: scte35.Other, Timed: true}, []byte("break"))
			f.playTo(90)
			f.want("break 5023.1+0 sent 22.6, early 5080+0 sent 79.5")
		})
	}
}

// A receiver that has seen no cue before must place it as its partner does.
func TestAFirstCueAtAStepBackIsNotPlacedInThePast(t *testing.T) {
	f := &cueFeed{t: t, step: 5000 * wrapRate, held: 5000 * wrapRate}
	f.connect()
	f.playTo(20)
	f.step -= 4 * wrapRate
	f.source.Cue(f.held-4*wrapRate+wrapRate/10+3*wrapRate, f.held, scte35.Cue{Kind: scte35.Other, Timed: true}, []byte("break"))
	f.playTo(40)
	f.want("break 5023.1+0 sent 22.6")
}

func TestACueAtASmallStepHasTheTimesThatItsFeedShows(t *testing.T) {
	const second, picture = wrapRate, wrapRate / 10
	timed := scte35.Cue{Kind: scte35.Out, Timed: true, Events: []scte35.Event{{Kind: scte35.Out}}}
	for name, test := range map[string]struct {
		odd    int64 // is added to the step
		before func(*cueFeed)
		first  string
	}{
		"the usual notice": {0, func(f *cueFeed) { f.announce("earlier", 3) }, "earlier 5018+0 sent 17.5, "},
		"a picture's time": {1000, func(*cueFeed) {}, ""},
		"a repeat":         {0, func(f *cueFeed) { f.source.Cue(f.held+8*second+picture, f.held, timed, []byte("break")) }, ""},
	} {
		for _, step := range []int64{-5 * second, -second, 5 * second} {
			for _, newTimes := range []int64{0, 1} {
				t.Run(fmt.Sprint(name, " ", step, newTimes), func(t *testing.T) {
					f := &cueFeed{t: t, step: 5000 * second, held: 5000 * second}
					f.connect()
					f.playTo(15)
					test.before(f)
					f.playTo(20)
					f.step += step + test.odd
					f.source.Cue(f.held+newTimes*(step+test.odd)+picture+3*second, f.held, timed, []byte("break"))
					f.playTo(40)
					f.want(test.first + "break 5023.1+0 sent 22.6")
				})
			}
		}
	}
}
