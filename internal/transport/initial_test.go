package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/format/lite"
)

// sealInitial returns a client's first datagram with these frames, and padding.
func sealInitial(frames []byte) []byte {
	id := []byte("clientID")
	k := (&initial{destination: id}).keys("client in")
	frames = slices.Concat(frames, make([]byte, leastInitial))
	header := slices.Concat([]byte{initialPacket, 0, 0, 0, 1, leastID}, id, []byte{0, 0})
	header = append(quicvarint.Append(header, uint64(1+len(frames)+k.aead.Overhead())), 0)
	return k.seal(header, frames)
}

// Chromium cuts its hello into many pieces, in any order, among other frames.
func TestAPacketIsJudgedOnlyIfItHoldsTheStartOfTheHello(t *testing.T) {
	for frames, want := range map[string]string{
		"\x06\x02\x02cd\x00\x01\x06\x00\x02ab": "cd ab",
		"\x06\x02\x02cd":                       "",
		"\x06\x00\x02ab\x02\x00\x00\x00\x00":   "", // it acknowledges, so it has had an answer
		"\x06\x00\x7f\xffab":                   "",
	} {
		in, ok := parseInitial(sealInitial([]byte(frames)))
		if got := bytes.Join(in.helloPieces(), []byte(" ")); !ok || string(got) != want {
			t.Errorf("%q gave %q, %v", frames, got, ok)
		}
	}
}

// Anybody can seal such a packet, so the bytes are tried as its frames too.
func FuzzInitial(f *testing.F) {
	f.Add([]byte("\x06\x00\x02ab"))
	f.Add([]byte("\xc0\x00\x00\x00\x01\xff"))
	f.Add(sealInitial(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, p := range [][]byte{b, slices.Concat(b, make([]byte, leastInitial)), sealInitial(b)} {
			before := slices.Clone(p)
			if in, ok := parseInitial(p); ok && (purposeIn(in.helloPieces()) > Spare || len(in.refusal(lite.WithRetry("busy", lite.MaxRetry))) > len(p)/10 || !bytes.Equal(p, before)) {
				t.Errorf("%x was changed, or drew a large answer", before)
			}
		}
	})
}

// Other clients than quic-go leave the host's name in one piece.
func TestAPurposeIsReadOnlyFromTheListOfProtocols(t *testing.T) {
	const host = "\x00\x00\x0dhitless-spare"
	for hello, want := range map[string]Purpose{
		host + "\x02h3":                                  Unstated,
		host + "\x02h3\x0fhitless-publish":               Publish,
		host + "\x02h3\x0chitless-join\x0dhitless-spare": Spare,
	} {
		if got := purposeIn([][]byte{[]byte(hello)}); got != want {
			t.Errorf("%q was read as %q", hello, got)
		}
	}
}
