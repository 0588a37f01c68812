package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	servicePID = 0x11 // of DVB's table of the programmes' names

	associationTable, mapTable, serviceTable = 0x00, 0x02, 0x42

	sectionHead, tableHead, crcSize = 3, 8, 4
	// listWait is how often the programme table may come while a refusal waits for what it is to list.
	listWait = 8
)

// sections puts together the sections of one PID. Their checksums show any loss.
type sections struct {
	data   []byte
	inside bool
	last   packet
}

// push takes the PID's next packet. A section that it yields is whole, and is valid only meanwhile.
func (s *sections) push(p *packet, yield func(section []byte)) {
	if !p.starts() && p.copies(&s.last) {
		return
	}
	s.last = *p
	_, payload := p.parts()
	if p.startsPES() && len(payload) >= pesFixed { // ffmpeg wraps them so
		s.data, s.inside, payload = s.data[:0], true, payload[min(pesFixed+int(payload[pesFixed-1]), len(payload)):]
	} else if p.starts() && len(payload) > 0 {
		begins := min(1+int(payload[0]), len(payload))
		s.add(payload[1:begins], yield)
		s.data, s.inside, payload = s.data[:0], true, payload[begins:]
	}
	s.add(payload, yield)
}

func (s *sections) add(b []byte, yield func([]byte)) {
	if !s.inside {
		return
	}
	rest := append(s.data, b...) //nolint:gocritic // what is left goes back to s.data
	for len(rest) >= sectionHead && rest[0] != 0xff {
		size := sectionHead + int(binary.BigEndian.Uint16(rest[1:])&0xfff)
		if size > len(rest) {
			break
		}
		if size > sectionHead+crcSize && CRC(rest[:size]) == 0 {
			yield(rest[:size])
		}
		rest = rest[size:]
	}
	s.data, s.inside = append(s.data[:0], rest...), len(rest) > 0 && rest[0] != 0xff
}

// tables follows a feed's programmes, and chooses one. It goes by what tables hold, since some muxers change them under the same version.
type tables struct {
	want int // a programme's number, or 0 for the only one

	pids       map[int]*sections
	parts      map[byte][]byte // the programme table's sections, by number
	mapPIDs    map[int]int     // by programme
	maps       map[int][]byte  // the body of each programme's latest map, likewise
	names      map[int]string
	chosen     int // 0 while there is none
	unchosen   int // programme tables in a row that have left it so
	streams    []Stream
	hasChanged bool // streams has, since changed last said so
}

// push takes a packet, and reports whether it was a table's.
func (t *tables) push(p *packet) bool {
	if t.pids == nil {
		t.pids, t.parts, t.maps, t.names = map[int]*sections{tablePID: {}, servicePID: {}}, map[byte][]byte{}, map[int][]byte{}, map[int]string{}
	}
	pid := p.pid()
	s := t.pids[pid]
	if s != nil && p.hasPayload() && !p.damaged() {
		s.push(p, func(section []byte) { t.read(pid, section) })
	}
	return s != nil
}

func (t *tables) read(pid int, section []byte) {
	if len(section) < tableHead+crcSize || section[5]&1 == 0 { // it is not yet in force
		return
	}
	id, body := int(binary.BigEndian.Uint16(section[3:])), section[tableHead:len(section)-crcSize]
	switch {
	case pid == tablePID && section[0] == associationTable:
		t.readAssociations(section[6], section[7], body)
	case pid == servicePID && section[0] == serviceTable && t.chosen == 0:
		t.readNames(body)
	case section[0] == mapTable && pid != tablePID && t.mapPIDs[id] == pid && !bytes.Equal(t.maps[id], body):
		if t.maps[id] = bytes.Clone(body); id == t.chosen {
			t.streams, t.hasChanged = parseMap(body), true
		}
	}
}

func (t *tables) readAssociations(part, last byte, body []byte) {
	// A real feed's table fits in a section or two.
	const maxParts = 4
	if part >= maxParts {
		return
	}
	if !bytes.Equal(t.parts[part], body) || len(t.parts) > int(last)+1 {
		t.parts[part] = bytes.Clone(body)
		maps.DeleteFunc(t.parts, func(n byte, _ []byte) bool { return n > last })
		t.associate()
	}
	if _, listed := t.mapPIDs[t.chosen]; listed {
		return
	}
	t.chosen = 0
	for number := range t.mapPIDs {
		if number == t.want || t.want == 0 && len(t.mapPIDs) == 1 && len(t.parts) > int(last) {
			t.chosen, t.unchosen = number, 0
			delete(t.maps, number) // so that the next is news
			return
		}
	}
	t.unchosen += min(len(t.mapPIDs), 1)
}

