package mpegts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func mend(out io.Writer, in io.Reader) error { return Mend(out, in, 0, slog.New(slog.DiscardHandler)) }

// packets makes a stream from words, each a letter and a counter: s starts a picture, m is in its middle,
// e ends it with stuffing, p has a clock and no stuffing, x is damaged, d starts one after a marked
// discontinuity, c has only a clock, a starts a block of sound on the same PID, and t is a table.
// Pictures are evenly spaced, but l starts one after a pause.
func packets(words string) (out []byte) {
	var time byte // in 128 ticks
	for word := range strings.FieldsSeq(words) {
		var kind, n byte
		_, _ = fmt.Sscanf(word, "%c%d", &kind, &n)
		time += map[byte]byte{'s': 10, 'l': 20}[kind]
		picture := "\x00\x00\x01\xe0\x00\x00\x80\x80\x05\x21\x00\x01" + string([]byte{time}) + "\x01\x00\x00\x00\x01\x09"
		head := map[byte]string{
			's': "\x41\x00\x10" + picture, 'm': "\x01\x00\x10", 'e': "\x01\x00\x30\x02\x00\xff", 'p': "\x01\x00\x30\x07\x10",
			'l': "\x41\x00\x10" + picture, 't': "\x40\x00\x10",
			'x': "\x81\x00\x10", 'd': "\x41\x00\x30\x01\x80" + picture, 'c': "\x01\x00\x20\xb7\x10", 'a': "\x41\x00\x10\x00\x00\x01\xc0",
		}[kind]
		p := packet(append([]byte("G"+head), bytes.Repeat([]byte{kind}, packetSize)...)).counted(n)
		out = append(out, p[:]...)
	}
	return out
}

// spell is the reverse, with b for a break.
func spell(stream []byte) string {
	var words []string
	for p := range slices.Chunk(stream, packetSize) {
		kind := p[packetSize-1]
		if bytes.HasSuffix(p, []byte(fmp4.BreakUnit)) {
			kind = 'b'
		}
		words = append(words, fmt.Sprintf("%c%d", kind, (*packet)(p).counter()))
	}
	return strings.Join(words, " ")
}

func TestAJumpIsMarkedAndIsHiddenOnlyAfterAWholePicture(t *testing.T) {
	for name, c := range map[string]struct{ in, want string }{
		"no jump":                         {"s14 m15 c15 e0 s1", "s14 m15 c15 e0 s1"},
		"a splice":                        {"s4 e5 s0 e1", "s4 e5 b6 s7 e8"},
		"a splice after a full packet":    {"t1 s3 t2 s4 m5 t0 s0", "t1 s3 t2 s4 m5 t0 b6 s7"},
		"a loss from table to table":      {"t1 s3 t2 s4 m5 t0 l0", "t1 s3 t2 s4 m5 t0 b7 l8"},
		"an end, before a table":          {"t1 s3 t2 s4 m5 t3 s0", "t1 s3 t2 s4 m5 t3 b7 s8"},
		"tables that are not counted":     {"t0 s3 t0 s4 m5 t0 s0", "t0 s3 t0 s4 m5 t0 b7 s8"},
		"a pause that lost a table":       {"t1 s3 t2 s4 m5 l6 t4 s7", "t1 s3 t2 s4 m5 l6 t4 b7 s8"},
		"a pause, and a table lost later": {"t1 s3 t2 s4 l5 t3 s6 t5 s7", "t1 s3 t2 s4 l5 t3 s6 t5 s7"},
		"a lost table, and no pause":      {"t1 s3 t2 s4 s5 t4 s6", "t1 s3 t2 s4 s5 t4 s6"},
		"a marked splice":                 {"s4 m5 d0 e1", "s4 m5 d6 e7"},
		"a picture's start":               {"s4 e5 m8 m10 e11 s12", "s4 e5 b6 s7"},
		"its middle":                      {"s4 m5 e8 s9", "s4 m5 b7 s8"},
		"its end":                         {"s4 m5 s9", "s4 m5 b7 s8"},
		"its end, after a clock":          {"s4 p5 s9", "s4 p5 b7 s8"},
		"stuffing within a picture":       {"s4 e5 m6 e7 m10 s11", "s4 e5 m6 e7 b9 s10"},
		"a damaged packet":                {"s4 x5 e6 s7", "s4 b6 s7"},
		"sixteen damaged packets":         {"s4 " + strings.Repeat("x0 ", 16) + "e5 s6", "s4 b6 s7"},
		"damage before a marked splice":   {"s4 m5 x6 d0 e1", "s4 m5 b7 d8 e9"},
		"a table, and then an end":        {"t1 s3 t2 s4 m5 t4 s9", "t1 s3 t2 s4 m5 t4 b7 s8"},
		"those, as the counters wrap":     {"t12 s1 t13 s2 s3 s4 t14 s5 s6 s7 s8 t0 s0", "t12 s1 t13 s2 s3 s4 t14 s5 s6 s7 s8 t0 b10 s11"},
		"both, between slow pictures":     {"t12 s1 t13 s2 t14 s3 t0 s0", "t12 s1 t13 s2 t14 s3 t0 b5 s6"},
		"a packet sent twice":             {"s4 m5 m5 e6", "s4 m5 e6"},
		"sound":                           {"a4 e5 a9", "a4 e5 a9"},
		"sound on the same PID":           {"s3 a4 m5 m9 a10", "s3 a4 m5 m7 a8"},
		"a join within a picture":         {"m3 e4 s5", "m3 e4 s5"},
	} {
		var out bytes.Buffer
		if err := mend(&out, bytes.NewReader(packets(c.in))); err != nil || spell(out.Bytes()) != c.want {
			t.Errorf("%s: got %s and %v, want %s", name, spell(out.Bytes()), err, c.want)
		}
	}
}

