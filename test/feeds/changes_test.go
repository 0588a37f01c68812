package feeds

import (
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// These are ordinary changes in a feed that lacks nothing, so the viewer must lack nothing.

// setChannels changes the sound's format from its next block on.
func (e *encoder) setChannels(n uint8) {
	track, err := fmp4.NewTrack(fmp4.Description{ID: 2, Timescale: 48000, Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: n}}})
	e.st.must(err)
	e.sound.Track = track
}

// anyFeed runs a story on a pair with some skew, whose sound may trail.
func (d dice) anyFeed(t *testing.T, prepare, story func(*station)) {
	fromTheStart(t, oneOf(d, pal, ntsc), usualStart+d.upTo(2*s), func(st *station) {
		oneOf(d, st.main, st.backup).skew = d.upTo(400 * ms)
		st.encoder.soundLag = oneOf(d, 0, d.upTo(800*ms))
		t.Logf("the skews are %v and %v, and the sound trails by %v", st.main.skew, st.backup.skew, st.encoder.soundLag)
		if prepare != nil {
			prepare(st)
		}
		st.play(10 * s)
		story(st)
		st.play(6*s + d.upTo(2*s))
		st.main.kill()
		st.play(2 * s)
		st.viewer.excuse(st.now()+8*s, time.Hour) // what trails is still on its way when the story ends
	})
}

func TestAChangeOfTheSoundsFormatLateInAGroupLosesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		d.anyFeed(t, nil, func(st *station) {
			for i := range 5 {
				st.play(30 * s)
				st.playInto(850*ms + d.upTo(1100*ms))
				withBreak := d.IntN(2) == 0
				t.Logf("at %v the format changes; at a keyframe: %v", st.now(), withBreak)
				if withBreak {
					st.encoder.forceKeyframe()
				}
				st.play(st.encoder.soundLag)
				st.encoder.setChannels([]uint8{6, 2}[i%2])
			}
		})
	})
}

// playInto plays until so long after a group's keyframe.
func (st *station) playInto(phase time.Duration) {
	st.play((st.encoder.groupBegan() + phase + 4*s - st.now()) % (2 * s))
}

func TestAChangeOfTheSoundsFormatEarlyInAGroupLosesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		d.anyFeed(t, nil, func(st *station) {
			st.playInto(oneOf(d, 40*ms, d.upTo(850*ms)))
			st.play(st.encoder.soundLag)
			t.Logf("at %v the format changes", st.now())
			st.encoder.setChannels(6)
		})
	})
}

func TestAChangeOfTheSoundsFormatSoonAfterAnotherLosesNothing(t *testing.T) {
	shows(t, func(st *station) {
		st.playInto(300 * ms)
		st.encoder.setChannels(6)
		st.play(4500 * ms)
		st.encoder.setChannels(2)
		st.viewer.excuseTrack("audio", 14500*ms, 16600*ms)
	}, lacksSound(16*s))
}

// The standby has started since the change, so its sound is cut on the grid.
func TestHLSHasNoHoleInItsSoundAtAFailoverAfterAChangeOfFormat(t *testing.T) {
	showsIn(t, func() (hole bool) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.playInto(300 * ms)
			st.encoder.setChannels(6)
			st.play(2 * s)
			st.backup.start()
			st.play(7 * s)
			st.viewer.excuse(st.now()-4*s, st.now()+2*s)
			st.sites[1].playlist("audio.list.m3u8")
			st.main.kill()
			st.play(6 * s)
			list := st.sites[1].playlist("audio.list.m3u8")
			for i, segment := range list.Segments[1:] {
				before := list.Segments[i]
				hole = hole || segment.DateTime.Sub(*before.DateTime)-before.Duration > s/2
			}
		})
		return hole
	})
}

// The relay has the picture's group already when the short group of sound comes.
func TestHLSHasNoSoundTwiceAtAChangeOfItsFormat(t *testing.T) {
	each(t, []time.Duration{300 * ms, 1500 * ms}, func(st *station, into time.Duration) {
		st.playInto(into)
		st.encoder.setChannels(6)
		st.play(8 * s)
		st.sites[1].playlist("video.list.m3u8")
		list := st.sites[1].playlist("audio.list.m3u8")
		for i, segment := range list.Segments[1:] {
			if before := list.Segments[i]; (segment.DateTime.Sub(*before.DateTime) - before.Duration).Abs() > frame {
				st.t.Errorf("%s lasts %v, and the next begins after %v", before.URI, before.Duration, segment.DateTime.Sub(*before.DateTime))
			}
		}
	})
}

