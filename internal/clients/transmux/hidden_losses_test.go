package transmux

import (
	"bytes"
	"slices"
	"testing"
)

// These are losses that a stream's own counter does not show, or that it shows as it would a splice.

const largePictures = picture + x264 + "-s 320x180 -bf 0" + asTS

// runWithin returns where the first n packets in a row begin, from the middle of a feed on, that lie within one picture.
func runWithin(feed []byte, n int) int {
	at := len(feed) / packetSize / 2
	for slices.ContainsFunc(slices.Collect(slices.Chunk(feed[at*packetSize:][:(n+1)*packetSize], packetSize)), func(p []byte) bool { return p[1] != videoPID>>8 }) {
		at++
	}
	return at
}

func TestSixteenPacketsThatCannotBeReadAreALoss(t *testing.T) {
	feed := encode(t, largePictures)
	at := runWithin(feed, 16)
	for name, spoil := range map[string]func(p []byte){
		"flagged":                   func(p []byte) { p[1] |= 0x80 },
		"flagged, with a wrong PID": func(p []byte) { p[1] |= 0x88 },
		"scrambled":                 func(p []byte) { p[3] |= 0x80 },
		"overwritten":               func(p []byte) { clear(p) },
	} {
		spoilt := slices.Clone(feed)
		for p := range slices.Chunk(spoilt[at*packetSize:][:16*packetSize], packetSize) {
			spoil(p)
		}
		if lacks := receive(t, spoilt).tracks["video"].missing(t, receive(t, feed).tracks["video"]); !slices.Equal(lacks, touched(feed, at, at+16)) {
			t.Errorf("%s: they cost groups %v", name, lacks)
		}
	}
}

func TestRTPsNumbersShowLossesThatAddUpToSixteenPackets(t *testing.T) {
	feed := encode(t, largePictures)
	at := runWithin(feed, 16)
	padded := slices.Concat(feed[:(at+8)*packetSize], []byte("G\x1f\xff\x10"), make([]byte, packetSize-4), feed[(at+8)*packetSize:])
	datagrams := slices.Delete(slices.Delete(inRTP(padded, packetSize), at+9, at+17), at, at+8)
	for name, read := range map[string]func(*Feed) error{"datagrams": fromDatagrams(datagrams), "joined": fromBytes(slices.Concat(datagrams...))} {
		if lacks := mustRecord(t, read).tracks["video"].missing(t, receive(t, feed).tracks["video"]); len(lacks) != 1 {
			t.Errorf("%s: they cost groups %v", name, lacks)
		}
	}
}

func TestADiscontinuityFlagHidesNoReportedLoss(t *testing.T) {
	all, list := unpack(t, encode(t, largePictures)), tables(usualMap)
	feed, end := pack(list, all), len(pack(list, all[:60]))
	flag := slices.Concat([]byte{'G', videoPID >> 8, 0, 0x20 | feed[end-packetSize+3]&0xf, 183, 0x80}, bytes.Repeat([]byte{0xff}, 182))
	datagrams, whole := inRTP(slices.Concat(feed[:end], flag, feed[end:]), packetSize), receive(t, feed)
	mustRecord(t, fromDatagrams(datagrams)).equals(t, whole)
	datagrams = slices.Delete(datagrams, end/packetSize-1, end/packetSize)
	if lacks := mustRecord(t, fromDatagrams(datagrams)).tracks["video"].missing(t, whole.tracks["video"]); !slices.Equal(lacks, []uint64{104}) {
		t.Errorf("it cost groups %v", lacks)
	}
}

func TestALostTableIsNotTakenForASpliceOnBareUDP(t *testing.T) {
	all, list := unpack(t, encode(t, picture+x264+"-bf 0"+asTS)), tables(usualMap)
	var parts [][]unit
	for three := range slices.Chunk(all, 3) {
		parts = append(parts, list, three)
	}
	feed := pack(parts...)
	whole := receive(t, feed)
	for i := 8; i < len(parts)-4; i += 2 {
		table, end := len(pack(parts[:i]...)), len(pack(parts[:i+2]...))
		r := receive(t, slices.Concat(feed[:table], feed[table+packetSize:end-packetSize], feed[end:]))
		if lacks := r.tracks["video"].missing(t, whole.tracks["video"]); len(lacks) != 1 {
			t.Fatalf("the loss after table %d cost groups %v", i/2, lacks)
		}
	}
}

// ffmpeg's datagrams have 1,472 bytes unless it is told otherwise, so most of them end within a packet.
func TestNoPacketIsMadeOfTheDatagramsAroundALostOne(t *testing.T) {
	feed := encode(t, usual)
	whole, all := receive(t, feed), slices.Collect(slices.Chunk(feed, 1472))
	for at := len(all) / 4; at < len(all)*9/10 && !t.Failed(); at++ {
		rest := slices.Delete(slices.Clone(all), at, at+1)
		mustRecord(t, fromDatagrams(rest)).tracks["video"].missing(t, whole.tracks["video"])
		receive(t, slices.Concat(rest...)).tracks["video"].missing(t, whole.tracks["video"])
	}
}

func TestACopyOfAPacketMayHaveItsOwnClock(t *testing.T) {
	feed := encode(t, usual)
	var doubled []byte
	for p := range slices.Chunk(feed, packetSize) {
		if doubled = append(doubled, p...); p[3]&0x20 != 0 && p[4] >= 7 && p[5]&0x10 != 0 {
			doubled = append(doubled, p...)
			doubled[len(doubled)-packetSize+11]++
		}
	}
	receive(t, doubled).equals(t, receive(t, feed))
}

func TestALongCueOutlastsACopiedPacketAndANewMap(t *testing.T) {
	list, all := usualMap+entry(0x86, 31, ""), unpack(t, encode(t, usual))
	cue := pack([]unit{sealed(31, 0xfc, "\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff\xff"+string(make([]byte, 400)))})
	for name, amid := range map[string][]byte{"copy": cue[packetSize : 2*packetSize], "map": pack(tables(list + entry(0x15, 33, "")))} {
		if r := receive(t, slices.Concat(pack(tables(list), all), cue[:2*packetSize], amid, cue[2*packetSize:])); len(r.cues) != 1 {
			t.Errorf("%s: %d cues came", name, len(r.cues))
		}
	}
}
