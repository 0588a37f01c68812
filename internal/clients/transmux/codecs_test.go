package transmux

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// decoded returns the checksum of each frame that ffmpeg decodes from a stream, in one string.
func decoded(t *testing.T, movie []byte, stream string) string {
	t.Helper()
	out, _ := ffmpegtest.Filter(t, movie, "-i - -map 0:"+stream+" -vsync passthrough -f framemd5 -")
	return strings.Join(regexp.MustCompile(`(?m)\w{32}$`).FindAllString(string(out), -1), " ")
}

func rendition(t *testing.T, r *recorded) catalog.Rendition {
	t.Helper()
	var list catalog.Catalog
	name, err := list.Add(r.mp4, 0)
	if err != nil {
		t.Fatal(err)
	}
	described, _ := list.Rendition(name)
	return described
}

func TestPicturesDecodeAsTheFeedsOwnDo(t *testing.T) {
	for name, c := range map[string]struct{ args, codec, display string }{
		"H.264":            {picture + x264, "avc1.64000b", ""},
		"without B-frames": {picture + x264 + "-tune zerolatency -profile:v baseline -slices 3", "avc1.42c00b", ""},
		"29.97":            {"-f lavfi -i testsrc2=s=160x90:r=30000/1001" + x264 + "-g 30", "avc1.64000b", ""},
		"interlaced":       {picture + x264 + "-vf scale=160:96 -flags +ildct+ilme -aspect 10:3", "avc1.640015", " size 320x96 pixels 2.000"},
		"filler":           {picture + x264 + "-qp -1 -b:v 900k -maxrate 900k -bufsize 900k -nal-hrd cbr", "avc1.64000d", ""},
		"H.265":            {picture + x265, "hvc1.1.6.L30.90", ""},
		"HDR":              {picture + x265 + "-pix_fmt yuv420p10le -color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc", "hvc1.2.4.L30.90", " colours [9 16 9] false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := encode(t, c.args+asTS)
			video := receive(t, feed).tracks["video"]
			if r := rendition(t, video); r.Codec != c.codec || r.Width != 160 || video.mp4.Display != c.display {
				t.Errorf("it is described as %s, %d wide, and %q", r.Codec, r.Width, video.mp4.Display)
			}
			movie := video.movie(t)
			ffmpegtest.Decode(t, movie)
			if len(video.groups) != 6 || decoded(t, movie, "v") != decoded(t, feed, "v") {
				t.Errorf("groups %v have other pictures than the feed", video.seqs())
			}
		})
	}
}

func TestSoundIsPassedOnUnchanged(t *testing.T) {
	for args, format := range map[string]string{
		"-c:a aac":                           "AAC 48000 Hz 1 ch",
		"-c:a aac -ar 44100 -ac 6":           "AAC 44100 Hz 6 ch",
		"-c:a aac -ac 2 -mpegts_flags latm":  "AAC 48000 Hz 2 ch",
		"-c:a libopus":                       "Opus 48000 Hz 1 ch",
		"-c:a libopus -ac 6":                 "Opus 48000 Hz 6 ch",
		"-c:a ac3 -ac 6":                     "AC-3 48000 Hz 6 ch",
		"-c:a ac3 -mpegts_flags system_b":    "AC-3 48000 Hz 1 ch",
		"-c:a eac3 -ac 2":                    "E-AC-3 48000 Hz 2 ch",
		"-c:a eac3 -ac 6 -b:a 2000k":         "E-AC-3 48000 Hz 6 ch", // in frames of three blocks
		"-c:a mp2 -ac 2":                     "MPEG audio 48000 Hz 2 ch",
		"-c:a libmp3lame -ar 11025":          "MPEG audio 11025 Hz 1 ch",
		"-c:a libmp3lame -ar 24000 -b:a 32k": "MPEG audio 24000 Hz 1 ch",
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			feed := encode(t, tone+args+asTS)
			sound := receive(t, feed).tracks["audio"]
			if got := rendition(t, sound).Format(); got != format {
				t.Errorf("it is described as %s", got)
			}
			samples := func(movie []byte) []byte {
				out, log := ffmpegtest.Filter(t, movie, "-i - -ac 1 -f s8 -")
				if log != "" && !bytes.Equal(movie, feed) {
					t.Errorf("ffmpeg complains: %s", log)
				}
				return out
			}
			got, want := samples(sound.movie(t)), samples(feed)
			if seconds := float64(len(got)) / float64(sound.mp4.Timescale); len(sound.groups) < 5 || seconds < float64(len(sound.groups))-0.05 {
				t.Fatalf("groups %v last %v s", sound.seqs(), seconds)
			}
			// A decoder's first blocks depend on where it began, and some add noise of their own.
			got = got[len(got)/2:][:4800]
			differs := func(a, b byte) bool { return int8(a-b) > 1 || int8(a-b) < -1 }
			for len(want) >= len(got) && !slices.EqualFunc(got, want[:len(got)], func(a, b byte) bool { return !differs(a, b) }) {
				want = want[1:]
			}
			if len(want) < len(got) {
				t.Error("it sounds otherwise than the feed")
			}
			var end int64
			for i, s := range slices.Concat(sound.groups[sound.seqs()[1]], sound.groups[sound.seqs()[2]]) {
				if i > 0 && max(s.DTS-end, end-s.DTS) > 1 {
					t.Fatalf("a block begins at %d, and the one before ends at %d", s.DTS, end)
				}
				end = s.DTS + int64(s.Duration)
			}
		})
	}
}

