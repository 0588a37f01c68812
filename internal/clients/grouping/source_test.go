package grouping

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// studio is a Source that reaches no relay, with groups of a second.
type studio struct {
	*Source
	t     *testing.T
	now   time.Duration // by the input's times
	leapt time.Duration // which its keyframes have leapt with
}

func inStudio(t *testing.T, test func(*studio)) {
	synctest.Test(t, func(t *testing.T) {
		p, err := client.NewPublisher(client.PublisherConfig{Channel: "tv", Mesh: client.Mesh{
			Relays: []string{"ws://127.0.0.1:1"}, Logger: quiet,
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		s, err := NewSource(t.Context(), Config{Publisher: p, Group: time.Second, Log: quiet})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		test(&studio{Source: s, t: t, now: 1000 * time.Second})
	})
}

func (s *studio) add(name string, d fmp4.Description) *fmp4.Track {
	track, err := fmp4.NewTrack(d)
	if err == nil {
		err = s.Describe(name, track)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return track
}

func (s *studio) addPicture() *fmp4.Track {
	return s.add("video", fmp4.Description{ID: 1, Timescale: 90000, Codec: &codecs.H264{
		SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x18, 0x9a, 0x10, 0, 0, 3, 0, 0x10, 0, 0, 3, 3, 0xc0, 0xf1, 0x22, 0x6a},
		PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
	}})
}

// addSound adds one that has no silent frame.
func (s *studio) addSound() *fmp4.Track {
	return s.add("audio", fmp4.Description{ID: 2, Timescale: 48000, Codec: &codecs.AC3{SampleRate: 48000, ChannelCount: 2, Acmod: 2}, Language: "eng"})
}

// play writes a sample of each track every 40 ms.
func (s *studio) play(length time.Duration, data string, tracks ...*fmp4.Track) {
	for end := s.now + length; s.now < end; s.now += 40 * time.Millisecond {
		for _, track := range tracks {
			err := s.Write([]fmp4.Sample{{Track: track, DTS: s.now.Milliseconds() * int64(track.Timescale) / 1000, Duration: track.Timescale / 25,
				Key: (s.now-s.leapt)%time.Second == 0 || !track.Codec.IsVideo(), Data: []byte(data)}})
			if err != nil {
				s.t.Fatal(err)
			}
		}
		time.Sleep(40 * time.Millisecond)
	}
}

func (s *studio) wantCatalog(versions uint64, want string) {
	s.t.Helper()
	c, err := catalog.Parse(s.Catalog.frame)
	if err != nil {
		s.t.Fatal(err)
	}
	got := fmt.Sprint(c.Video.Names(), c.Video.Renditions["video"].Captions, c.Audio.Names(), c.Cues.Names(), s.Counts.Unplayable.Load())
	if got != want || s.Catalog.seq != versions {
		s.t.Errorf("catalog %d has %s, want %d with %s", s.Catalog.seq, got, versions, want)
	}
}

const (
	plain     = "\x00\x00\x00\x02\x09\xf0"
	captioned = "\x00\x00\x00\x12\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc\x80\x80\xff\x80"
)

func TestTheCatalogFollowsWhatTheInputBrings(t *testing.T) {
	inStudio(t, func(s *studio) {
		video := s.addPicture()
		s.play(400*time.Millisecond, plain, video)
		sound := s.addSound()
		if s.play(640*time.Millisecond, plain, video, sound); s.cutter.Started() {
			t.Error("a group has begun")
		}
		s.wantCatalog(1, "[video] [] [audio] [] 1")
		s.play(2360*time.Millisecond, plain, video, sound)

		s.Withdraw(sound.ID)
		if err := s.ExpectCues(); err != nil {
			t.Fatal(err)
		}
		s.play(time.Second, captioned, video)
		s.wantCatalog(2, "[video] [CC1] [] [scte35] 0")
	})
}

func TestSoundThatReturnsWithinAGroupWaitsForTheNext(t *testing.T) {
	inStudio(t, func(s *studio) {
		video, sound := s.addPicture(), s.addSound()
		s.play(3400*time.Millisecond, plain, video, sound)
		s.Withdraw(sound.ID)
		s.play(2*time.Second, plain, video)
		s.play(1600*time.Millisecond, plain, video, s.addSound())
		if got := s.track(sound.ID).out.played; got.Round(time.Second) != 4*time.Second || s.Counts.Groups.Load() != 7+4 || s.Counts.SpoiltGroups.Load() != 1 {
			t.Errorf("the sound has %v, of %d groups in all, and %d were spoilt", got, s.Counts.Groups.Load(), s.Counts.SpoiltGroups.Load())
		}
	})
}

// The last picture before a sender's restart comes only with the first after it.
func TestAPauseCountsThoughAPictureWasHeldThroughIt(t *testing.T) {
	inStudio(t, func(s *studio) {
		video := s.addPicture()
		s.play(4*time.Second, plain, video)
		time.Sleep(10 * time.Second)
		s.play(40*time.Millisecond, plain, video)
		s.now = 500 * time.Second
		s.play(time.Second, plain, video)
		if off := s.times.steps.reached() - 1015*time.Second; off.Abs() > pauseStep {
			t.Errorf("the channel's times are %v off the clock", off)
		}
	})
}

// A picture lasts until the next, so the one before a gap is stretched over it.
func TestAGapIsALeapOnlyIfItTakesNoTime(t *testing.T) {
	for _, gap := range []time.Duration{720 * time.Millisecond, 5320 * time.Millisecond, time.Hour} {
		for name, c := range map[string]struct{ stall, takes, shift time.Duration }{
			"a splice": {shift: -gap}, "a still picture": {takes: gap}, "one in a backlog": {stall: gap + 400*time.Millisecond},
		} {
			inStudio(t, func(s *studio) {
				video := s.addPicture()
				s.play(4960*time.Millisecond, plain, video)
				time.Sleep(c.stall + c.takes)
				err := s.Write([]fmp4.Sample{{Track: video, DTS: toTicks(s.now), Duration: uint32(toTicks(gap + 40*time.Millisecond)), Data: []byte(plain)}})
				s.now, s.leapt = s.now+40*time.Millisecond+gap, -c.shift
				s.play(3*time.Second, plain, video)
				if groups := s.Counts.Groups.Load(); err != nil || s.times.shift() != c.shift || c.shift != 0 && groups != 8 {
					t.Errorf("%s of %v gave %d groups, a shift of %v, and %v", name, gap, groups, s.times.shift(), err)
				}
			})
		}
	}
}

func TestEachGroupHasItsOwnSubtitlesAndTheOneThatIsShowing(t *testing.T) {
	inStudio(t, func(s *studio) {
		const ms, shift = time.Millisecond, time.Hour
		s.times.base = shift
		for _, change := range []fmp4.Subtitle{{At: 500 * ms, Text: "a part"}, {At: 500 * ms, Text: "one"}, {At: 1200 * ms}, {At: 3000 * ms, Text: "left on"}} {
			s.Subtitle(change)
		}
		var got []string
		for at := time.Duration(0); at < 21*time.Second; at += 40 * ms {
			picture := fmp4.Sample{Track: pictureTrack, DTS: toTicks(shift + at), Duration: 3600}
			for _, change := range fmp4.SubtitlesOf(s.subtitles.add(nil, picture, at%time.Second == 0)) {
				got = append(got, fmt.Sprint(at, " ", change.At-shift, " ", change.Text))
			}
		}
		if want := "[480ms 500ms one 1s 500ms one 1.2s 1.2s  3s 3s left on 4s 3s left on]"; fmt.Sprint(got[:5]) != want || got[len(got)-1] != "18s 3s left on" {
			t.Errorf("got %q", got)
		}
	})
}
