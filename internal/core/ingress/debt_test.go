package ingress_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A delay says how long after its time a frame is sent.
type delay func(made time.Duration) time.Duration

func TestSoundWithoutTimestampsIsLateWhenItsVideoIs(t *testing.T) {
	const step, from = 20 * time.Millisecond, 14 * time.Second
	slowed := func(by, every, until time.Duration) delay {
		return func(made time.Duration) time.Duration {
			return time.Duration(int64(min(max(made-from, 0), until)/every)) * by
		}
	}
	onTime, half := slowed(0, step, 0), slowed(step, step, 8*time.Second)
	for name, c := range map[string]struct {
		video, sound delay
		late         bool
	}{
		"half speed":            {half, half, true},
		"half speed, in jerks":  {slowed(6*step, 6*step, 8*time.Second), slowed(6*step, 6*step, 8*time.Second), true},
		"a hitch every second":  {slowed(15*step, time.Second, 12*time.Second), slowed(15*step, time.Second, 12*time.Second), true},
		"only the video slows":  {half, onTime, false},
		"the sound's frames do": {onTime, half, false},
	} {
		b := newBench(t)
		sound, start := b.carry("sound"), b.now
		b.source.Info("video", media.Info{Timescale: 1000, Unstamped: true})
		b.source.Info("sound", media.Info{Timescale: 1000, Unstamped: true})
		frame := func(track string, seq media.Seq, delta time.Duration) {
			b.source.Frame(b.now, track, seq, media.AppendFrame(nil, delta.Milliseconds(), []byte("frame")))
		}
		var picture, sample, stamp time.Duration // when the next of each is made
		for now := time.Duration(0); now < 32*time.Second; now = b.now.Sub(start) {
			if seq := media.Seq(100 + picture/period); picture+c.video(picture) <= now {
				if picture%period == 0 {
					b.source.Begin(b.now, "video", seq)
					stamp = 0
				}
				frame("video", seq, now-stamp)
				if picture, stamp = picture+interval, now; picture%period == 0 {
					b.source.End(b.now, "video", seq)
				}
			}
			if seq := media.Seq(sample / step); sample+c.sound(sample) <= now {
				b.source.Begin(b.now, "sound", seq)
				frame("sound", seq, now)
				b.source.End(b.now, "sound", seq)
				got, want := b.now.Sub(sound.Copy(seq).Born), time.Duration(0)
				if c.late {
					want = now - sample
				}
				if want > time.Second && got < want-2*step || got > want+200*time.Millisecond {
					t.Fatalf("%s: at %v the sound is taken to be %v late, want %v", name, now, got, want)
				}
				sample += step
			}
			b.wait(step)
		}
	}
}