func TestPacketsThatComeTwiceAreLeftOut(t *testing.T) {
	var words []string
	for n := range 60 {
		words = append(words, fmt.Sprintf("%c%d", "smmeae"[n%6], n%16))
	}
	feed := packets(strings.Join(words, " "))
	for n := range 60 {
		feed[n*packetSize+100] = byte(n) // real packets differ
	}
	for _, again := range []int{1, 7, 16, 21} {
		for _, late := range []int{0, 7, 16} {
			if (again+late)%16 == 0 {
				continue // the counter doesn't jump
			}
			for at := again + late; at < 60; at++ {
				var out bytes.Buffer
				in := slices.Concat(feed[:at*packetSize], feed[(at-late-again)*packetSize:(at-late)*packetSize], feed[at*packetSize:])
				if err := mend(&out, bytes.NewReader(in)); err != nil || !bytes.Equal(out.Bytes(), feed) {
					t.Fatalf("%d packets came again, %d late, before packet %d: got %s and %v", again, late, at, spell(out.Bytes()), err)
				}
			}
		}
	}
}

func TestALossThatEndsInFillerIsNotTakenForARepeat(t *testing.T) {
	in := packets("s0")
	for n := range 40 {
		if n < 20 || n > 24 {
			in = slices.Concat(in, []byte{syncByte, 1, 0, payloadFlag | byte(n+1)&counterMask}, bytes.Repeat([]byte{0xff}, packetSize-headerSize))
		}
	}
	var out bytes.Buffer
	if err := mend(&out, bytes.NewReader(in)); err != nil || !bytes.Contains(out.Bytes(), []byte(fmp4.BreakUnit)) {
		t.Errorf("no loss was marked, and the error is %v", err)
	}
}

// The keyframes of a still picture are alike, and here their counters are too.
func TestALossInAStillPictureIsNotTakenForARepeat(t *testing.T) {
	const size = 32 // packets in a picture
	var words []string
	for n := range 4 * size {
		words = append(words, fmt.Sprintf("%c%d", ("s" + strings.Repeat("m", size-2) + "e")[n%size], n%16))
	}
	feed := packets(strings.Join(words, " "))
	for n := range words {
		feed[n*packetSize+100] = byte(n % size)
	}
	for at := size + 2; at < 3*size; at++ {
		var out bytes.Buffer
		in := slices.Concat(feed[:at*packetSize], feed[(at+7)*packetSize:])
		if err := mend(&out, bytes.NewReader(in)); err != nil || !bytes.Contains(out.Bytes(), []byte(fmp4.BreakUnit)) {
			t.Errorf("the loss of 7 packets from %d was not marked, and the error is %v", at, err)
		}
	}
}

func TestStrayBytesAreSkippedAndOtherInputIsRefused(t *testing.T) {
	var out bytes.Buffer
	in := slices.Concat([]byte("a stray G"), packets("s1 m2"), []byte("more"), packets("e3 s4"))
	if err := mend(&out, bytes.NewReader(in)); err != nil || spell(out.Bytes()) != "s1 m2 e3 s4" {
		t.Errorf("got %s and %v", spell(out.Bytes()), err)
	}
	for _, size := range []int{500, 100_000} {
		if err := mend(io.Discard, bytes.NewReader(make([]byte, size))); !errors.Is(err, ErrNotTS) {
			t.Errorf("%d zeros gave %v", size, err)
		}
	}
}