// changeFormats changes the sound's format a few times, at any distance. Each may cost the group that it falls in.
func (d dice) changeFormats(st *station) {
	for i := range 2 + d.IntN(3) {
		st.play(oneOf(d, 0, 6*s) + 500*ms + d.upTo(2*s))
		st.t.Logf("at %v the format changes", st.now())
		st.encoder.setChannels([]uint8{6, 2}[i%2])
		st.viewer.excuseTrack("audio", st.now()-2100*ms, st.now()+2100*ms)
	}
}

func TestAReceiverThatStartsAfterChangesOfTheSoundsFormatIsHeard(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			lone := d.IntN(2) == 0
			if lone {
				st.backup.kill()
			}
			d.changeFormats(st)
			st.play(d.upTo(4 * s))
			st.main.kill()
			st.main.skew = d.upTo(450 * ms)
			st.main.start()
			if lone {
				st.viewer.excuse(st.now()-2500*ms, st.now()+4*s)
			} else {
				st.play(6*s + d.upTo(2*s))
				st.backup.kill()
				st.viewer.excuseTrack("audio", st.now()-2100*ms, st.now()+2*s) // the two cut it elsewhere
			}
			st.play(16 * s)
		})
	})
}

func TestTheSlateIsHeardAfterChangesOfTheSoundsFormat(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		withSlate(t, pal, func(st *station, sc *screen, _ func()) {
			st.backup.kill()
			d.changeFormats(st)
			st.play(d.upTo(4 * s))
			st.main.kill()
			st.play(8 * s)
			sc.want("main slate")
		})
	})
}

func TestKeyframesThatMoveTwiceInASecondLoseNoSound(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		d.anyFeed(t, nil, func(st *station) {
			for range 5 {
				st.play(6*s + d.upTo(2*s))
				apart := 200*ms + d.upTo(s)
				t.Logf("at %v the keyframes move, and again %v later", st.now(), apart)
				st.encoder.forceKeyframe()
				st.play(apart)
				st.encoder.forceKeyframe()
			}
		})
	})
}

// rung is a second rendition, which a multiplexer sends some time before the first or after it.
type rung struct {
	track  *fmp4.Track
	lag    time.Duration
	coming []arrival
	held   *fmp4.Sample
}

func (g *rung) send(sample fmp4.Sample, at time.Duration) {
	if g != nil && sample.Track.Codec.IsVideo() {
		sample.Track = g.track
		g.coming = append(g.coming, arrival{sample, at + g.lag})
	}
}

func (g *rung) receive(r *receiver) {
	for ; g != nil && len(g.coming) > 0 && g.coming[0].at <= r.st.now() && r.held != nil; g.coming = g.coming[1:] {
		next := g.coming[0].Sample
		if g.held == nil {
			r.st.must(r.source.Describe("video1", g.track))
		} else {
			g.held.More = !next.Key
			r.st.must(r.source.Write([]fmp4.Sample{*g.held}))
		}
		g.held = &next
	}
}

func TestABreakCostsNoRenditionOfALadderThatComesApart(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		d.anyFeed(t, func(st *station) {
			lag := d.upTo(1600*ms) - 800*ms
			t.Logf("the second rendition comes %v after the first", lag)
			for _, r := range []*receiver{st.main, st.backup} {
				r.rung, r.skew = &rung{track: st.encoder.picture.Track.As(3, 90000), lag: lag}, r.skew-min(lag, 0)
			}
			st.viewer.watch("video1")
		}, func(st *station) {
			for range 6 {
				st.play(4*s + d.upTo(2*s))
				t.Logf("at %v the keyframes move, %v into a group", st.now(), st.now()-st.encoder.groupBegan())
				st.encoder.forceKeyframe()
			}
		})
	})
}
