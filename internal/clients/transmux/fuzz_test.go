package transmux

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/mpegts"
)

// checkSamples fails the test unless whatever a feed has brought can be published.
func checkSamples(t *testing.T, r *recording) {
	for name, track := range r.tracks {
		if err := new(catalog.Catalog).Put(name, track.mp4, 0, nil, nil); err != nil {
			t.Errorf("%s cannot be listed: %v", name, err)
		}
		for _, group := range track.groups {
			if _, err := fmp4.Fragment(1, group...); err != nil || !group[0].Key {
				t.Errorf("%s has a group that begins with no keyframe, or %v", name, err)
			}
		}
	}
}

const tiny = " -f lavfi -i color=s=32x32:r=2 -f lavfi -i anullsrc=r=48000:cl=mono:d=0.2 -t 3 "

// everyKindOfFeed returns short feeds that have every codec between them. The last has cues and teletext too.
func everyKindOfFeed(t testing.TB) (feeds [][]byte) {
	for _, args := range []string{
		x264 + "-g 2 -c:a aac", x264 + "-g 2 -c:a libopus -metadata:s:a language=ger", x264 + "-g 2 -c:a aac -mpegts_flags latm",
		x264 + "-g 2 -c:a ac3 -b:a 32k -mpegts_m2ts_mode 1", x264 + "-g 2 -map 0 -map 0 -map 1 -map 1 -c:a eac3 -b:a 32k",
		"-c:v libx265 -x265-params log-level=error:keyint=2:info=0:pools=none -c:a mp2 -b:a 32k",
	} {
		feeds = append(feeds, encode(t, tiny+args+" -f mpegts -"))
	}
	const head = "\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff"
	list := tables(usualMap + entry(6, 30, "\x56\x05eng\x10\x88") + entry(0x86, 31, "") + entry(6, 32, "") + entry(0x15, 33, ""))
	extras := []unit{
		{pid: 30, Stamp: at(2 * second), data: []byte(erasure + boxedWord)}, {pid: 33, data: []byte("ID3")},
		sealed(31, 0xfc, head+"\x05\x00\x00\x00\x07\x7f\xdf\x00\x01\x00\x00\x00\x00"),
		sealed(32, 0xfc, head+"\x06\xfe\x00\x04\x00\x00\x00\x11\x02\x0fCUEI\x00\x00\x00\x01\x7f\xbf\x00\x00\x34\x00\x00"),
	}
	units := unpack(t, feeds[0])
	return append(feeds, pack(list, units[:3], extras, list, units[3:], extras))
}

func TestNoBitOfAPacketsHeadBringsAFeedDown(t *testing.T) {
	feeds := everyKindOfFeed(t)
	feed := feeds[len(feeds)-1]
	if r := receive(t, feed); len(r.cues) != 4 || len(r.subtitles) == 0 {
		t.Fatalf("the feed has cues %v and subtitles %v", r.cues, r.subtitles)
	}
	for p := range slices.Chunk(feed, packetSize) {
		for bit := range 6 * 8 {
			p[bit/8] ^= 1 << (bit % 8)
			r, err := record(0, fromBytes(feed))
			if checkSamples(t, r); err != nil {
				t.Errorf("bit %d of a packet of PID %d: %v", bit, pidOf(p), err)
			}
			p[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzFeed(f *testing.F) {
	for _, feed := range everyKindOfFeed(f) {
		f.Add(feed, uint16(datagram))
		f.Add(slices.Concat(inRTP(feed, datagram)...), uint16(12+datagram))
	}
	f.Fuzz(func(t *testing.T, feed []byte, size uint16) {
		r, _ := record(0, fromDatagrams(slices.Collect(slices.Chunk(feed, int(size)+1))))
		checkSamples(t, r)
	})
}

// Checksums keep FuzzFeed from changing a table. This one seals its own, and has one stream, whose packets are parted by a mark.
func FuzzStream(f *testing.F) {
	const mark = "|||"
	for list, args := range map[string]string{
		entry(0x1b, videoPID, ""):                          "-an -g 2 -c:v libx264 -x264-params interlaced=1:open-gop=1",
		entry(0x24, videoPID, ""):                          "-an -c:v libx265 -x265-params log-level=error:keyint=2:info=0:pools=none",
		entry(0x0f, videoPID, "\x0a\x04eng\x03"):           "-vn -c:a aac",
		entry(0x11, videoPID, "\x7f\x05\x06\x8bfre"):       "-vn -c:a aac -mpegts_flags latm",
		entry(0x03, videoPID, ""):                          "-vn -c:a mp2 -b:a 32k",
		entry(6, videoPID, "\x6a\x02\x80\x50"):             "-vn -c:a ac3 -b:a 32k",
		entry(0x87, videoPID, ""):                          "-vn -c:a eac3 -b:a 32k",
		entry(6, videoPID, "\x05\x04Opus\x7f\x02\x80\x01"): "-vn -c:a libopus",
	} {
		var packets [][]byte
		for _, u := range unpack(f, encode(f, tiny+args+" -f mpegts -")) {
			packets = append(packets, u.data)
		}
		f.Add(list, bytes.Join(packets, []byte(mark)), uint32(second/2), uint64(0))
	}
	f.Add(entry(6, videoPID, "\x56\x05eng\x10\x88")+entry(0x1b, audioPID, ""), []byte(erasure+boxedWord+mark+erasure), uint32(second), uint64(0))
	f.Fuzz(func(t *testing.T, list string, data []byte, step uint32, undated uint64) {
		var units []unit
		for i, packet := range bytes.Split(data, []byte(mark)) {
			units = append(units, unit{pid: videoPID, Stamp: at(int64(i) * int64(step)), data: packet})
			units[i].Valid = undated>>(i%64)&1 == 0
		}
		r, _ := record(0, fromBytes(pack(tables(list[:min(len(list), 1000)]), units)))
		checkSamples(t, r)
	})
}

func FuzzMendedFeed(f *testing.F) {
	for _, feed := range everyKindOfFeed(f) {
		f.Add(feed)
	}
	f.Fuzz(func(t *testing.T, feed []byte) {
		var mended bytes.Buffer
		_ = mpegts.Mend(&mended, bytes.NewReader(feed), 0, slog.New(slog.DiscardHandler))
		r, _ := record(0, fromBytes(mended.Bytes()))
		checkSamples(t, r)
	})
}

// Sound comes so from RTMP, with a header that MPEG-TS never brings.
func FuzzSoundWithAHeader(f *testing.F) {
	f.Add(false, []byte("\x11\x90"), []byte("\x21\x10\x04\x60\x8c\x1c"))
	f.Add(false, []byte("\x2b\x11\x88\x00"), []byte("\xff\xf1\x4c\x80\x01\x1f\xfc\xe0")) // HE-AAC, and a frame of ADTS
	f.Add(true, []byte(elementary.OpusHeader(2)), []byte("\xf8\xff\xfe"))
	f.Add(true, []byte(elementary.OpusHeader(6)), []byte("\xf8\xff\xfe"))
	f.Fuzz(func(t *testing.T, opus bool, header, block []byte) {
		r, _ := record(0, func(feed *Feed) (err error) {
			sound := feed.AddAudio(0, map[bool]elementary.Codec{false: elementary.AAC, true: elementary.Opus}[opus])
			_ = sound.Configure(header)
			for at := time.Duration(0); at < 4*groupLength && err == nil; at += 50 * time.Millisecond {
				err = sound.Write(at, block)
			}
			return err
		})
		checkSamples(t, r)
	})
}