func TestNoiseIsRefusedSoon(t *testing.T) {
	noise := &io.LimitedReader{R: rand.NewChaCha8([32]byte{}), N: 100_000}
	if err := mend(io.Discard, noise); !errors.Is(err, ErrNotTS) || noise.N == 0 {
		t.Errorf("got %v, with %d bytes left", err, noise.N)
	}
}

func TestAFeedOutlastsABurstOfNoise(t *testing.T) {
	feed := packets(strings.Repeat("t0 ", 100))
	var out bytes.Buffer
	if err := mend(&out, bytes.NewReader(slices.Concat(feed, make([]byte, 1<<20), feed))); err != nil || out.Len() != 2*len(feed) {
		t.Errorf("got %d bytes of %d, and %v", out.Len(), 2*len(feed), err)
	}
}

// ffmpeg takes these too. From the third on, what comes with each packet looks like sync bytes.
func TestPacketsMayComeWithATimeOrWithParity(t *testing.T) {
	const words = "s1 m2 e3 s4 e5"
	for size, frame := range map[int]func(p, extra []byte) []byte{
		192: func(p, extra []byte) []byte { return slices.Concat(extra, p) },
		204: func(p, extra []byte) []byte { return slices.Concat(p, extra) },
	} {
		var in []byte
		for p := range slices.Chunk(packets(words), packetSize) {
			extra := make([]byte, size-packetSize)
			if len(in) > size {
				extra = bytes.Repeat([]byte{syncByte}, len(extra))
			}
			in = append(in, frame(p, extra)...)
		}
		var out bytes.Buffer
		if err := mend(&out, bytes.NewReader(in)); err != nil || spell(out.Bytes()) != words {
			t.Errorf("packets of %d bytes gave %s and %v", size, spell(out.Bytes()), err)
		}
	}
}

// A stamp's first byte stays the same for 0.6 s, and its second for 2 ms.
func TestAStampIsNotTakenForTheStartOfAPacket(t *testing.T) {
	const words = "s1 m2 e3 s4 e5"
	for _, stamp := range [][]byte{{syncByte, 1, 2, 3}, {1, syncByte, 2, 3}, {syncByte, syncByte, 2, 3}} {
		var in []byte
		for p := range slices.Chunk(packets(words), packetSize) {
			in = slices.Concat(in, stamp, p)
		}
		var out bytes.Buffer
		if err := mend(&out, bytes.NewReader(in)); err != nil || !bytes.Equal(out.Bytes(), packets(words)) {
			t.Errorf("with the stamp %x it wrote %x..., and gave %v", stamp, out.Bytes()[:min(out.Len(), 8)], err)
		}
	}
}

// Stray bytes pass for packets of 188 bytes, and so does each packet with the stamp after it.
func TestAFalseStartAmongStampsIsPutRight(t *testing.T) {
	const words = "s1 m2 e3 s4 e5 s6 e7"
	in := bytes.Repeat(append([]byte{syncByte}, make([]byte, packetSize-1)...), 2)
	for p := range slices.Chunk(packets(words), packetSize) {
		in = slices.Concat(in, []byte{syncByte, 2, 3, 4}, p)
	}
	var out bytes.Buffer
	if err := mend(&out, bytes.NewReader(in)); err != nil || !bytes.HasSuffix(out.Bytes(), packets(words)[3*packetSize:]) {
		t.Errorf("got %q and %v", spell(out.Bytes()), err)
	}
}

func TestNoPacketWaitsForTheNext(t *testing.T) {
	in, feed := io.Pipe()
	mended, out := io.Pipe()
	go func() { out.CloseWithError(mend(out, in)) }()
	defer feed.Close()
	for _, word := range []string{"s1 m2", "e3", "s4"} { // the first two show the packets' size
		_, _ = feed.Write(packets(word))
		got := make([]byte, len(packets(word)))
		if _, err := io.ReadFull(mended, got); err != nil || spell(got) != word {
			t.Fatalf("got %s and %v, want %s", spell(got), err, word)
		}
	}
}

func FuzzMend(f *testing.F) {
	f.Add(packets("s4 p5 c5 x6 e8 d0 a1"))
	f.Fuzz(func(t *testing.T, in []byte) {
		var out bytes.Buffer
		if _ = mend(&out, bytes.NewReader(in)); out.Len()%packetSize != 0 {
			t.Errorf("%d bytes came out", out.Len())
		}
	})
}