func TestAPacketMayHoldManyBlocksOfSoundOrPartOfOne(t *testing.T) {
	for kind, codec := range map[byte]string{0x0f: "aac", 0x11: "aac -mpegts_flags latm", 0x81: "ac3", 0x87: "eac3", 0x03: "mp2"} {
		// With no delay allowed, ffmpeg gives each block a packet, and so its own time.
		feed := encode(t, tone+"-pes_payload_size 0 -c:a "+codec+asTS)
		blocks := only(unpack(t, feed), videoPID, audioPID)
		for _, size := range []int{5, 100, 9000} {
			receive(t, pack(tables(entry(kind, audioPID, "")), recut(blocks, size))).equals(t, receive(t, feed))
		}
	}
}

func TestADTSMayHaveAChecksum(t *testing.T) {
	feed := encode(t, tone+"-pes_payload_size 0 -c:a aac"+asTS)
	blocks := only(unpack(t, feed), videoPID, audioPID)
	for i, b := range blocks {
		data := slices.Concat(b.data[:7], []byte{0xc4, 0xc5}, b.data[7:])
		data[1], data[3], data[4], data[5] = data[1]&^1, data[3]&^3|byte(len(data)>>11), byte(len(data)>>3), byte(len(data)<<5)
		blocks[i].data = data
	}
	receive(t, pack(tables(entry(0x0f, audioPID, "")), blocks)).equals(t, receive(t, feed))
}

// rewrite returns pictures with each NAL unit replaced by what change returns for it.
func rewrite(t *testing.T, pictures []unit, change func(picture int, nal []byte) []byte) []unit {
	t.Helper()
	pictures = slices.Clone(pictures)
	for i, p := range pictures {
		pictures[i].data = nil
		for _, nal := range nalUnits(t, p) {
			if nal = change(i, nal); nal != nil {
				pictures[i].data = slices.Concat(pictures[i].data, []byte{0, 0, 1}, nal)
			}
		}
	}
	return pictures
}

func nalUnits(t *testing.T, p unit) [][]byte {
	t.Helper()
	var units h264.AnnexB
	if err := units.Unmarshal(p.data); err != nil {
		t.Fatal(err)
	}
	return units
}

func TestAPacketIsNotAPicture(t *testing.T) {
	for kind, codec := range map[byte]string{0x1b: x264 + "-slices 2", 0x24: x265} {
		feed := encode(t, picture+codec+asTS)
		pictures, whole := unpack(t, feed), receive(t, feed)
		undelimited := rewrite(t, pictures, func(_ int, nal []byte) []byte {
			if nal[0] == 0x09 || nal[0] == 0x46 {
				return nil
			}
			return nal
		})
		var fifteens []unit
		for some := range slices.Chunk(undelimited, 15) {
			fifteens = append(fifteens, some[0])
			for _, p := range some[1:] {
				fifteens[len(fifteens)-1].data = slices.Concat(fifteens[len(fifteens)-1].data, p.data)
			}
		}
		trailing := slices.Clone(undelimited)
		for i := range trailing {
			trailing[i].data = slices.Concat(trailing[i].data, []byte{0, 0, 1}, nalUnits(t, pictures[0])[0])
		}
		// The last picture of a feed that splits them cannot be known to be whole.
		delete(whole.tracks["video"].groups, 107)
		for name, units := range map[string][]unit{
			"no delimiters": undelimited, "fifteen to a packet": fifteens, "a delimiter that ends the packet before": trailing,
			"small pieces": recut(pictures, 97), "large pieces": recut(undelimited, 20_000),
		} {
			t.Run(name, func(t *testing.T) {
				r := receive(t, pack(tables(entry(kind, videoPID, "")), units))
				delete(r.tracks["video"].groups, 107)
				r.equals(t, whole)
			})
		}
	}
}

