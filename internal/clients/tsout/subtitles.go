package tsout

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/teletext"
)

// teletextLead is as long as a decoder keeps teletext (ETSI EN 300 472).
const teletextLead = 40 * ms

// pageNumbers are given out in this order.
var pageNumbers = []int{0x888, 0x889, 0x881, 0x882, 0x883, 0x884, 0x885, 0x886, 0x887, 0x871, 0x872, 0x873, 0x874, 0x875, 0x876, 0x877}

// subtitles is one stream of teletext, with a page for each of the picture's streams of subtitles.
type subtitles struct {
	*stream
	names   []string
	showing map[string]string
}

func (s *subtitles) list(m *multiplex, names []string) {
	const teletextTag, plain, forHardOfHearing = 0x56, 2, 5
	before := len(s.names)
	for _, name := range names {
		if !slices.Contains(s.names, name) && len(s.names) < len(pageNumbers) {
			s.names = append(s.names, name)
		}
	}
	if len(s.names) == before {
		return
	}
	pages := ""
	for i, name := range s.names {
		language, role, _ := strings.Cut(name, "-")
		kind := byte(plain)
		if role == catalog.HearingImpaired {
			kind = forHardOfHearing
		}
		pages += languageCode(language) + string([]byte{kind<<3 | byte(pageNumbers[i]>>8&7), byte(pageNumbers[i])})
	}
	if s.stream == nil {
		s.stream, s.showing = m.add(subtitlePID, entry{}), map[string]string{}
	}
	s.entry, m.changed = private(descriptor(teletextTag, pages)), true
	for i := range s.queue {
		s.queue[i].entry = s.entry
	}
}

// place queues the subtitles in a group of pictures that is shown between two times. A group begins with what is showing.
func (s *subtitles) place(g *client.Group, shift, start, end int64) {
	const mostChanges = 256
	type change struct {
		fmp4.Subtitle
		at int64
	}
	var changes []change
	for _, f := range g.Frames {
		for _, sub := range fmp4.SubtitlesOf(f.Payload) {
			changes = append(changes, change{sub, min(max(mpegClock.Ticks(sub.At)+shift, start), end+second)})
		}
	}
	for _, name := range s.names {
		if !slices.ContainsFunc(changes, func(c change) bool { return c.Name == name && c.at == start }) {
			changes = append(changes, change{fmp4.Subtitle{Name: name}, start})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for _, c := range changes {
		if i := slices.Index(s.names, c.Name); i >= 0 && len(s.queue) < mostChanges {
			data := teletextPacket(c.at, teletext.Subtitle(pageNumbers[i], c.Text, c.Text == s.showing[c.Name]))
			s.queue, s.showing[c.Name] = append(s.queue, unit{entry: s.entry, data: data, raw: true, from: c.at - teletextLead, dts: c.at}), c.Text
		}
	}
}

// teletextPacket returns a PES packet. Teletext's header is padded to 45 bytes, which go-astits cannot do.
func teletextPacket(pts int64, data []byte) []byte {
	const header, aligned, onlyPTS = 45, 0x84, 0x80
	b := binary.BigEndian.AppendUint16([]byte{0, 0, 1, privateID}, uint16(header-6+len(data)))
	b = append(b, aligned, onlyPTS, header-9, 0x21|byte(pts>>29)&0xe)
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(pts>>14)|1), uint16(pts<<1)|1)
	return slices.Concat(b, paddingPacket[packetSize-header+len(b):], data)
}
