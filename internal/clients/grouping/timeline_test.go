package grouping

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

var (
	pictureTrack = &fmp4.Track{ID: 1, Timescale: 90000, Codec: &codecs.H264{}}
	soundTrack   = &fmp4.Track{ID: 2, Timescale: 48000, Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}}
	quiet        = slog.New(slog.DiscardHandler)
)

// word is what a relay says to a publisher. It says nothing while channel is nil.
type word struct {
	channel func() client.Timeline
	partner client.Partner
}

func (w *word) Partner() client.Partner { return w.partner }

func (w *word) Timeline() (client.Timeline, bool) {
	if w.channel == nil {
		return client.Timeline{}, false
	}
	return w.channel(), true
}

// saying returns a word that keeps pace from now.
func saying(channel client.Timeline) func() client.Timeline {
	start := time.Now()
	return func() client.Timeline {
		now := channel
		if now.Reached > 0 {
			now.Reached += time.Since(start)
		}
		return now
	}
}

// groupAt is a fragment of one picture that lasts a group, and ends at a time.
func groupAt(end time.Duration) []fmp4.Sample {
	return []fmp4.Sample{{Track: pictureTrack, DTS: (end - 2*time.Second).Milliseconds() * 90, Duration: 180_000, Key: true}}
}

func endOf(ready [][]fmp4.Sample) time.Duration { return ready[len(ready)-1][0].PTS() + 2*time.Second }

func TestASourceStartsOnItsChannelsTimes(t *testing.T) {
	const s, own, day = time.Second, 5000 * time.Second, 24 * time.Hour
	const unix = 946_684_800 * s // when a bubble begins
	live := func(reached, shift time.Duration) client.Timeline {
		return client.Timeline{Reached: reached, Shift: shift, Live: true}
	}
	stopped := func(reached, shift time.Duration) client.Timeline {
		return client.Timeline{Reached: reached, Shift: shift, Idle: 5 * s}
	}
	for name, c := range map[string]struct {
		own     time.Duration
		channel client.Timeline
		partner client.Partner
		afresh  bool
		want    time.Duration
	}{
		"no wrap":                           {own: own, channel: live(own-s, 0), want: own},
		"a month of wraps":                  {own: own, channel: live(own+27*wrap-s, 0), want: own + 27*wrap},
		"the minute before a wrap":          {own: -40 * s, channel: live(wrap-42*s, 0), want: wrap - 40*s},
		"another feed":                      {own: own, channel: live(own+wrap+time.Minute, 0), want: own},
		"times that the operator has moved": {own: own + wrap, channel: live(own+2*wrap, 0), want: own + wrap},
		"a partner with a shift":            {own: own, channel: live(own+day+s, day), want: own + day},
		"and wraps":                         {own: own, channel: live(own+day+2*wrap, day), want: own + day + 2*wrap},
		"a feed that is late here":          {own: own, channel: live(own+day+10*s, day), want: own + day},
		"a partner whose own feed stepped":  {own: own, channel: live(own, 10*s), want: own},
		"a publisher that has restarted":    {own: own, channel: stopped(own+day+s, day), want: own + day},
		"after a wrap":                      {own: own, channel: stopped(own+wrap, 0), want: own + wrap},
		"a sender that has restarted":       {own: 4 * s, channel: stopped(own+200*time.Millisecond, 0), want: own + s/2},
		"after 20 s":                        {own: 4 * s, channel: stopped(day+25*s, day), want: day + 25*s},
		"after 3 s":                         {own: 2 * s, channel: stopped(day+7*s, day), want: day + 7*s},
		"with times an hour ahead":          {own: own + time.Hour, channel: stopped(own+200*time.Millisecond, 0), want: own + s/2},
		"and a receiver that joins it":      {own: own + time.Hour, channel: live(own, -time.Hour), want: own},
		"a feed that has stalled":           {own: own - 3*s, channel: stopped(own, 0), want: own - 3*s},
		"Unix time":                         {own: unix, channel: stopped(own+day, day), want: unix},
		"a new channel":                     {own: own, partner: noPartner, want: own},
		"one that counts from 0":            {own: 2 * s, partner: noPartner, want: unix},
		"beside one that began long ago":    {own: 2 * s, channel: live(unix+day+s/2, unix), want: unix + day},
		"whose boundaries lie elsewhere":    {own: 2 * s, channel: live(own+s/2, 0), partner: client.Partner{Timestamp: 100*s + s/4}, want: own + s/4},
		"or that may have the same feed":    {own: 2 * s, channel: live(unix+12*s, unix), want: unix + 2*s},
		"RTMP, 10 s after its partner":      {own: 2 * s, afresh: true, channel: live(unix+12*s, unix), want: unix + 12*s},
		"RTMP, with its partner":            {own: 2 * s, afresh: true, channel: live(unix+3*s+s/5, unix), want: unix + 2*s},
		"beside a partner":                  {own: 2 * s, partner: client.Partner{Current: true, Present: true}, want: 2 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newTimeline(&word{saying(c.channel), c.partner}, 2*s, quiet)
			l.afresh = c.afresh
			if ready, _ := l.add(groupAt(c.own), time.Now()); len(ready) != 1 || (endOf(ready)-c.want).Abs() > time.Millisecond {
				t.Errorf("%s: got %+v, want a time of %v", name, ready, c.want)
			}
		})
	}
}