func TestGroupsBeginAtRecoveryPoints(t *testing.T) {
	for name, codec := range map[string]string{
		"H.264": x264 + "-x264-params open-gop=1:b-adapt=0:bframes=3",
		"H.265": strings.Replace(x265, "open-gop=0", "open-gop=1:b-adapt=0:bframes=3", 1),
	} {
		t.Run(name, func(t *testing.T) {
			feed := encode(t, picture+strings.ReplaceAll(codec, "25", "24")+" -r 24"+asTS)
			r := receive(t, feed)
			if video := r.tracks["video"]; len(video.groups) < 5 || !strings.HasPrefix(decoded(t, feed, "v"), decoded(t, video.movie(t), "v")) {
				t.Errorf("groups %v have other pictures than the feed", video.seqs())
			}
			if n := strings.Count(r.log.String(), "seem to be open"); n != 1 {
				t.Errorf("%d warnings in:\n%s", n, &r.log)
			}
		})
	}
}

func TestKeyframesThatFitNoGroupNameTheEncodersSetting(t *testing.T) {
	for args, want := range map[string]string{
		"-g 250":                       "no keyframe for 4s; set the encoder's keyframe interval to 1s",
		"-g 40":                        "always 1.6s apart",
		"-x264-params intra-refresh=1": "set the encoder's keyframe interval to 1s",
	} {
		if _, err := record(0, fromBytes(encode(t, picture+x264+args+asTS))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a mention of %s", args, err, want)
		}
	}
}

func TestParameterSetsThatComeOnceAreInEveryGroup(t *testing.T) {
	feed := encode(t, picture+x264+asTS)
	once := rewrite(t, unpack(t, feed), func(picture int, nal []byte) []byte {
		if kind := nal[0] & 0x1f; picture > 0 && (kind == 7 || kind == 8) {
			return nil
		}
		return nal
	})
	receive(t, pack(tables(usualMap), once)).equals(t, receive(t, feed))
}

func TestAChangeOfSizeOrLayoutIsDescribedFromItsGroupOn(t *testing.T) {
	before, after := unpack(t, encode(t, usual)), unpack(t, encode(t, picture+tone+x264+"-s 320x180 -c:a aac -ac 6"+asTS))
	r := receive(t, pack(tables(usualMap), between(before, 0, 104.92), between(after, 104.92, 200)))
	video, sound := r.tracks["video"], r.tracks["audio"]
	if got := []int{video.groups[104][24].Track.Width, video.groups[105][0].Track.Width}; !slices.Equal(got, []int{160, 320}) || len(video.groups) != 6 {
		t.Errorf("the widths are %v, in groups %v", got, video.seqs())
	}
	if video.groups[102][0].Track != video.groups[104][0].Track || rendition(t, sound).Channels != 6 {
		t.Error("a description changed for no reason, or the sound's did not")
	}
}

// bitWriter makes the NAL units of a stream that x264 cannot: one of field pictures.
type bitWriter []byte

func (w bitWriter) bits(value, n int) bitWriter {
	for i := n - 1; i >= 0; i-- {
		w = append(w, byte(value>>i&1))
	}
	return w
}

func (w bitWriter) golomb(values ...int) bitWriter {
	for _, v := range values {
		n := 0
		for (v+1)>>(n+1) > 0 {
			n++
		}
		w = w.bits(v+1, 2*n+1)
	}
	return w
}

func (w bitWriter) unit(header byte) []byte {
	out := []byte{0, 0, 1, header}
	for octet := range slices.Chunk(append(w, 1), 8) {
		var b byte
		for i, bit := range octet {
			b |= bit << (7 - i)
		}
		out = append(out, b)
	}
	return out
}

// field returns the nth field of a stream of 16 by 32 pixels. Both fields of a keyframe are intra, and have the parameter sets before them.
func field(n int) []byte {
	frame, bottom := n/2%25, n%2
	if frame > 0 {
		return bitWriter{}.golomb(0, 5, 0).bits(frame, 5).bits(2|bottom, 2).bits(0, 3).golomb(0, 1).unit(0x41) // its macroblock is skipped
	}
	sps := bitWriter{}.bits(77<<16|30, 24).golomb(0, 1, 2, 2).bits(0, 1).golomb(0, 0).bits(0b00100, 5).unit(0x67)
	pps := bitWriter{}.golomb(0, 0).bits(0, 2).golomb(0, 0, 0).bits(0, 3).golomb(0, 0, 0).bits(0, 3).unit(0x68)
	slice, header := bitWriter{}.golomb(0, 7, 0).bits(0, 5).bits(2|bottom, 2), byte(0x61)
	if bottom == 0 {
		slice, header = slice.golomb(n/50).bits(0, 1), 0x65
	}
	slice = slice.bits(0, 1).golomb(0, 25) // its macroblock is raw
	slice = slice.bits(0, -len(slice)&7)
	for range 384 {
		slice = slice.bits(64+n/4, 8)
	}
	return slices.Concat(sps, pps, slice.unit(header))
}

