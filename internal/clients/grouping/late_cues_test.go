package grouping

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/scte35"
)

func TestACueWhosePicturePassedDuringAnOutageIsNotSentAsFresh(t *testing.T) {
	knownbug.Always(t, `got "break 13\+0 sent 100`)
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
	knownbug.Always(t, `got "break 43.1\+0 sent`)
	f := &cueFeed{t: t}
	f.connect()
	f.playTo(20)
	f.step = 20 * wrapRate
	next := f.held + f.step + wrapRate/10
	f.source.Cue(next+3*wrapRate, f.held, scte35.Cue{Kind: scte35.Other, Timed: true}, []byte("break"))
	f.playTo(50)
	f.want("break 23.1+0 sent 22.6")
}
