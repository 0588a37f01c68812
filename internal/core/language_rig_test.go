package core_test

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// speakWithHeaders is speak for a source whose groups have headers, as those of hitless publish do. What is spoken follows the header.
func (m *mesh) speakWithHeaders(relay, name string, cost uint32, labels ...string) *speaker {
	return m.speakAs(func(language string) string {
		track, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}, Language: language})
		if err != nil {
			m.t.Fatal(err)
		}
		header, _ := fmp4.Init(track)
		return string(fmp4.WithInit(nil, header)) + "\x00\x00\x00\x0bmdat" + language
	}, relay, name, cost, labels...)
}

func spokenIn(payload []byte) string {
	if _, spoken, boxed := bytes.Cut(payload, []byte("mdat")); boxed {
		return string(spoken)
	}
	return string(payload)
}

// cutLink takes a link down, with all that is on it.
func (m *mesh) cutLink(a, b string) {
	m.at(a).LinkDown(m.now, b)
	m.at(b).LinkDown(m.now, a)
	m.flight = slices.DeleteFunc(m.flight, func(p parcel) bool { return p.from == a && p.to == b || p.from == b && p.to == a })
}

// replaceRelay restarts one whose only link is to the edge, and leaves that down.
func (m *mesh) replaceRelay(name string) {
	m.removeRelay(name)
	m.add(name)
}

func (m *mesh) removeRelay(name string) {
	m.cutLink("edge", name)
	m.relays = slices.DeleteFunc(m.relays, func(n *node) bool { return n.name == name })
	m.replaced++
}
