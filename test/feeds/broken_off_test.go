package feeds

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// collect subscribes to a further track, and returns what gives its groups so far.
func (v *viewer) collect(channel, track string) func() []*client.Group {
	sub, err := v.watcher.Subscribe(channel, track, client.SubscribeOptions{Sparse: track == catalog.CueTrack})
	v.st.must(err)
	var mu sync.Mutex
	var groups []*client.Group
	go func() {
		for event, err := sub.Next(v.st.t.Context()); err == nil; event, err = sub.Next(v.st.t.Context()) {
			if g, ok := event.(*client.Group); ok {
				mu.Lock()
				groups = append(groups, g)
				mu.Unlock()
			}
		}
	}()
	return func() []*client.Group {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(groups)
	}
}

// announce gives both receivers a cue for a break that is some time ahead.
func (st *station) announce(id uint32, ahead time.Duration) {
	st.main.announceAhead(id, ahead)
	st.backup.announceAhead(id, ahead)
}

func (r *receiver) announceAhead(id uint32, ahead time.Duration) {
	ticks, now := r.encoder.picture.Track.Ticks, r.encoder.next()
	r.cue(id, ticks(now+ahead), ticks(now))
}

// cue gives the receiver one for a splice, beside a picture.
func (r *receiver) cue(id uint32, splice, picture int64) {
	section := cuetest.Break(id, splice)
	cue, err := scte35.Parse(section)
	r.st.must(err)
	r.st.must(r.source.ExpectCues())
	r.source.Cue(splice, picture, cue, section)
}

func TestTheCuesOfAStandbyWithAnotherFeedAreNotPlayed(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.play(2 * s)
		st.backup.ownEncoder()
		st.backup.start()
		st.backup.encoder.start(9000 * s)
		st.play(10 * s)
		st.main.announceAhead(1, 2*s)
		st.backup.announceAhead(77, 6*s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		if st.play(12 * s); len(cues()) != 1 || cues()[0].Source != "main" {
			st.t.Errorf("the main source's one cue came as %d", len(cues()))
		}
	})
}

func TestAFeedThatLosesALittleAndIsThenLateRepeatsNoCue(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.announce(1, 2*s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.play(5 * s)
		st.backup.deaf = true
		st.play(400 * ms)
		st.backup.deaf, st.backup.skew = false, 1600*ms
		st.play(4 * s)
		st.announce(2, 2*s)
		if st.play(6 * s); len(cues()) != 2 {
			st.t.Errorf("two cues came as %d", len(cues()))
		}
	})
}

func TestALossAtAStepCostsThePartnerNothing(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.backup.start() // so the main source is the senior
		st.play(16 * s)
		st.viewer.excuseTrack("audio", st.now(), st.now()+40*ms) // which is filled with silence
		st.encoder.step(-20 * s)
		st.main.deaf = true
		st.play(40 * ms)
		st.main.deaf = false
		st.encoder.encode()
		st.main.coming[0].Lost = true
	})
}

// ffmpeg keeps the last samples of one run until those of the next push them out.
func TestARestartBehindATranscoderCostsOnlyItsGap(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.main.skew = 200 * ms
		st.play(s)
		for i := range st.main.coming {
			st.main.coming[i].at += 4 * s
		}
		st.restartEncoder(4*s, fromStart)
	})
}

func TestACueKeepsItsPlaceThroughAStepWhileThePictureIsOut(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		playSound := func(d time.Duration) {
			for end := st.now() + d; st.now() < end; time.Sleep(20 * ms) {
				st.encoder.encode()
				for _, r := range []*receiver{st.main, st.backup} {
					r.coming = slices.DeleteFunc(r.coming, func(a arrival) bool { return a.Track.Codec.IsVideo() })
					r.receive()
				}
			}
		}
		st.announce(1, 2*s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.play(5 * s)
		st.viewer.excuseTrack("video", 14*s, 24*s)
		playSound(2 * s)
		st.announce(2, 10*s)
		playSound(s)
		st.encoder.step(-20 * s)
		playSound(6 * s)
		if st.play(5 * s); len(cues()) != 2 {
			st.t.Errorf("%d of 2 cues came by their time", len(cues()))
		}
	})
}

func TestARestartCostsRadioOnlyTheGroupThatItCut(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		const cut, away = s, 1200 * ms
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: st.main.site.mesh("radio"), Channel: "radio", Source: "main"})
		st.must(err)
		source, err := grouping.NewSource(st.t.Context(), grouping.Config{Publisher: p, Group: pal.group, Log: st.log("radio")})
		st.must(err)
		defer source.Close()
		defer p.Abort()
		block := fmp4.Sample{Track: st.encoder.sound.Track, Duration: 1024, Key: true, Data: []byte("sound")}
		st.must(source.Describe("audio", block.Track))
		send := func(first, length time.Duration) {
			for block.DTS = block.Track.Ticks(first); block.PTS() < first+length; block.DTS += int64(block.Duration) {
				st.must(source.Write([]fmp4.Sample{block}))
				time.Sleep(block.Length())
			}
		}
		st.viewer.excuse(0, time.Hour) // the other channel gets nothing meanwhile
		heard := st.viewer.collect("radio", "audio")
		send(usualStart, 12*s+cut)
		time.Sleep(away)
		send(fromStart, 10*s)
		groups := heard()
		for i, g := range groups[1:] {
			before := groups[i].Frames
			if gap := time.Duration(g.Frames[0].Timestamp-before[len(before)-1].Timestamp) * s / time.Duration(g.Timescale); gap > cut+away+500*ms {
				st.t.Errorf("the listener lacks %v", gap)
			}
		}
	})
}
