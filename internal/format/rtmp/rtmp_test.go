package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
)

// A script is what a sender writes, and what it is answered.
type script struct {
	bytes.Buffer
	answers bytes.Buffer
}

func (s *script) Write(b []byte) (int, error) { return s.answers.Write(b) }

func (s *script) add(parts ...[]byte) *script {
	s.Buffer.Write(slices.Concat(parts...))
	return s
}

func commandOf(values ...any) []byte {
	return appendMessage(nil, message{kind: typeCommand, body: appendValues(nil, values...)})
}

func opening(app, stream string) *script {
	return new(script).add([]byte{3}, make([]byte, 2*handshakeSize), commandOf("connect", 1.0, object{"app": app}),
		commandOf("createStream", 2.0, nil), commandOf("publish", 3.0, nil, stream, "live"))
}

func be(size int, n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n)[4-size:] }

// chunks is a message under a header of format 0, or of format 1 with a delta.
func chunks(format, kind byte, stamp uint32, repeat bool, body ...[]byte) []byte {
	all, id := slices.Concat(body...), kind-4
	b := slices.Concat([]byte{format<<6 | id}, be(3, min(stamp, extended)), be(3, uint32(len(all))), []byte{kind}, make([]byte, 4-4*format))
	for i, chunk := range slices.Collect(slices.Chunk(all, defaultChunkSize)) {
		if i > 0 {
			b = append(b, 3<<6|id)
		}
		if stamp >= extended && (i == 0 || repeat) {
			b = append(b, be(4, stamp)...)
		}
		b = append(b, chunk...)
	}
	return b
}

func video(stamp uint32, body ...[]byte) []byte { return chunks(0, typeVideo, stamp, true, body...) }
func audio(stamp uint32, body ...[]byte) []byte { return chunks(0, typeAudio, stamp, true, body...) }
func counted(size int, s string) []byte         { return append(be(size, uint32(len(s))), s...) }

var (
	avcC = slices.Concat([]byte{1, 100, 0, 31, 0xFF, 0xE1}, counted(2, "gSPS"), []byte{1}, counted(2, "hPPS"))
	hvcC = slices.Concat([]byte{1}, make([]byte, 20), []byte{0x0F, 1, 32, 0, 2}, counted(2, "VPS"), counted(2, "SPS"))
)

// receive describes each unit that a script yields, and returns the error that ends them.
func receive(s *script) (got []string, err error) {
	c, err := Accept(s)
	if err == nil {
		err = c.Start()
	}
	for err == nil {
		var units []Unit
		units, err = c.Read()
		for _, u := range units {
			text := fmt.Sprintf("%s/%d %d %d %s%s", u.Codec, u.Track, u.DTS.Milliseconds(), u.PTS.Milliseconds(), bytes.Join(u.NALUs, []byte("+")), u.Data)
			if u.Channels > 0 {
				text += fmt.Sprint(u.Channels, " channels")
			}
			got = append(got, map[bool]string{true: "config "}[u.Config]+map[bool]string{true: "spoilt "}[u.Spoilt]+strings.TrimSpace(text))
		}
	}
	return got, err
}

