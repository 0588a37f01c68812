package record

import (
	"strings"
	"testing"
	"time"
)

func TestAWrongClockHarmsNoRecording(t *testing.T) {
	for _, ahead := range []time.Duration{30 * s, -30 * s, time.Hour, -time.Hour} {
		for _, alone := range []bool{true, false} {
			story(t, 5*time.Minute, func(t *testing.T, m *memory, good *rig, src *source, began time.Time) {
				src.play(t, 10*s, good)
				wrong := startAhead(t, m, 5*time.Minute, ahead)
				rigs := []*rig{wrong, good}
				if alone {
					rigs = rigs[:1]
				}
				src.play(t, 40*s, rigs...)
				newSource(t, 0).play(t, 10*s, rigs...)
				all, want := settled(began), strings.Repeat("m", 25)+"|mmmmm"
				good.expect(all, want)
				wrong.expect(all, want)
			})
		}
	}
}

func TestAClockThatStepsWhileItRecordsHarmsNothing(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		story(t, 0, func(t *testing.T, m *memory, good *rig, src *source, began time.Time) {
			stepped := began.Add(9 * s)
			r := startWith(t, Config{Store: m, Channels: []string{news}, Keep: 5 * time.Minute, Log: good.channel.Log}, func(r *Recorder) {
				r.channels[news].clock.machine = func() time.Time {
					return time.Now().Add(map[bool]time.Duration{true: step}[time.Now().After(stepped)]).Round(0)
				}
			})
			src.play(t, time.Minute, r)
			r.expect("window=1h", strings.Repeat("m", 29))
			good.expect(settled(began), strings.Repeat("m", 30))
		})
	}
}

func TestAPublishersWrongClockIsNotBelieved(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.ahead = time.Hour
		src.play(t, 6*s, r)
		src = newSource(t, 0)
		src.ahead = time.Hour
		src.play(t, 6*s, r)
		r.expect(settled(began), "mmm|mmm")
	})
}

func TestAWrongClockThatStartsAtANewCountHidesNothing(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour, 30 * s, -30 * s} {
		story(t, 0, func(t *testing.T, m *memory, good *rig, src *source, began time.Time) {
			src.play(t, 6*s, good)
			wrong, next := startAhead(t, m, 0, ahead), newSource(t, 0)
			next.play(t, period, wrong)
			next.play(t, 4*s, good, wrong)
			good.expect(settled(began), "mmm|mmm")
		})
	}
}

func TestARecorderThatStartsAtANewCountBelievesNoWrongPublisher(t *testing.T) {
	for _, c := range []struct{ before, after, outage time.Duration }{{0, time.Hour, 0}, {0, -time.Hour, 0}, {-30 * s, -30 * s, time.Minute}} {
		story(t, 0, func(t *testing.T, m *memory, first *rig, src *source, _ time.Time) {
			src.ahead = c.before
			src.play(t, 6*s, first)
			time.Sleep(c.outage)
			fresh, next, resumed := startAhead(t, m, 0, 0), newSource(t, 0), time.Now()
			next.ahead = c.after
			next.play(t, 6*s, fresh)
			fresh.expect(settled(resumed), "mmm")
		})
	}
}
