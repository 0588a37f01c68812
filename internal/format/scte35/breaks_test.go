package scte35

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/cuetest"
)

type heard struct {
	seconds float64
	section []byte
}

func (b *Breaks) hear(t *testing.T, h heard) {
	t.Helper()
	c, err := Parse(h.section)
	if err != nil {
		t.Fatal(err)
	}
	b.Add(time.Duration(h.seconds*float64(time.Second)), c, h.section, 8)
}

// story spells each mark: a start with its id, its time and until when it is on, an end with its start, and anything else as "cmd".
func (b Breaks) story(t *testing.T) string {
	t.Helper()
	var words []string
	names := map[string]bool{}
	for _, m := range b.Marks() {
		if names[m.Name()] != (m.Start != nil) {
			t.Errorf("the name %s is not that of one break", m.Name())
		}
		switch names[m.Name()] = true; {
		case m.Kind == Out:
			words = append(words, fmt.Sprintf("%d@%g-%g", m.ID.Number, m.Cue.At.Seconds(), m.Until.Seconds()))
		case m.Start != nil:
			words = append(words, fmt.Sprintf("end(%d@%g)", m.Start.ID.Number, m.Start.Cue.At.Seconds()))
		case m.Kind == In:
			words = append(words, "end()")
		default:
			words = append(words, "cmd")
		}
	}
	return strings.Join(words, " ")
}

func leaves(at float64, id uint32) heard       { return heard{at, cuetest.Break(id, 0)} }
func returns(at float64, id uint32) heard      { return heard{at, cuetest.Return(id, 0)} }
func cancels(at float64, id uint32) heard      { return heard{at, cuetest.Cancel(id)} }
func signals(at float64, events ...byte) heard { return heard{at, cuetest.Signal(0, events...)} }

func TestEachEndFindsItsStartInWhateverOrderTheyCome(t *testing.T) {
	for name, c := range map[string]struct {
		cues []heard
		want string
	}{
		"nested":                           {[]heard{signals(6, 1, 0x34), signals(7, 2, 0x30), signals(11, 2, 0x31), signals(30, 1, 0x35)}, "1@6-30 2@7-11 end(2@7) end(1@6)"},
		"nested, with one id":              {[]heard{signals(6, 1, 0x22), signals(6, 1, 0x30), signals(11, 1, 0x31), signals(30, 1, 0x23)}, "1@6-30 1@6-11 end(1@6) end(1@6)"},
		"overlapping":                      {[]heard{signals(1, 1, 0x34), signals(2, 2, 0x34), signals(3, 1, 0x35), signals(4, 2, 0x35)}, "1@1-3 2@2-4 end(1@1) end(2@2)"},
		"an end with no start":             {[]heard{signals(1, 1, 0x34), signals(3, 2, 0x35), returns(4, 1)}, "1@1-901 end() end()"},
		"adjacent":                         {[]heard{leaves(1, 1), leaves(5, 2), returns(5, 1), returns(9, 2)}, "1@1-5 end(1@1) 2@5-9 end(2@5)"},
		"adjacent, with one id":            {[]heard{leaves(1, 1), leaves(5, 1), returns(5, 1), returns(9, 1)}, "1@1-5 end(1@1) 1@5-9 end(1@5)"},
		"joined between those":             {[]heard{leaves(5, 1), returns(5, 1)}, "end() 1@5-905"},
		"an end just after the next start": {[]heard{leaves(1, 1), leaves(5, 2), returns(5.5, 1)}, "1@1-5.5 2@5-905 end(1@1)"},
		"a return with its own id":         {[]heard{leaves(1, 1), leaves(3, 2), returns(5, 3)}, "1@1-5 2@3-5 end(2@3)"},
		"an id whose end was lost":         {[]heard{leaves(1, 1), leaves(60, 1), returns(70, 1)}, "1@1-60 1@60-70 end(1@60)"},
		"an end that is too late":          {[]heard{leaves(1, 1), returns(1000, 1)}, "1@1-901 end()"},
		"several in a section":             {[]heard{signals(1, 9, 0x10, 1, 0x30), signals(5, 2, 0x30, 1, 0x31), signals(9, 2, 0x31)}, "1@1-5 end(1@1) 2@5-9 end(2@5)"},
		"both commands with one id":        {[]heard{leaves(1, 1), signals(1, 1, 0x34), returns(5, 1), signals(9, 1, 0x35)}, "1@1-5 1@1-9 end(1@1) end(1@1)"},
		"other cues with one id":           {[]heard{signals(1, 1, 0x11), signals(1, 1, 0x10), signals(1)}, "cmd cmd cmd"},
		"each source's copy":               {[]heard{signals(1, 1, 0x10), signals(1.0625, 1, 0x10)}, "cmd"},
		"cancelled":                        {[]heard{leaves(5, 1), cancels(5, 1), signals(5, 1, 0x34)}, "cmd 1@5-905"},
		"cancelled in part":                {[]heard{signals(5, 1, 0x34, 2, 0x30), signals(5, 1, cuetest.Cancelled)}, "cmd 2@5-905"},
		"cancelled, and put off":           {[]heard{cancels(5, 1), leaves(7, 1)}, "cmd 1@7-907"},
		"cancelled, and begun at once":     {[]heard{cancels(5, 1), {5, cuetest.BreakNow(1)}}, "cmd 1@5-905"},
		"cancelled when it is on":          {[]heard{leaves(5, 1), cancels(7, 1), returns(9, 1)}, "1@5-9 cmd end(1@5)"},
	} {
		for seed := range uint64(30) {
			var b Breaks
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(c.cues)) {
				b.hear(t, c.cues[i/2])
			}
			if got := b.story(t); got != c.want {
				t.Errorf("%s: got %q, want %q", name, got, c.want)
				break
			}
		}
	}
}

func TestManyCuesDisplaceNeitherABreakThatIsOnNorACancellation(t *testing.T) {
	var b Breaks
	b.hear(t, signals(1, 1, 0x22))
	b.hear(t, cancels(2, 2))
	for n := range byte(100) {
		b.hear(t, leaves(2, 2)) // as the groups of a source that missed the cancellation restate it
		b.hear(t, signals(3+float64(n), n, 0x01))
	}
	if got, want := b.story(t), "1@1-901"+strings.Repeat(" cmd", 6); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestCancellationsMakeASectionOfTheirOwn(t *testing.T) {
	mixed, _ := Parse(cuetest.Signal(9, 1, cuetest.Cancelled, 2, 0x10, 3, cuetest.Cancelled))
	want, alone := mixed.Cancellations()
	if got, err := Parse(alone); err != nil || !reflect.DeepEqual(got, want) || len(got.Events) != 2 || !got.OnlyCancels() {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}

func TestAnEndIsRememberedForAsLongAsItsStart(t *testing.T) {
	var b Breaks
	for _, h := range []heard{signals(1, 1, 0x22, 2, 0x30), signals(5, 2, 0x31, 3, 0x30), signals(9, 3, 0x31), signals(10, 4, 0x30), signals(14, 4, 0x31)} {
		b.hear(t, h)
	}
	b.Forget(time.Minute)
	if got, want := b.story(t), "1@1-901 2@1-5 end(2@1) 3@5-9 end(3@5)"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	b.hear(t, signals(70, 1, 0x23))
	if b.Forget(70 * time.Second); len(b) > 0 {
		t.Errorf("%q is left", b.story(t))
	}
}
