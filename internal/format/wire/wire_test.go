package wire

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/hitless/hitless/internal/format/media"
)

var epoch = time.Now()

func encode(messages ...Message) (b []byte) {
	var p Packer
	for _, m := range messages {
		b = p.Append(b, m, epoch)
	}
	return b
}

func decode(src io.Reader, epoch time.Time) (all []Message, err error) {
	r := NewReader(src, func() time.Time { return epoch })
	for {
		batch, err := r.Read()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return all, err
		}
		all = append(all, batch...)
	}
}

func frame(size int) media.Frame { return media.AppendFrame(nil, 3000, bytes.Repeat([]byte{7}, size)) }

// fill sets every field, so that one without an encoding fails the round trip.
func fill(v reflect.Value, n *int) {
	*n++
	switch p := v.Addr().Interface().(type) {
	case *time.Time:
		*p = epoch.Add(time.Duration(2*(*n)-11) * time.Minute)
	case *time.Duration:
		*p = time.Duration(*n) * time.Millisecond
	case *media.Frame:
		*p = frame(100)
	case *[]byte:
		*p = []byte("data")
	case *[]string:
		*p = []string{"a", "b"}
	case *string:
		*p = strings.Repeat("x", *n)
	case *bool:
		*p = true
	case *int:
		*p = *n
	case *media.Basis:
		*p = media.Contradicted
	case *State:
		*p = Broken
	default:
		if v.CanUint() {
			v.SetUint(uint64(*n))
			return
		}
		for i := range v.NumField() {
			fill(v.Field(i), n)
		}
	}
}

func samples() (all []Message) {
	for _, zero := range []Message{
		Hello{}, Goodbye{}, Terms{}, Heartbeat{}, Idle{}, Fence{}, Site{}, Advert{}, Subscribe{},
		Update{}, Unsubscribe{}, Progress{}, Begin{}, Frame{}, End{}, Abort{}, Mark{}, Probe{}, Receipt{},
	} {
		v := reflect.New(reflect.TypeOf(zero)).Elem()
		fill(v, new(int))
		all = append(all, v.Interface().(Message))
		if _, needsData := zero.(Frame); !needsData {
			all = append(all, zero)
		}
	}
	return append(all, Frame{ID: math.MaxUint64, Tag: 255, Data: frame(0)})
}

func TestMessagesSurviveAnySplit(t *testing.T) {
	want := samples()
	for _, split := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		got, err := decode(split(bytes.NewReader(encode(want...))), epoch)
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); err != nil || diff != "" {
			t.Errorf("error %v, difference:\n%s", err, diff)
		}
	}
}

func TestLargestMessagesPass(t *testing.T) {
	name := strings.Repeat("n", media.MaxName)
	want := []Message{
		Subscribe{ID: math.MaxUint64, Channel: strings.Repeat("c", media.MaxPath), Source: name, Track: name, Hops: slices.Repeat([]string{name}, MaxHops)},
		Advert{Data: make([]byte, MaxAdvert)},
		Frame{Data: frame(media.MaxFrame)},
		Idle{},
	}
	if got, err := decode(bytes.NewReader(encode(want...)), epoch); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d messages, error %v", len(got), err)
	}
}

func TestTimesMoveToTheReadersClock(t *testing.T) {
	got, err := decode(bytes.NewReader(encode(Begin{Born: epoch.Add(-time.Second)}, End{})), epoch.Add(time.Hour))
	want := []Message{Begin{Born: epoch.Add(time.Hour - time.Second)}, End{}}
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Errorf("error %v, difference:\n%s", err, diff)
	}
}

func TestFrameOverhead(t *testing.T) {
	for id, want := range map[FeedID]int{0: 3, 1<<13 - 1: 3, 1<<20 - 1: 4} {
		data := frame(60)
		if got := len(encode(Frame{ID: id, Tag: 200, Data: data})) - len(data); got != want {
			t.Errorf("feed %d: %d bytes over the data, want %d", id, got, want)
		}
	}
}

func TestRepeatedSmallFramesCostThreeBytesOverTheirPayload(t *testing.T) {
	var messages []Message
	for _, delta := range []int64{33333, 33333, 33334, 33333} {
		messages = append(messages, Frame{ID: 1 << 40, Tag: 9, Data: media.AppendFrame(nil, delta, make([]byte, 60))})
	}
	if got := len(encode(messages...)) - len(encode(messages[0])); got != 3*63 {
		t.Errorf("three frames of 60 bytes took %d", got)
	}
}

func TestPackedFramesComeBackByteForByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	deltas := []int64{0, 1, 2, -1, 31, 32, 3000, 3001, 1<<61 - 1, -1 << 61}
	var want []Message
	for range 5000 {
		data := media.AppendFrame(nil, deltas[random.IntN(len(deltas))], make([]byte, random.IntN(2*maxPacked)>>random.IntN(8)))
		if random.IntN(20) == 0 {
			data = []byte{0x40, 1, 0x40, 1, 7} // its numbers are longer than they need be
		}
		want = append(want, Frame{ID: FeedID(random.IntN(3)*2047 + random.IntN(8)/7*memorySize), Tag: Tag(random.IntN(8) / 7), Data: data})
	}
	if got, err := decode(iotest.OneByteReader(bytes.NewReader(encode(want...))), epoch); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d frames, error %v", len(got), err)
	}
}

func TestPiecesMakeAFrameWhileOthersPass(t *testing.T) {
	data := frame(500)
	got, err := decode(bytes.NewReader(encode(
		Large{ID: 9, Size: 900}, Piece{data[:10]}, // never finished
		Large{ID: 1, Tag: 2, Size: len(data)}, Piece{data[:100]}, Abort{ID: 5}, Piece{data[100:]},
	)), epoch)
	if diff := cmp.Diff([]Message{Abort{ID: 5}, Frame{ID: 1, Tag: 2, Data: data}}, got); err != nil || diff != "" {
		t.Errorf("error %v, difference:\n%s", err, diff)
	}
}

func TestHelloOfALaterVersionIsRead(t *testing.T) {
	b := append(encode(Hello{Oldest: 7, Newest: 9}), "more"...)
	b[1] += byte(len("more"))
	if got, err := decode(bytes.NewReader(b), epoch); err != nil || got[0] != (Hello{Oldest: 7, Newest: 9}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	for name, b := range map[string][]byte{
		"kind 0":             {0, 0},
		"unknown kind":       {0x7f, 0},
		"huge body":          {byte(kindUpdate), 0xff, 0xff, 0x7f},
		"huge advert":        encode(Advert{Data: make([]byte, MaxAdvert+1)})[:8],
		"huge frame":         encode(Frame{Data: frame(media.MaxFrame + 1)})[:20],
		"huge large":         encode(Large{Size: maxEncodedFrame + 1}),
		"endless feed":       bytes.Repeat([]byte{0xbf}, 20),
		"no precedent":       {packedBits, 0, 0},
		"short body":         {byte(kindAbort), 1, 1},
		"long body":          {byte(kindUnsubscribe), 2, 1, 1},
		"unknown flag":       {byte(kindTerms), 2, 2, 0},
		"long path":          encode(Subscribe{Channel: strings.Repeat("c", media.MaxPath+1)}),
		"many hops":          encode(Subscribe{Hops: make([]string, MaxHops+1)}),
		"negative skip":      encode(Begin{Skip: -1}),
		"unknown state":      encode(Progress{Report: Report{State: Broken + 1}}),
		"no timescale":       encode(Progress{Report: Report{Life: 1}}),
		"piece of nothing":   encode(Piece{[]byte{1}}),
		"pieces of no frame": encode(Large{Size: 3}, Piece{[]byte{0, 9, 0}}),
	} {
		got, err := decode(bytes.NewReader(append(encode(Idle{}), b...)), epoch)
		if !errors.Is(err, ErrMalformed) || len(got) != 1 {
			t.Errorf("%s: got %d messages and error %v, want the one before it and ErrMalformed", name, len(got), err)
		}
	}
}

// FuzzReader checks that what is accepted doesn't depend on how it was split,
// holds only whole frames, and means the same when passed on.
func FuzzReader(f *testing.F) {
	for _, m := range samples() {
		f.Add(encode(m, m))
	}
	f.Add(encode(Large{Size: 3}, Piece{[]byte{0}}, Idle{}, Piece{[]byte{1, 5}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		got, err := decode(bytes.NewReader(b), epoch)
		split, splitErr := decode(iotest.OneByteReader(bytes.NewReader(b)), epoch)
		if !reflect.DeepEqual(got, split) || (err == nil) != (splitErr == nil) {
			t.Fatalf("whole: %v, %v\nby bytes: %v, %v", got, err, split, splitErr)
		}
		for _, m := range got {
			if f, ok := m.(Frame); ok {
				if _, _, whole := f.Data.Split(); !whole {
					t.Fatalf("%x is not a frame", f.Data)
				}
			}
		}
		if again, err := decode(bytes.NewReader(encode(got...)), epoch); err != nil || !reflect.DeepEqual(got, again) {
			t.Fatalf("read %v, which came back as %v, %v", got, again, err)
		}
	})
}

func BenchmarkSmallFrames(b *testing.B) {
	var m Message = Frame{ID: 500, Data: frame(60)}
	var pipe bytes.Buffer
	var p Packer
	r := NewReader(&pipe, func() time.Time { return epoch })
	b.ReportAllocs()
	for n := 1; b.Loop(); n++ {
		pipe.Write(p.Append(pipe.AvailableBuffer(), m, epoch))
		if n%16 == 0 {
			if _, err := r.Read(); err != nil {
				b.Fatal(err)
			}
		}
	}
}
