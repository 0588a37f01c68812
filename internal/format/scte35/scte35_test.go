package scte35

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/mpegts"
)

// section wraps a command, which begins with its type, and descriptors. It adjusts times by 256 ticks.
func section(command, descriptors string) []byte {
	return seal("\x00\x00\x00\x00\x01\x00\xff\xff\xf0" + string([]byte{byte(len(command) - 1)}) + command + string([]byte{0, byte(len(descriptors))}) + descriptors)
}

func seal(body string) []byte {
	s := append([]byte{tableID, 0x30, byte(len(body) + crcSize)}, body...)
	return binary.BigEndian.AppendUint32(s, mpegts.CRC(s))
}

func segmentation(id, kind byte) string {
	return "\x02\x16CUEI\x00\x00\x00" + string([]byte{id}) + "\x7f\xff" + "\x00\x00\x29\x32\xe0" + "\x01\x02ab" + string([]byte{kind}) + "\x00\x00"
}

const (
	event   = "\x05\x00\x00\x00\x07\x7f"
	at4096  = "\xfe\x00\x00\x10\x00"
	lasts8s = "\xfe\x00\x0a\xfc\x80"
	tail    = "\x00\x01\x00\x00"
)

func TestCuesSayWhenABreakBeginsAndEnds(t *testing.T) {
	seven := EventID{Number: 7}
	out := []Event{{ID: seven, Kind: Out, Duration: 8 * time.Second}}
	segment := func(id uint32, kind Kind, typeID byte) Event {
		return Event{ID: EventID{id, true}, Kind: kind, Type: typeID, Duration: 30 * time.Second}
	}
	for name, c := range map[string]struct {
		section []byte
		want    Cue
	}{
		"null":       {section("\x00", ""), Cue{}},
		"out":        {section(event+"\xef"+at4096+lasts8s+tail, ""), Cue{Kind: Out, Events: out, Time: 4352, Timed: true}},
		"in at once": {section(event+"\x5f"+tail, ""), Cue{Kind: In, Events: []Event{{ID: seven, Kind: In}}}},
		"components": {section(event+"\xaf\x02\x01"+at4096+"\x02\x7f"+lasts8s+tail, ""), Cue{Kind: Out, Events: out, Time: 4352, Timed: true}},
		"cancelled":  {section("\x05\x00\x00\x00\x07\xff", ""), Cue{Kind: Other, Events: []Event{{ID: seven, Kind: Other, Cancel: true}}}},
		"wrapped":    {section("\x06\xff\xff\xff\xff\xff", ""), Cue{Kind: Other, Time: 255, Timed: true}},
		"placement":  {section("\x06"+at4096, "\x00\x01x"+segmentation(1, 0x20)+segmentation(2, 0x34)), Cue{Kind: Out, Events: []Event{segment(1, Other, 0x20), segment(2, Out, 0x34)}, Time: 4352, Timed: true}},
		"its end":    {section("\x06"+at4096, segmentation(2, 0x35)+segmentation(3, 0x30)), Cue{Kind: In, Events: []Event{segment(2, In, 0x35), segment(3, Out, 0x30)}, Time: 4352, Timed: true}},
		"a chapter":  {section("\x06\x7f", segmentation(1, 0x20)), Cue{Kind: Other, Events: []Event{segment(1, Other, 0x20)}}},
		"private":    {section("\xffabcd", ""), Cue{Kind: Other}},
	} {
		if got, err := Parse(c.section); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v and %v, want %+v", name, got, err, c.want)
		}
	}
}

func TestDamagedAndEncryptedSectionsAreRefused(t *testing.T) {
	flipped := section(event+"\x5f"+tail, "")
	flipped[16]++
	for _, s := range [][]byte{nil, flipped, section(event+"\xef", ""), section("\x06"+at4096, "\x02\x06CUEI\x00\x00")} {
		if _, err := Parse(s); !errors.Is(err, errDamaged) {
			t.Errorf("%x gave %v", s, err)
		}
	}
	if _, err := Parse(seal("\x00\x82\x00\x00\x00\x00\xff\xff\xf0\x00\x00\x00\x00")); !errors.Is(err, errEncrypted) {
		t.Errorf("an encrypted section gave %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for _, s := range [][]byte{section(event+"\xef"+at4096+lasts8s+tail, ""), section("\x06"+at4096, segmentation(2, 0x35))} {
		f.Add(string(s[3 : len(s)-crcSize]))
	}
	f.Fuzz(func(t *testing.T, body string) {
		c, _ := Parse(seal(body))
		if c.Time < 0 || c.Time > timeMask || slices.ContainsFunc(c.Events, func(e Event) bool { return e.Duration < 0 }) {
			t.Errorf("got %+v", c)
		}
		var b Breaks
		if b.Add(0, c, seal(body), 1); len(b.Marks()) == 0 {
			t.Errorf("%+v has no mark", c)
		}
	})
}