func TestFieldsArePairedIntoFrames(t *testing.T) {
	for name, stamp := range map[string]func(n int64) elementary.Stamp{
		"each with its time":   func(n int64) elementary.Stamp { return at(100*second + n*1800) },
		"both with one time":   func(n int64) elementary.Stamp { return at(100*second + n/2*3600) },
		"the second with none": func(n int64) elementary.Stamp { return map[int64]elementary.Stamp{0: at(100*second + n*1800)}[n%2] },
	} {
		var fields []unit
		for n := 1; n < 250; n++ { // it is joined at the second field of a keyframe
			fields = append(fields, unit{pid: videoPID, Stamp: stamp(int64(n)), data: field(n)})
		}
		video := receive(t, pack(tables(usualMap), fields)).tracks["video"]
		if frames := ffmpegtest.Decode(t, video.movie(t)); frames[0] != 100 || !slices.Equal(video.seqs(), []uint64{101, 102, 103, 104}) || len(video.groups[101]) != 25 {
			t.Errorf("%s: groups %v have %v frames", name, video.seqs(), frames)
		}
	}
}

func at(time int64) elementary.Stamp { return elementary.Stamp{PTS: time, DTS: time, Valid: true} }

func TestCaptionsAreFound(t *testing.T) {
	sample := receive(t, encode(t, usual)).tracks["video"].groups[102][1]
	for triples, want := range map[string]string{
		"\xf8\x80\x80\xfa\x00\x00": "", "\xfc\x80\x80\xfd\x80\x80": "CC1", "\xfc\x1c\x20\xfd\x15\x20": "CC1 CC2 CC3",
	} {
		sei := "\x06\x05\x01x\x04\x11\xb5\x00\x31GA94\x03\x42\xff" + triples + "\xff\x80"
		s := fmp4.Sample{Track: sample.Track, Data: slices.Concat([]byte{0, 0, 0, byte(len(sei))}, []byte(sei), sample.Data)}
		if got := strings.Join(elementary.CaptionsOf(s).Names(), " "); got != want {
			t.Errorf("%x has %q, not %q", triples, got, want)
		}
	}
}

// As RTMP has them: the parameter sets come apart from the pictures, and the sound has no framing.
func TestAccessUnitsGiveTheSameGroups(t *testing.T) {
	feed := encode(t, picture+tone+x264+"-c:a aac -pes_payload_size 0"+asTS)
	since := func(ticks int64) time.Duration { return time.Duration(ticks) * time.Second / second }
	send := func(spoil func(n int, v *Video, units [][]byte) [][]byte) *recording {
		return mustRecord(t, func(f *Feed) error {
			var video *Video
			sound, n := f.AddAudio(0, elementary.AAC), 0
			err := sound.Configure([]byte{0x11, 0x88})
			for _, u := range unpack(t, feed) {
				if u.pid == audioPID {
					err = cmp.Or(err, sound.Write(since(u.PTS), u.data[7:]))
					continue
				}
				isSet := func(nal []byte) bool { return nal[0]&0x1f == 7 || nal[0]&0x1f == 8 }
				if video == nil {
					video = f.AddVideo(0, elementary.H264)
					err = cmp.Or(err, video.Write(0, 0, slices.DeleteFunc(nalUnits(t, u), func(nal []byte) bool { return !isSet(nal) })))
				}
				err = cmp.Or(err, video.Write(since(u.PTS), since(u.DTS), spoil(n, video, slices.DeleteFunc(nalUnits(t, u), isSet))))
				n++
			}
			return err
		})
	}
	whole := receive(t, feed)
	send(func(_ int, _ *Video, units [][]byte) [][]byte { return units }).equals(t, whole)
	spoilt := send(func(n int, v *Video, units [][]byte) [][]byte {
		switch n {
		case 30:
			return append(units, []byte{0xff, 0xff})
		case 99:
			v.Lost()
			return nil
		}
		return units
	})
	if lacks := spoilt.tracks["video"].missing(t, whole.tracks["video"]); !slices.Equal(lacks, []uint64{103, 105}) {
		t.Errorf("a bad picture and a skipped one cost groups %v", lacks)
	}
}

func TestBFramesWithNoDecodeTimesAreNotPublished(t *testing.T) {
	pictures := unpack(t, encode(t, picture+x264+"-b_strategy 0"+asTS))
	for i := range pictures {
		pictures[i].DTS = pictures[i].PTS
	}
	r, _ := record(0, fromBytes(pack(tables(usualMap), pictures)))
	if groups := r.tracks["video"].seqs(); len(groups) > 0 || !strings.Contains(r.log.String(), "B-frames no DTS") {
		t.Errorf("groups %v were published, and the log has:\n%s", groups, &r.log)
	}
}