func TestInputWaitsOnlyBrieflyForItsRelayAndFollowsALateWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := &word{partner: client.Partner{Present: true}}
		l := newTimeline(relay, 2*time.Second, quiet)
		if ready, _ := l.add(groupAt(2*time.Second), time.Now()); len(ready) > 0 {
			t.Error("the input did not wait")
		}
		time.Sleep(answerWait)
		if ready, moved := l.add(groupAt(4*time.Second), time.Now()); len(ready) != 2 || moved {
			t.Errorf("after the wait, got %d fragments", len(ready))
		}
		// At first its relay is cut off from the partner.
		relay.channel = saying(client.Timeline{})
		l.add(groupAt(6*time.Second), time.Now())
		relay.channel = saying(client.Timeline{Reached: 3*wrap + time.Hour + 8*time.Second, Shift: time.Hour, Live: true})
		for _, wantMoved := range []bool{true, false} {
			if ready, moved := l.add(groupAt(8*time.Second), time.Now()); moved != wantMoved || endOf(ready).Round(time.Second) != (3*wrap+time.Hour+8*time.Second).Round(time.Second) {
				t.Errorf("after a late word, moved is %v and the time %v", moved, endOf(ready))
			}
		}
	})
}

func TestAFileIsNotHeldWholeWhileTheRelayIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTimeline(&word{}, 2*time.Second, quiet)
		fragment := []fmp4.Sample{{Track: pictureTrack, Data: make([]byte, maxHeld/2)}}
		for i, want := range []int{0, 0, 3, 1} {
			if ready, _ := l.add(fragment, time.Now()); len(ready) != want {
				t.Errorf("fragment %d let %d through, want %d", i, len(ready), want)
			}
		}
	})
}

// steppingFeed is 40 s of pictures at 25 a second, with sound that trails them in the stream. Its times step back once.
type steppingFeed struct {
	at, back time.Duration
	pause    time.Duration // the sender is silent for so long first, and then begins with a keyframe
	glitch   bool          // only one picture's time is wrong
}

// tuner is a receiver of such a feed.
type tuner struct {
	joins, hears time.Duration // it is told of its partner only from then
	rounds       time.Duration // what follows a pause reaches it so much later

	relay        word
	times        *timeline
	cutter       *Cutter
	video, audio *recorder
}

type timedSample struct {
	comes time.Duration
	fmp4.Sample
}

func (f steppingFeed) samples(late time.Duration) (all []timedSample) {
	add := func(track *fmp4.Track, ticks int64, trails time.Duration) {
		for n, since := int64(0), int64(0); track.Time(n*ticks) < 40*time.Second; n, since = n+1, since+1 {
			made, length := track.Time(n*ticks), track.Time(ticks)
			s := timedSample{made + trails, fmp4.Sample{Track: track, DTS: 1000*int64(track.Timescale) + n*ticks, Duration: uint32(ticks), Data: []byte{1}}}
			first := made >= f.at && made < f.at+length
			if made >= f.at && (!f.glitch || first && track == pictureTrack) {
				s.Sample, s.comes = s.Later(-int64(f.back), int64(time.Second)), s.comes+f.pause+late
			}
			if first && f.pause > 0 {
				since = 0
			}
			s.Key = track == soundTrack || since%50 == 0
			all = append(all, s)
		}
	}
	add(pictureTrack, 3600, 0)
	add(soundTrack, 1024, 300*time.Millisecond)
	slices.SortStableFunc(all, func(a, b timedSample) int { return int(a.comes - b.comes) })
	return all
}

