package ingest

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/rtmp"
)

func TestAnRTMPSenderThatClosesHasHungUp(t *testing.T) {
	text := func(s string) string { return string([]byte{2, 0, byte(len(s))}) + s }
	command := func(name, arguments string) string {
		body := text(name) + "\x00\x3f\xf0\x00\x00\x00\x00\x00\x00" + arguments
		return string([]byte{3, 0, 0, 0, 0, 0, byte(len(body)), 20, 0, 0, 0, 0}) + body
	}
	opening := "\x03" + strings.Repeat("\x00", 2*1536) + command("connect", "\x03\x00\x03app"+text("news")+"\x00\x00\x09") +
		command("createStream", "\x05") + command("publish", "\x05"+text("one"))
	for _, last := range []string{"", command("unfinished", "")[:20]} {
		conn, err := rtmp.Accept(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(opening + last), io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		if err := (&rtmpSender{conn: conn}).pump(nil, new(line)); !errors.Is(err, errHungUp) {
			t.Errorf("after %q, got %v", last, err)
		}
	}
}
