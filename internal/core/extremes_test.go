package core_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// spoil gives some of the numbers and times in v extreme values.
func spoil(r *rand.Rand, v reflect.Value) {
	extremes := []uint64{0, 1, 1<<32 - 1, 1<<62 - 1, 1 << 62, math.MaxInt64, math.MaxUint64}
	n := extremes[r.IntN(len(extremes))]
	switch at, isTime := v.Interface().(time.Time); {
	case !isTime && v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Name != "ID" && v.Field(i).CanSet() {
				spoil(r, v.Field(i))
			}
		}
	case r.IntN(6) > 0:
	case isTime:
		v.Set(reflect.ValueOf(at.Add(time.Duration(n) * time.Duration(1-2*r.IntN(2)))))
	case v.CanUint():
		v.SetUint(n)
	case v.CanInt():
		v.SetInt(int64(n))
	}
}

// Whatever the codec lets through, in either direction, the core goes on running.
func TestExtremeValuesFromAPeerCauseNoPanic(t *testing.T) {
	seeds, spoilt := 60, 0
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		r, m := rand.New(rand.NewPCG(uint64(seed), 5)), pair(t)
		m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: seed%2 == 0}})
		m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: seed%4 < 2}})
		m.watch("edge", "news", "video")
		read := func(data []byte) ([]wire.Message, error) {
			return wire.NewReader(bytes.NewReader(data), func() time.Time { return m.start }).Read()
		}
		for range 3000 {
			for i, p := range m.flight {
				if p.data[0] == wire.Append(nil, wire.Frame{}, m.start)[0] || r.IntN(3) > 0 {
					continue
				}
				batch, _ := read(p.data)
				v := reflect.New(reflect.TypeOf(batch[0])).Elem()
				v.Set(reflect.ValueOf(batch[0]))
				spoil(r, v)
				data := wire.Append(nil, v.Interface().(wire.Message), m.start)
				if _, err := read(data); err == nil && !bytes.Equal(data, p.data) {
					m.flight[i].data = data
					spoilt++
				}
			}
			m.run(10 * time.Millisecond)
		}
	}
	if spoilt < 5*seeds {
		t.Errorf("only %d messages were spoilt", spoilt)
	}
}

func TestGroupsThatNearlyFillTheBudgetAreJoined(t *testing.T) {
	const period = 3840 * time.Millisecond
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: media.Declaration{Period: period, Whole: true}, period: period, frames: func(int) int { return 96 }})
	m.run(10 * time.Second)
	s := m.view("video", media.DefaultBudget)
	m.run(30 * time.Second)
	s.wantUnbroken(t, 0)
}
