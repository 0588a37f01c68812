package feeds

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// wantTheSameSound plays on, and fails the test unless both sources give each group the same blocks of sound with the same timestamps.
// Otherwise a block that begins on a boundary comes twice at a change of source, or not at all.
func (st *station) wantTheSameSound() {
	var mu sync.Mutex
	first, compared := map[uint64]string{}, 0
	for _, r := range []*receiver{st.main, st.backup} {
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: r.preview()})
		st.must(err)
		defer w.Close()
		sub, err := w.Subscribe("tv", "audio", client.SubscribeOptions{})
		st.must(err)
		go func() {
			for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
				if g, ok := event.(*client.Group); ok {
					_, made, _ := bytes.Cut(g.Frames[0].Payload, []byte("made="))
					made, _, _ = bytes.Cut(made, []byte(";"))
					has := fmt.Sprintf("%d blocks from the one made at %s, stamped %d", len(g.Frames), made, g.Frames[0].Timestamp)
					mu.Lock()
					if other, both := first[g.Seq]; !both {
						first[g.Seq] = has
					} else if compared++; other != has {
						st.t.Errorf("group %d has %s at one source, and %s at the other", g.Seq, other, has)
					}
					mu.Unlock()
				}
			}
		}()
	}
	st.play(14 * s)
	mu.Lock()
	defer mu.Unlock()
	if compared < 5 {
		st.t.Errorf("only %d groups came from both sources", compared)
	}
}

// stepByTicks has the picture show a step first, so that need not be a whole number of samples of sound.
func (st *station) stepByTicks(ticks int64) {
	e := st.encoder
	e.step(e.picture.Track.Time(ticks))
	e.soundLag = 200 * ms
	st.play(200 * ms)
	e.soundLag = 0
}

func TestAReceiverThatRestartsBetweenStepsCutsSoundAsItsPartnerDoes(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, oneOf(d, pal, ntsc), usualStart, func(st *station) {
			for range 3 {
				st.stepByTicks(-9_000_000 - d.Int64N(90_000))
				st.play(6*s + d.upTo(2*s))
				r := oneOf(d, st.main, st.backup)
				r.kill()
				r.start()
				st.play(4*s + d.upTo(4*s))
			}
			st.stepByTicks(-9_000_000 - d.Int64N(90_000))
			st.wantTheSameSound()
		})
	})
}

// One receiver has the first sound after the step before its picture, and the other after it, as when only one is behind an ffmpeg.
func TestReceiversThatMeasureAStepByDifferentTracksCutSoundAlike(t *testing.T) {
	each(t, []time.Duration{-ms, -21 * time.Microsecond, 42 * time.Microsecond, ms}, func(st *station, apart time.Duration) {
		st.backup.ownEncoder()
		st.backup.encoder.soundLag = 100 * ms
		st.main.encoder.soundLag = -100 * ms
		st.play(4500 * ms)
		for _, r := range []*receiver{st.main, st.backup} {
			from := st.now() + 400*ms + usualStart
			r.loses = func(sample *fmp4.Sample) bool {
				if by := -100 * s; sample.PTS() >= from {
					if !sample.Track.Codec.IsVideo() {
						by += apart
					}
					sample.DTS += sample.Track.Ticks(by)
				}
				return false
			}
		}
		st.play(8 * s)
		st.wantTheSameSound()
	})
}
