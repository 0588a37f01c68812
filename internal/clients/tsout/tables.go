package tsout

import (
	"encoding/binary"
	"slices"

	"github.com/hitless/hitless/internal/format/mpegts"
)

const (
	servicePID, mapPID   = 0x11, 0x1000
	privateType, cueType = 0x06, 0x86
)

// An entry is what the programme's map says of a stream, and the id of its PES packets.
type entry struct {
	kind, id    byte
	descriptors string
}

// tables are written here because go-astits has no SDT, no descriptor of the programme, which SCTE 35 needs,
// and no map of more than one packet.
type tables struct {
	psi                   [3]*stream // the PAT, the PMT and the SDT
	version               byte
	changed, announcing   bool // the map; and its new version is in the queue
	tablesDue, serviceDue int64
	opensUntil            int64 // see openingLasts; never once that is over
}

// openingLasts is how long the first map has version 0. A receiver that has stayed tuned since an earlier run takes a map
// only if its version is new, and cannot hold both that one and the next.
const openingLasts = 3 * tablesEvery

func (m *multiplex) beginTables() {
	for i, pid := range []uint16{0, mapPID, servicePID} {
		m.psi[i] = newStream(pid, entry{}, leakRate/2)
		m.psi[i].sent = m.now - second
	}
	m.version, m.changed, m.tablesDue, m.serviceDue = 0, false, m.now, m.now
	m.opensUntil = m.now + openingLasts
}

func (m *multiplex) mapWaits() bool { return m.changed || m.announcing }

func (m *multiplex) queueTables() {
	const patID, pmtID, sdtID = 0x00, 0x02, 0x42
	pat, pmt, sdt := m.psi[0], m.psi[1], m.psi[2]
	if len(pmt.queue) > 0 {
		return
	}
	opened := m.opensUntil != never && m.now >= m.opensUntil
	if m.announcing, m.changed = m.changed || opened, false; m.announcing {
		m.version, m.opensUntil = m.nextVersion(), never
	}
	if m.announcing || m.now >= m.tablesDue {
		m.tablesDue = m.now + tablesEvery
		pat.queue = append(pat.queue, table(patID, 0, appendPID([]byte{0, 1}, mapPID), m.now))
		pmt.queue = append(pmt.queue, table(pmtID, m.version, m.programmeMap(), m.now))
	}
	if m.now >= m.serviceDue {
		m.serviceDue = m.now + serviceEvery
		sdt.queue = append(sdt.queue, table(sdtID, 0, m.service(), m.now))
	}
}

// nextVersion goes on from the opening by the map's content, for a receiver that has missed the opening.
func (m *multiplex) nextVersion() byte {
	const versions = 32
	if m.opensUntil == never {
		return (m.version + 1) % versions
	}
	return byte(1 + mpegts.CRC(m.programmeMap())%(versions-1))
}

func (m *multiplex) programmeMap() []byte {
	own := ""
	if slices.ContainsFunc(m.streams, func(s *stream) bool { return s.kind == cueType }) {
		own = registration("CUEI")
	}
	b := appendLoop(appendPID(nil, m.streams[0].pid), 0xf, own)
	for _, s := range m.streams {
		b = appendLoop(appendPID(append(b, s.kind), s.pid), 0xf, s.descriptors)
	}
	return b
}

// service returns the body of the SDT (ETSI EN 300 468, 5.2.3).
func (m *multiplex) service() []byte {
	const serviceTag, television, radio, running, utf8, longestName = 0x48, 1, 2, 0x8, "\x15", 48
	kind, name := byte(radio), []rune(m.name)
	if m.streams[0].pid == picturePID {
		kind = television
	}
	text := utf8 + string(name[:min(len(name), longestName)])
	// The network is one of those for private use, and the service is number 1.
	return appendLoop([]byte{0xff, 0x01, 0xff, 0, 1, 0xfc}, running, descriptor(serviceTag, string([]byte{kind, 0, byte(len(text))})+text))
}

func descriptor(tag byte, body string) string { return string([]byte{tag, byte(len(body))}) + body }
func registration(format string) string       { return descriptor(0x05, format) }

func appendPID(b []byte, pid uint16) []byte { return binary.BigEndian.AppendUint16(b, 0xe000|pid) }

func appendLoop(b []byte, flags uint16, descriptors string) []byte {
	return append(binary.BigEndian.AppendUint16(b, flags<<12|uint16(len(descriptors))), descriptors...)
}

// table returns the only section of a table, for stream 1 or programme 1.
func table(id, version byte, body []byte, from int64) unit {
	const headerAndCRC, firstDVB = 5 + 4, 0x40
	flags := uint16(0xb000)
	if id >= firstDVB {
		flags = 0xf000
	}
	b := binary.BigEndian.AppendUint16([]byte{id}, flags|uint16(len(body)+headerAndCRC))
	b = append(append(b, 0, 1, 0xc1|version<<1, 0, 0), body...)
	return section(binary.BigEndian.AppendUint32(b, mpegts.CRC(b)), from)
}

func section(b []byte, from int64) unit {
	return unit{data: append([]byte{0}, b...), raw: true, from: from, dts: from}
}