// associate takes up a changed programme table.
func (t *tables) associate() {
	pids := map[int]*sections{tablePID: t.pids[tablePID], servicePID: t.pids[servicePID]}
	t.mapPIDs = map[int]int{}
	for _, body := range t.parts {
		for ; len(body) >= 4; body = body[4:] {
			// Programme 0 is the network's own table.
			if number, pid := int(binary.BigEndian.Uint16(body)), readPID(body[2:]); number != 0 && pid != tablePID {
				t.mapPIDs[number] = pid
				pids[pid] = new(sections)
			}
		}
	}
	t.pids = pids
	maps.DeleteFunc(t.maps, func(number int, _ []byte) bool { return t.mapPIDs[number] == 0 })
}

// readNames reads the body of DVB's service description table (ETSI EN 300 468, 5.2.3).
func (t *tables) readNames(body []byte) {
	const serviceTag = 0x48
	for body = body[min(3, len(body)):]; len(body) >= 5; {
		number := int(binary.BigEndian.Uint16(body))
		var list []byte
		list, body = cutLoop(body[3:])
		if d := descriptor(list, serviceTag); len(d) > 2 && len(d) > 2+int(d[1]) && t.mapPIDs[number] != 0 {
			// Of DVB's many alphabets, only what they share with ASCII is kept.
			t.names[number] = string(slices.DeleteFunc(bytes.Clone(d[3+int(d[1]):]), func(b byte) bool { return b < ' ' || b > '~' }))
		}
	}
}

// changed returns the chosen programme's streams if they are news. It fails once it is plain that no programme can be chosen.
func (t *tables) changed() (streams []Stream, ok bool, err error) {
	if t.unchosen > listWait || t.unchosen > 1 && len(t.maps) == len(t.mapPIDs) && len(t.names) >= len(t.mapPIDs) {
		return nil, false, t.refusal()
	}
	ok, t.hasChanged = t.hasChanged, false
	return t.streams, ok, nil
}

// refusal says why no programme has been chosen, if the feed has any.
func (t *tables) refusal() error {
	const most = 50
	if t.unchosen == 0 {
		return nil
	}
	var list []string
	for _, number := range slices.Sorted(maps.Keys(t.mapPIDs))[:min(len(t.mapPIDs), most)] {
		text := fmt.Sprint(number)
		if name := t.names[number]; name != "" {
			text += fmt.Sprintf(" %q", name)
		}
		var kinds []string
		for _, s := range parseMap(t.maps[number]) {
			kinds = append(kinds, strings.TrimSpace(s.Name+" "+s.Language))
		}
		if len(kinds) > 0 {
			text += " (" + strings.Join(kinds[:min(len(kinds), most)], ", ") + ")"
		}
		list = append(list, text)
	}
	if t.want != 0 {
		return fmt.Errorf("the feed has no programme %d; give --program one of these: %s", t.want, strings.Join(list, "; "))
	}
	return fmt.Errorf("the feed has %d programmes; choose one with --program: %s", len(t.mapPIDs), strings.Join(list, "; "))
}

func readPID(b []byte) int { return int(binary.BigEndian.Uint16(b) & 0x1fff) }

// cutLoop splits b after the descriptors whose length it begins with.
func cutLoop(b []byte) (list, rest []byte) {
	end := min(2+int(binary.BigEndian.Uint16(b)&0xfff), len(b))
	return b[2:end], b[end:]
}

// descriptor returns what follows the given bytes in the first descriptor that has a tag and begins so, or nil.
func descriptor(list []byte, tag byte, begins ...byte) []byte {
	for len(list) >= 2 {
		end := min(2+int(list[1]), len(list))
		if body, ok := bytes.CutPrefix(list[2:end], begins); ok && list[0] == tag {
			return body
		}
		list = list[end:]
	}
	return nil
}
