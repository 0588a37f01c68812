package sim

import (
	"testing"
)

func TestASeedInWhichLostPacketsCutAGroup(t *testing.T) {
	t.Parallel()
	const seed = 1130001354
	pass(t, Declaring(Lossy(Random(seed), seed)).String())
}

func TestLostPacketsCutNoGroup(t *testing.T) {
	t.Parallel()
	const text = `
duration: 30m
mesh: {links: [{between: [e, a], rtt: 18ms, loss: 5%}, {between: [e, b], rtt: 20ms}]}
channels: [{path: news/one, bitrate: 20.48kbit, group: 500ms, frames: 5, keyframe: 1, sources: [{name: main, at: [a], skew: 300ms}, {name: spare, at: [b], cost: 1}]}]
viewers: [{at: [e], join: 1s}]`
	if r, err := Run("scenario", text, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
