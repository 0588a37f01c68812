package packet

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"slices"
	"testing"
)

func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}

// The values are those of RFC 9001, appendix A.
func TestProtectionMatchesTheRFC(t *testing.T) {
	original := unhex("8394c8f03e515708")
	client, server := InitialKeys(original)
	chacha := NewKeys(tls.TLS_CHACHA20_POLY1305_SHA256, unhex("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b"))
	for want, got := range map[string][]byte{
		"fa044b2f42a3fd3b46fb255c":                                                 client.iv[:],
		"0ac1493ca1905853b0bba03e":                                                 server.iv[:],
		"4cfe4189655e5cd55c41f69080575d7999c25a5bfb":                               chacha.Seal(slices.Grow(unhex("4200bff401"), TagSize), 1, 4, 654360564),
		"1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9":         chacha.nextSecret,
		"ff000000010008f067a5502a4262b5746f6b656e04a265ba2eff4d829058fb3f0f2496ba": NewRetry(original, nil, unhex("f067a5502a4262b5"), []byte("token")),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestEveryCipherOpensWhatItSealedAndNothingElse(t *testing.T) {
	const number = 70_000
	for suite, secretSize := range map[uint16]int{tls.TLS_AES_128_GCM_SHA256: 32, tls.TLS_AES_256_GCM_SHA384: 48, tls.TLS_CHACHA20_POLY1305_SHA256: 32} {
		k := NewKeys(suite, make([]byte, secretSize)).Next()
		header := AppendLong(make([]byte, 0, 100), Handshake, []byte("to"), []byte("from"))
		numbered := AppendNumber(header, number, number-10)
		sealed := k.Seal(append(numbered, "frames"...), len(header), len(numbered), number)
		for spoilt := range len(sealed) + 1 {
			p := append(slices.Clone(sealed), 0)
			p[spoilt] ^= 1
			var frames []byte
			if h, ok := Parse(p, 0); ok && h.Type == Handshake {
				if u, ok := k.Unmask(&h, number-5); ok {
					frames, _ = k.Open(&u)
				}
			}
			if (string(frames) == "frames") != (spoilt == len(sealed)) {
				t.Errorf("%s, with byte %d spoilt: %q", tls.CipherSuiteName(suite), spoilt, frames)
			}
		}
	}
}

func TestANumberIsTheNearestThatFitsItsBits(t *testing.T) {
	for _, c := range [][3]int64{{0x01, 0xff, 0x101}, {0xff, 0x101, 0xff}, {0xff, 0, 0xff}, {0x10, 0x510, 0x510}} {
		if got := expandNumber(c[0], 8, c[1]); got != c[2] {
			t.Errorf("%#x near %#x is %#x", c[0], c[1], got)
		}
	}
}

func hello(t testing.TB, name string, protocols ...string) []byte {
	c := tls.QUICClient(&tls.QUICConfig{TLSConfig: &tls.Config{MinVersion: tls.VersionTLS13, ServerName: name, NextProtos: protocols}})
	defer c.Close()
	c.SetTransportParameters(nil)
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return slices.Clone(c.NextEvent().Data)
}

func TestProtocolsAreReadOnlyFromTheirListInAWholeHello(t *testing.T) {
	for _, want := range [][]string{nil, {"h3"}, {"h3", "hitless-join", "hitless-spare"}} {
		b := hello(t, "hitless-publish", want...)
		if got := Protocols(b); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
		if part, whole := WholeMessages(b[:len(b)-1]), WholeMessages(append(b, 1)); part != 0 || whole != len(b) {
			t.Errorf("of %d bytes, %d are whole, and %d without the last", len(b), whole, part)
		}
	}
}

func TestBadParametersAreRefused(t *testing.T) {
	const id = "\x0f\x01a"
	if p, ok := ParseParameters([]byte(id + "\x04\x01\x20\x3f\x02??")); !ok || p.MaxData != 32 {
		t.Errorf("got %+v, %v", p, ok)
	}
	for name, b := range map[string]string{
		"no ID": "", "repeated": id + id, "a server's": id + "\x00\x00", "cut": id + "\x04\x02\x20", "padded": id + "\x04\x02\x20\x00",
		"small datagrams": id + "\x03\x02\x44\xaf", "exponent": id + "\x0a\x01\x15", "one ID": id + "\x0e\x01\x01",
	} {
		if _, ok := ParseParameters([]byte(b)); ok {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzHeader(f *testing.F) {
	f.Add(append(AppendLong(nil, Initial, []byte("clientID"), nil)[:16], "\x18 a number, frames and a tag"...))
	f.Add([]byte("\x40 an ID, a number, frames and a tag"))
	f.Add([]byte("\xc0\x00\x00\x00\x02\x01a\x01b"))
	k, _ := InitialKeys(nil)
	f.Fuzz(func(t *testing.T, b []byte) {
		h, ok := Parse(slices.Clone(b), 7)
		if !ok {
			return
		}
		if len(h.Packet) == 0 || !bytes.HasPrefix(b, h.Packet) || h.NumberAt > len(h.Packet) {
			t.Fatalf("read as %+v", h)
		}
		if u, ok := k.Unmask(&h, 0); ok {
			if _, ok := k.Open(&u); ok {
				t.Error("it was taken for genuine")
			}
		}
	})
}

func FuzzFrame(f *testing.F) {
	for kind := range byte(DatagramWithLength + 1) {
		f.Add(append([]byte{kind, 30, 1, 2, 1}, bytes.Repeat([]byte{1}, 30)...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var frame, again Frame
		rest, ok := frame.Parse(b)
		if !ok {
			return
		}
		if len(rest) >= len(b) || frame.Offset < 0 {
			t.Fatalf("read as %+v, with %d bytes left", frame, len(rest))
		}
		if spans := slices.Clone(frame.Acked); len(spans) > 0 {
			slices.Reverse(spans)
			if _, ok := again.Parse(AppendAck(nil, spans, 0, new([4]int64))); !ok || !slices.Equal(again.Acked, frame.Acked) {
				t.Errorf("%v was written as %v", frame.Acked, again.Acked)
			}
		}
	})
}

func FuzzHandshake(f *testing.F) {
	f.Add(hello(f, "relay", "h3"))
	f.Add([]byte("\x0f\x01a\x01\x01\x20\x0a\x01\x14"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if Protocols(b); WholeMessages(b) > len(b) {
			t.Error("more is whole than there is")
		}
		if p, ok := ParseParameters(b); ok && (p.Idle < 0 || p.MaxSize < MinSize || p.AckExponent > 20 || p.IDLimit < 2) {
			t.Errorf("accepted %+v", p)
		}
	})
}

func BenchmarkInitialKeys(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		InitialKeys([]byte("clientID"))
	}
}
