package lite_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// codec reads one kind of message and encodes it again, without a stream type.
type codec func(*lite.Reader, lite.Version) (message any, again []byte, err error)

func codecOf[M interface{ Append([]byte) []byte }](typeBytes int, read func(*lite.Reader) (M, error)) codec {
	return func(r *lite.Reader, _ lite.Version) (any, []byte, error) {
		m, err := read(r)
		if err != nil {
			return nil, nil, err
		}
		return m, m.Append(nil)[typeBytes:], nil
	}
}

func replyCodec(r *lite.Reader, v lite.Version) (any, []byte, error) {
	m, err := r.Reply()
	return m, m.Append(nil, v), err
}

func frameCodec(r *lite.Reader, v lite.Version) (any, []byte, error) {
	f, err := r.Frame()
	if err != nil {
		return nil, nil, err
	}
	return f, lite.FrameBytes(f, v), nil
}

// vectors are worked out from the drafts' field lists, not by this package.
var vectors = []struct {
	version lite.Version
	codec   codec
	hex     string
	want    any
}{
	{lite.V05, codecOf(1, (*lite.Reader).Setup), "0b0301010102022f61030102", lite.Setup{Probe: true, Path: "/a", Role: lite.RoleSubscriber}},
	{lite.V05, codecOf(1, (*lite.Reader).Goaway), "020161", lite.Goaway{URI: "a"}},
	{lite.V05, codecOf(1, (*lite.Reader).AnnounceRequest), "03016107", lite.AnnounceRequest{Prefix: "a", ExcludeHop: 7}},
	{lite.V05, codecOf(0, (*lite.Reader).AnnounceOK), "020702", lite.AnnounceOK{Hop: 7, Active: 2}},
	{lite.V04, codecOf(0, (*lite.Reader).Announce), "050101620109", lite.Announce{Active: true, Suffix: "b", Hops: []uint64{9}}},
	{lite.V05, codecOf(1, (*lite.Reader).TrackRequest), "0401610176", lite.TrackRequest{Path: "a", Track: "v"}},
	{lite.V05, codecOf(0, (*lite.Reader).TrackInfo), "0602014fa043e8",
		lite.TrackInfo{Info: media.Info{Priority: 2, Ordered: true, Timescale: 1000}, MaxLatency: 4 * time.Second}},
	{lite.V05, codecOf(1, (*lite.Reader).Subscribe), "0a03016101760100000600",
		lite.Subscribe{ID: 3, Path: "a", Track: "v", Terms: lite.Terms{Priority: 1, Start: lite.At(5)}}},
	{lite.V05, codecOf(0, (*lite.Reader).Update), "050001000001", lite.Terms{Ordered: true, End: lite.At(0)}},
	{lite.V05, codecOf(1, (*lite.Reader).GroupHeader), "03034100", lite.GroupHeader{Subscription: 3, Seq: 256}},
	{lite.V05, replyCodec, "000105", lite.Reply{Kind: lite.ReplyStart, Group: 5}},
	{lite.V05, replyCodec, "010106", lite.Reply{Kind: lite.ReplyEnd, Group: 6}},
	{lite.V05, replyCodec, "0203010202", lite.Reply{Kind: lite.ReplyDrop, Group: 1, Last: 2, Code: lite.CodeStale}},
	{lite.V05, replyCodec, "03030543e8", lite.Reply{Kind: lite.ReplyHeld, Group: 5, Reach: time.Millisecond}},
	{lite.V04, replyCodec, "00050100000000", lite.Reply{Kind: lite.ReplyOK, Terms: lite.Terms{Priority: 1}}},
	{lite.V04, replyCodec, "0103010202", lite.Reply{Kind: lite.ReplyDrop, Group: 1, Last: 2, Code: lite.CodeStale}},
	{lite.V05, frameCodec, "03026869", media.Frame(media.AppendFrame(nil, -2, []byte("hi")))},
	{lite.V04, frameCodec, "026869", media.Frame(media.AppendFrame(nil, 0, []byte("hi")))},
}

func unhex(tb testing.TB, s string) []byte {
	tb.Helper()
	b, err := hex.DecodeString(s)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

func reader(b []byte, v lite.Version) *lite.Reader { return lite.NewReader(bytes.NewReader(b), v) }

func TestMessagesMatchTheDrafts(t *testing.T) {
	for _, v := range vectors {
		wire := unhex(t, v.hex)
		got, again, err := v.codec(reader(wire, v.version), v.version)
		if err != nil || !reflect.DeepEqual(got, v.want) || !bytes.Equal(again, wire) {
			t.Errorf("%s: read %+v (%v) and wrote %x, want %+v", v.hex, got, err, again, v.want)
		}
	}
}

func TestOnlyAnEndBetweenMessagesIsClean(t *testing.T) {
	for _, v := range vectors {
		wire := unhex(t, v.hex)
		for n := range wire {
			want := io.ErrUnexpectedEOF
			if n == 0 {
				want = io.EOF
			}
			if _, _, err := v.codec(reader(wire[:n], v.version), v.version); !errors.Is(err, want) {
				t.Errorf("%s cut at %d: got %v, want %v", v.hex, n, err, want)
			}
		}
	}
}

func TestOversizedInputIsRefusedBeforeItIsRead(t *testing.T) {
	if _, err := reader(unhex(t, "bfffffff"), lite.V05).Subscribe(); !errors.Is(err, lite.ErrMalformed) {
		t.Errorf("message: %v", err)
	}
	if _, err := reader(unhex(t, "00bfffffff"), lite.V05).Frame(); !errors.Is(err, lite.ErrFrameTooLarge) {
		t.Errorf("frame: %v", err)
	}
}

func TestLargeFrameSurvives(t *testing.T) {
	want := media.AppendFrame(nil, 1<<40, bytes.Repeat([]byte("abc"), 1<<20))
	if got, err := reader(want, lite.V05).Frame(); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
}

// FuzzMessage checks that whatever is accepted means the same when written and read again.
func FuzzMessage(f *testing.F) {
	for i, v := range vectors {
		f.Add(uint8(i), unhex(f, v.hex))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		v := vectors[int(which)%len(vectors)]
		first, again, err := v.codec(reader(data, v.version), v.version)
		if err != nil {
			return
		}
		if second, _, err := v.codec(reader(again, v.version), v.version); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v (%v)", first, second, err)
		}
	})
}

func FuzzNotice(f *testing.F) {
	payload := func(n lite.Notice) []byte {
		_, b, _ := media.Frame(n.AppendFrame(nil, lite.V05)).Split()
		return b
	}
	seed := lite.Notice{
		Kind: lite.NoticeGroup, Now: time.Hour, Path: "a", Track: "v", Next: time.Second,
		Seq: 1 << 40, Age: 2 * time.Second, Frames: 60, Code: lite.CodeCut, Text: "main", Doubt: time.Second / 2,
	}
	if got, err := lite.ParseNotice(append(payload(seed), "a later field"...)); err != nil || got != seed {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(payload(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := lite.ParseNotice(data)
		if err != nil {
			return
		}
		if second, err := lite.ParseNotice(payload(first)); err != nil || first != second {
			t.Fatalf("%+v became %+v (%v)", first, second, err)
		}
	})
}