// play runs a pair as Publish does. The recorders' fragments count milliseconds.
func (f steppingFeed) play(t *testing.T, a, b *tuner) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		start, clock := time.Now(), 0
		type arrival struct {
			timedSample
			to *tuner
		}
		var arrivals []arrival
		for r, other := range map[*tuner]*tuner{a: b, b: a} {
			r.video, r.audio = &recorder{name: "video", fragment: &clock}, &recorder{name: "audio", fragment: &clock}
			r.times = newTimeline(&r.relay, 2*time.Second, quiet)
			r.relay.channel = func() client.Timeline {
				if time.Since(start) < r.hears || len(other.video.groups) == 0 || other.times.steps.settling(time.Now()) {
					return client.Timeline{}
				}
				reached := other.times.steps.reached() + other.times.base + time.Since(other.times.steps.lead.came)
				return client.Timeline{Reached: reached, Shift: other.times.shift(), Live: true}
			}
			for _, s := range f.samples(r.rounds) {
				if s.comes >= r.joins {
					arrivals = append(arrivals, arrival{s, r})
				}
			}
		}
		slices.SortStableFunc(arrivals, func(a, b arrival) int { return int(a.comes - b.comes) })
		for _, s := range arrivals {
			time.Sleep(s.comes - time.Since(start))
			clock = int(s.comes.Milliseconds())
			s.to.take(t, s.Sample)
		}
	})
}

func (r *tuner) take(t *testing.T, s fmp4.Sample) {
	ready, moved := r.times.add([]fmp4.Sample{s}, time.Now())
	if moved || r.cutter == nil {
		r.cutter = New(2*time.Second, quiet)
		r.cutter.AddTrack(pictureTrack, "video", r.video)
		r.cutter.AddTrack(soundTrack, "audio", r.audio)
	}
	for _, fragment := range ready {
		if err := r.cutter.Write(fragment); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStepInAFeedThatFlowsOnCostsNothing(t *testing.T) {
	const ms = time.Millisecond
	for _, back := range []time.Duration{400 * ms, 1240 * ms, 20 * time.Second, 990 * time.Second, -700 * ms, -5300 * ms, -20 * time.Second, -time.Hour} {
		for _, glitch := range []bool{false, true} {
			for at := 10 * time.Second; at < 12*time.Second; at += 480 * ms {
				f := steppingFeed{at: at, back: back, glitch: glitch}
				t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
					a, b := &tuner{}, &tuner{hears: time.Hour}
					f.play(t, a, b)
					for _, r := range []*recorder{a.video, a.audio} {
						if expectUnbroken(t, r); len(r.seqs) != 20 {
							t.Errorf("%s has groups %v", r.name, r.seqs)
						}
					}
					expectSame(t, a.video, b.video)
					expectSame(t, a.audio, b.audio)

					a, later := &tuner{}, &tuner{joins: 20 * time.Second}
					f.play(t, a, later)
					expectSame(t, a.video, later.video)
					expectSame(t, a.audio, later.audio)
				})
			}
		}
	}
}

func TestNumbersKeepToTheClockThroughASendersRestart(t *testing.T) {
	const ms = time.Millisecond
	for pause := 3 * time.Second; pause < 5*time.Second; pause += 170 * ms {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			a, b := &tuner{}, &tuner{rounds: 100 * ms}
			steppingFeed{at: 11 * time.Second, back: 1009600 * ms, pause: pause}.play(t, a, b)
			for _, r := range []*recorder{a.video, a.audio, b.video, b.audio} {
				last := len(r.seqs) - 1
				early := r.groups[last][0].PTS() - 1000*time.Second - time.Duration(r.began[last])*ms
				if !slices.IsSorted(r.seqs) || len(r.seqs) < 16 || early < -450*ms || early > pauseStep+100*ms {
					t.Errorf("%s has groups %v, and the last is %v ahead of the clock", r.name, r.seqs, early)
				}
			}
			agree(t, a.video, b.video)
			agree(t, a.audio, b.audio)
		})
	}
}

func TestSoundStaysWithAPictureWhoseClockRestartsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frame = 40 * time.Millisecond
		p := steps{log: quiet}
		for at := time.Duration(0); at < 60*time.Second; at += frame {
			sound, picture := at, at
			if at >= 40*time.Second { // the whole encoder restarts
				sound -= 40 * time.Second
				picture = sound
			} else if at >= 14200*time.Millisecond {
				picture -= 14200 * time.Millisecond
			}
			samples := []fmp4.Sample{{Track: soundTrack, DTS: soundTrack.Ticks(sound), Duration: 1920}}
			if at < 12*time.Second || picture != at {
				samples = append(samples, fmp4.Sample{Track: pictureTrack, DTS: pictureTrack.Ticks(picture), Duration: 3600})
			}
			p.mend(samples, time.Now())
			for _, s := range samples {
				if (s.PTS() - at).Abs() > frame {
					t.Fatalf("track %d has %v at %v", s.Track.ID, s.PTS(), at)
				}
			}
			time.Sleep(frame)
		}
	})
}
