package synthetic

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type recorder struct {
	t        *testing.T
	seq      uint64
	payloads [][]byte
	finished map[uint64]time.Time
}

func (r *recorder) Begin(seq uint64) error        { r.seq, r.payloads = seq, nil; return nil }
func (r *recorder) Write(_ int64, b []byte) error { r.payloads = append(r.payloads, b); return nil }

func (r *recorder) Finish() error {
	if _, err := CheckGroup(r.seq, r.payloads); err != nil {
		r.t.Error(err)
	}
	r.finished[r.seq] = time.Now()
	return nil
}

func TestSourcesThatStartApartFinishTheSameGroupsTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		var sources [2]recorder
		for i := range sources {
			sources[i] = recorder{t: t, finished: map[uint64]time.Time{}}
			go func() { _ = Source{"s", 2 * time.Second, 60, 100_000}.Run(ctx, &sources[i]) }()
			time.Sleep(2700 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(sources[0].finished) != 5 || len(sources[1].finished) != 4 {
			t.Errorf("finished %d and %d groups", len(sources[0].finished), len(sources[1].finished))
		}
		for seq, at := range sources[1].finished {
			if !at.Equal(sources[0].finished[seq]) || uint64(at.Unix()/2) != seq {
				t.Errorf("group %d finished at %v and %v", seq, sources[0].finished[seq], at)
			}
		}
	})
}

func TestCheckGroupCatchesEveryKindOfDamage(t *testing.T) {
	frame := func(source string, i int) []byte { return Label{source, 7, i, 2}.Payload(100) }
	if source, err := CheckGroup(7, [][]byte{frame("a", 0), frame("a", 1)}); source != "a" || err != nil {
		t.Errorf("got %q, %v", source, err)
	}
	for name, payloads := range map[string][][]byte{
		"empty":     {},
		"short":     {frame("a", 0)},
		"mixed":     {frame("a", 0), frame("b", 1)},
		"reordered": {frame("a", 1), frame("a", 0)},
		"truncated": {frame("a", 0), frame("a", 1)[:99]},
		"another's": {frame("a", 0), Label{"a", 8, 1, 2}.Payload(100)},
	} {
		if _, err := CheckGroup(7, payloads); err == nil {
			t.Errorf("a group that is %s passed", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Label{"main", 1, 2, 3}.Payload(0))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if l, err := Parse(payload); err == nil {
			if again := l.Payload(0); !slices.Equal(again[sumSize:], payload[sumSize:len(again)]) {
				t.Errorf("%x reads as %+v", payload, l)
			}
		}
	})
}
