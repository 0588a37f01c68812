package wire

import (
	"bytes"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// deliveries is a Prompt source. Its bytes come in loads, and each read takes at most a record of one.
type deliveries struct {
	rest   []byte
	atHand int
	load   func() int
	waits  int
}

func (d *deliveries) Read(p []byte) (int, error) {
	if len(d.rest) == 0 {
		return 0, io.EOF
	}
	if d.atHand == 0 {
		d.atHand, d.waits = min(d.load(), len(d.rest)), d.waits+1
	}
	return d.ReadNow(p)
}

func (d *deliveries) ReadNow(p []byte) (int, error) {
	n := copy(p, d.rest[:min(d.atHand, 16<<10)])
	d.rest, d.atHand = d.rest[n:], d.atHand-n
	return n, nil
}

func mixedFrames(random *rand.Rand) (all []Message) {
	noise := rand.NewChaCha8([32]byte{})
	sizes := []int{0, 70, slabFrame, leastDirect - 1, leastDirect, 12_500, 40_000, mostDirect, mostDirect + 1}
	for i := range 60 {
		payload := make([]byte, sizes[random.IntN(len(sizes))])
		_, _ = noise.Read(payload)
		if all = append(all, Frame{ID: FeedID(1 + i%3), Data: media.AppendFrame(nil, 3000, payload)}); i%7 == 0 {
			all = append(all, Abort{ID: 1})
		}
	}
	return all
}

func TestFramesOfEverySizeComeWholeHoweverTheyArrive(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		want := mixedFrames(random)
		got, err := decode(&deliveries{rest: encode(want...), load: func() int { return 1 + random.IntN(64<<seed) }}, epoch)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("seed %d: got %d messages of %d, or not the same ones; error %v", seed, len(got), len(want), err)
		}
	}
}

func TestOneReadTakesAllThatIsAtHandAndWaitsForNoMore(t *testing.T) {
	want := mixedFrames(rand.New(rand.NewPCG(0, 0)))
	whole, cut := encode(want...), encode(Frame{ID: 1, Data: frame(12_500)})
	src := &deliveries{rest: append(whole, cut...), load: func() int { return len(whole) + len(cut) - 1 }}
	got, err := NewReader(src, func() time.Time { return epoch }).Read()
	if err != nil || !reflect.DeepEqual(got, want) || src.waits != 1 {
		t.Errorf("got %d messages of %d after %d waits; error %v", len(got), len(want), src.waits, err)
	}
}

func TestAFrameThatIsCutShortIsNotReturned(t *testing.T) {
	b := encode(Frame{ID: 1, Data: frame(12_500)})
	if got, _ := decode(bytes.NewReader(b[:len(b)-1]), epoch); len(got) > 0 {
		t.Errorf("got %d messages", len(got))
	}
}
