package h3

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/quic-go/qpack"

	"github.com/hitless/hitless/internal/transport/mux"
)

const get = ":method=GET :scheme=https :authority=relay :path=/a?b"

// request returns a HEADERS frame without its type.
func request(fields string) []byte {
	var block bytes.Buffer
	encoder := qpack.NewEncoder(&block)
	for field := range strings.SplitSeq(fields, " ") {
		name, value, _ := strings.Cut(field, "=")
		_ = encoder.WriteField(qpack.HeaderField{Name: name, Value: value})
	}
	return appendFrame(nil, headersFrame, block.Bytes())[1:]
}

var malformed = []string{
	get + " :path=/c", get + " :status=200", "a=b " + get, get + " Upper=case", get + " a=line\nbreak", get + " connection=close", get + " te=gzip",
	get + " host=other", get + " :protocol=webtransport", ":method=GET :scheme=https :path=/", ":method=GET :scheme=https :authority=relay :path=https://other/",
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	for _, fields := range append(malformed, get) {
		if _, _, err := readRequest(bytes.NewReader(request(fields)), headersFrame); (err == nil) != (fields == get) {
			t.Errorf("%q: %v", fields, err)
		}
	}
}

func TestCodesAvoidThoseThatHTTP3Reserves(t *testing.T) {
	var codes webCodes
	for _, code := range []mux.Code{0, 29, 30, 31, 59, 60, math.MaxUint32} {
		if wire := codes.ToWire(code); (wire-0x21)%0x1f == 0 || codes.FromWire(wire) != code {
			t.Errorf("%d is sent as %#x, and read as %d", code, wire, codes.FromWire(wire))
		}
	}
}

func FuzzRequest(f *testing.F) {
	for _, fields := range append(malformed, get) {
		f.Add(request(fields))
		f.Add([]byte(fields))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, frame := range [][]byte{b, request(string(b))} {
			r, _, err := readRequest(bytes.NewReader(frame), headersFrame)
			if err == nil && (r.URL == nil || r.Method == "" || strings.ContainsAny(r.Host+r.RequestURI, "\r\n\x00")) {
				t.Errorf("accepted %+v", r)
			}
		}
	})
}

func FuzzSettingsAndCapsules(f *testing.F) {
	f.Add(greeting[1:])
	f.Add(appendFrame([]byte{dataFrame, 1, 0x68}, dataFrame, []byte("\x43\x06\x00\x00\x00\x07no")))
	f.Fuzz(func(t *testing.T, b []byte) {
		control := bytes.NewReader(b)
		for err := (&conn{settled: make(chan struct{})}).readSettings(control); err == nil; {
			err = readControlFrame(control)
		}
		for body := (&capsules{stream: bytes.NewReader(b)}); ; {
			if why, err := nextCapsule(body); why != nil && len(why.Reason) > maxReason {
				t.Fatal("a reason is too long")
			} else if why != nil || err != nil {
				return
			}
		}
	})
}