func TestMediaIsReadInEachForm(t *testing.T) {
	long := strings.Repeat("x", 300)
	sound := func(format byte, stamp uint32, repeat bool) []byte {
		return chunks(format, typeAudio, stamp, repeat, []byte{0xAF, 1}, []byte(long))
	}
	for name, c := range map[string]struct {
		sent [][]byte
		want []string
	}{
		"H.264 with a negative composition offset": {
			[][]byte{video(0, []byte{0x17, 0, 0, 0, 0}, avcC), video(80, []byte{0x27, 1, 0xFF, 0xFF, 0xD8}, counted(4, "a"), counted(4, "b"))},
			[]string{"config avc1/0 0 0 gSPS+hPPS", "avc1/0 80 40 a+b"},
		},
		"H.265 under H.264's id": {
			[][]byte{video(0, []byte{0x17, 0, 0, 0, 0}, hvcC), video(0, []byte{0x17, 1, 0, 0, 0}, counted(4, "a"))},
			[]string{"config hvc1/0 0 0 VPS+SPS", "hvc1/0 0 0 a"},
		},
		"H.265 as id 12": {[][]byte{video(0, []byte{0x1C, 0, 0, 0, 0}, hvcC)}, []string{"config hvc1/0 0 0 VPS+SPS"}},
		"enhanced H.265, with and without an offset, and behind a modifier": {
			[][]byte{
				video(0, []byte("\x90hvc1"), hvcC), video(0, []byte("\x91hvc1\x00\x00\x28"), counted(4, "a")),
				video(40, []byte("\xA3hvc1"), counted(4, "b")), video(80, []byte("\xA7\x02abc\x03hvc1"), counted(4, "c")),
			},
			[]string{"config hvc1/0 0 0 VPS+SPS", "hvc1/0 0 40 a", "hvc1/0 40 40 b", "hvc1/0 80 80 c"},
		},
		"Opus with an empty header, and then its channels": {
			[][]byte{audio(0, []byte("\x90Opus")), audio(0, []byte("\x94Opus\x00\x06"))}, []string{"Opus/0 0 0 6 channels"},
		},
		"further sound tracks": {
			[][]byte{audio(0, []byte("\x95\x00mp4a\x01ASC")), audio(5, []byte("\x95\x21Opus\x01"), counted(3, "a"), []byte("ac-3\x02"), counted(3, "b"))},
			[]string{"config mp4a/1 0 0 ASC", "Opus/1 5 5 a", "ac-3/2 5 5 b"},
		},
		"a malformed picture, and messages that mean nothing": {
			[][]byte{
				video(0, []byte{0x27, 1, 0, 0, 0, 0, 0, 9, 9, 1}), video(0, []byte{0x57, 0}), audio(0, []byte{0xAF, 0}), chunks(0, 18, 0, true, []byte("?")),
				video(0, []byte{0x17, 0, 0, 0, 0, 1}), video(40, []byte{0x27, 1, 0, 0, 0}, counted(4, "a")),
			},
			[]string{"spoilt avc1/0 0 0", "avc1/0 40 40 a"},
		},
		"a codec that has no name here": {[][]byte{audio(0, []byte("\xB2a"))}, []string{"FLV audio 11/0 0 0 a"}},
		"an aggregate": {
			[][]byte{chunks(0, typeAggregate, 500, true, []byte("\x08\x00\x00\x02\x00\x00\x10\x00\x00\x00\x00\x2Fa0000\x08\x00\x00\x02\x00\x00\x1A\x00\x00\x00\x00\x2Fb0000"))},
			[]string{".mp3/0 500 500 a", ".mp3/0 510 510 b"},
		},
		"extended times, repeated or not, and as a delta": {
			[][]byte{sound(0, 1<<24, true), sound(0, 1<<24+20, false), sound(1, 1<<24, true), sound(1, 20, false)},
			[]string{"mp4a/0 16777216 16777216 " + long, "mp4a/0 16777236 16777236 " + long, "mp4a/0 33554452 33554452 " + long, "mp4a/0 33554472 33554472 " + long},
		},
		"a wrap at 31 bits": {
			[][]byte{audio(1<<31-10, []byte("\x2Fa")), audio(10, []byte("\x2Fb")), audio(1<<31-5, []byte("\x2Fc"))},
			[]string{".mp3/0 2147483638 2147483638 a", ".mp3/0 2147483658 2147483658 b", ".mp3/0 2147483643 2147483643 c"},
		},
		"media that begins long after its configuration": {
			[][]byte{audio(0, []byte("\xAF\x00ASC")), audio(1_500_000_000, []byte("\xAF\x01a"))},
			[]string{"config mp4a/0 0 0 ASC", "mp4a/0 1500000000 1500000000 a"},
		},
		"a wrap at 32 bits": {
			[][]byte{audio(1<<32-10, []byte("\x2Fa")), audio(10, []byte("\x2Fb"))},
			[]string{".mp3/0 4294967286 4294967286 a", ".mp3/0 4294967306 4294967306 b"},
		},
	} {
		got, err := receive(opening("news", "one").add(c.sent...).add(commandOf("FCUnpublish", 4.0, nil, "one")))
		if !slices.Equal(got, c.want) || !errors.Is(err, ErrUnpublished) {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

func TestAURLIsTheSameHoweverItIsDivided(t *testing.T) {
	for _, c := range [][2]string{
		{"news", "one?source=a&jwt=b"}, {"news/one?source=a&jwt=b", ""}, {"news/one", "?source=a&jwt=b"}, {"news?source=a", "one?jwt=b"}, {"", "/news/one?source=a&jwt=b"},
	} {
		if conn, err := Accept(opening(c[0], c[1])); err != nil || conn.Path != "news/one" || conn.Query != "source=a&jwt=b" {
			t.Errorf("%q gave %+v, %v", c, conn, err)
		}
	}
}

func TestBytesAreAcknowledgedUnaskedAndPastFourGigabytes(t *testing.T) {
	s := opening("news", "one")
	c, err := Accept(s)
	if err != nil || c.Start() != nil {
		t.Fatal(err)
	}
	c.received, c.acked = 1<<32-ackWindow/2, 1<<32-ackWindow/2
	s.answers.Reset()
	s.add(audio(0, []byte{0x2F}, make([]byte, 3*ackWindow)))
	if _, err := c.Read(); err != nil {
		t.Fatal(err)
	}
	const header = 12
	if acks := slices.Collect(slices.Chunk(s.answers.Bytes(), header+4)); len(acks) < 2 || acks[0][7] != typeAck || binary.BigEndian.Uint32(acks[0][header:]) > ackWindow {
		t.Errorf("the answers were %v", acks)
	}
}

func TestWhatASenderCanMakeAConnectionHoldIsBounded(t *testing.T) {
	begin := func() *script { return new(script).add([]byte{3}, make([]byte, 2*handshakeSize)) }
	many := begin()
	for id := range 200 {
		many.add([]byte{0, byte(id), 0, 0, 0, 0, 0, 0, 18, 0, 0, 0, 0})
	}
	for want, s := range map[string]*script{
		"unfinished messages": begin().add(video(0, make([]byte, maxUnadmitted+1))),
		"chunk streams":       many,
		"nothing to play":     begin().add(commandOf("play", 1.0, nil, "one")),
		"not RTMP":            new(script).add([]byte("GET / HTTP/1.1\r\n")),
	} {
		if _, err := receive(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	deep := chunks(0, typeCommand, 0, true, bytes.Repeat([]byte{amfObject, 0, 1, 'k'}, 1<<20))
	if got, err := receive(opening("a", "b").add(deep, audio(0, []byte("\x2Fa")))); len(got) != 1 || !errors.Is(err, io.EOF) {
		t.Errorf("after deep nesting: %q, %v", got, err)
	}
}

func FuzzConnection(f *testing.F) {
	f.Add(slices.Concat(video(0, []byte{0x17, 0, 0, 0, 0}, avcC), video(1<<25, []byte{0x27, 1, 0, 0, 0}, counted(4, "a")), commandOf("connect", 1.0, object{"app": "a"})))
	f.Add(slices.Concat(video(0, []byte("\x96\x10hvc1\x01"), counted(3, string(hvcC))), chunks(0, typeAggregate, 5, true, []byte("\x08\x00\x00\x02\x00\x00\x10\x00\x00\x00\x00\x2Fa0000"))))
	f.Add(slices.Concat(audio(0, []byte("\x90Opus")), audio(0, []byte("\x94Opus\x00\x06")), audio(0, []byte("\x95\x00mp4a\x01\x11\x90")),
		audio(5, []byte("\x95\x21Opus\x01"), counted(3, "a"), []byte("ac-3\x02"), counted(3, "b")), audio(1<<31, []byte("\xAF\x01a"))))
	f.Fuzz(func(t *testing.T, sent []byte) {
		got, _ := receive(opening("a", "b").add(sent))
		if len(got) > len(sent) {
			t.Errorf("%d bytes gave %d units", len(sent), len(got))
		}
	})
}
