package grouping

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/knownbug"
)

const x265 = " -c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:frame-threads=1:open-gop=0:scenecut=0:keyint=50:"

// lose returns MPEG-TS without some packets of its pictures, both of which count from 0.
func lose(input []byte, lost func(picture, part int) bool) (rest []byte) {
	const packetSize, pictures = 188, 256
	picture, part := -1, 0
	for packet := range slices.Chunk(input, packetSize) {
		if int(packet[1]&0x1f)<<8|int(packet[2]) == pictures {
			if part++; packet[1]&0x40 != 0 {
				picture, part = picture+1, 0
			}
			if lost(picture, part) {
				continue
			}
		}
		rest = append(rest, packet...)
	}
	return rest
}

// None of these losses shows in the codec's own count, or to one who goes by the rate so far.
func TestTheRecipesPublishNoGroupThatLostAPicture(t *testing.T) {
	for codec, encoder := range map[string]string{
		"H.264":           x264 + "-tune zerolatency -g 50 -sc_threshold 0",
		"H.264, B-frames": x264 + "-bf 3 -x264-params b-adapt=0 -g 50 -sc_threshold 0",
		"H.265":           x265 + "bframes=0",
		"H.265, B-frames": x265 + "bframes=3",
	} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			input := ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=160x120:r=25,noise=alls=12:allf=t"+sound+"-t 15"+encoder+" -crf 18 -c:a mp2 -output_ts_offset 1000 -muxdelay 0 -f mpegts -")
			whole := receiveTS(t, input, "COPY")[0]
			for name, c := range map[string]struct {
				lost    func(picture, part int) bool
				dropped []uint64
			}{
				"the start of a group's last": {func(n, part int) bool { return n == 199 && part == 0 }, []uint64{3}},
				"the end of a group's last":   {func(n, part int) bool { return n == 199 && part > 0 && part < 8 }, []uint64{3}},
				"one in each of five groups":  {func(n, part int) bool { return n < 250 && n%50 == 24 && part == 1 }, []uint64{0, 1, 2, 3, 4}},
				"the start of a keyframe":     {func(n, part int) bool { return n == 200 && part < 7 }, []uint64{4}},
				"the middle of a keyframe":    {func(n, part int) bool { return n == 200 && part == 2 }, []uint64{4}},
			} {
				video := receiveTS(t, lose(input, c.lost), "COPY")[0]
				if !slices.Equal(video.lacks(7), c.dropped) {
					t.Errorf("%s: groups %v were dropped, want %v", name, video.lacks(7), c.dropped)
				} else if err := video.within(whole); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		})
	}
}

// within checks that each group has samples of the same times and sizes as in whole.
func (r *recorder) within(whole *recorder) error {
	for i, seq := range r.seqs {
		want := whole.groups[slices.Index(whole.seqs, seq)]
		for n, s := range want {
			// H.265's samples may end in a zero of padding.
			if len(r.groups[i]) != len(want) || r.groups[i][n].PTS() != s.PTS() || len(r.groups[i][n].Data) != len(s.Data) && len(r.groups[i][n].Data) != len(bytes.TrimSuffix(s.Data, []byte{0})) {
				return fmt.Errorf("group %d differs at sample %d", seq, n)
			}
		}
	}
	return nil
}

func TestTheRecipesTakeAnEncodersOwnPauseForNoLoss(t *testing.T) {
	t.Parallel()
	input := feed(t, "96x64", 11, 1000, "-vf select='1-eq(n,199)-between(n,70,90)' -fps_mode vfr -g 999"+forced+"-c:a mp2 -f mpegts")
	if video := receiveTS(t, input, "COPY")[0]; len(video.lacks(5)) > 0 {
		t.Errorf("groups %v were dropped", video.lacks(5))
	}
}

// By default ffmpeg passes a picture on in pieces of 200 KiB, and would drop only the piece that is damaged.
func TestTheRecipesPublishNoGroupThatLostPartOfALargePicture(t *testing.T) {
	t.Parallel()
	input := ffmpegtest.Output(t, "-f lavfi -i color=s=640x480:r=5,noise=alls=60"+sound+"-t 9"+x264+"-tune zerolatency -qp 4 -g 10 -c:a mp2 -output_ts_offset 1000 -muxdelay 0 -f mpegts -")
	video := receiveTS(t, lose(input, func(n, part int) bool { return n == 20 && part == 1500 }), "COPY")[0]
	if !slices.Equal(video.lacks(4), []uint64{2}) {
		t.Errorf("groups %v were dropped, and the first keyframe has %d bytes", video.lacks(4), len(video.groups[0][0].Data))
	}
}

func TestTheRecipesLoseNoPictureThatFillsItsLastPacketAtASplice(t *testing.T) {
	t.Parallel()
	spliceAfterFullPackets(t, 0)
}

func TestTheRecipesLoseNoSuchPictureWhereCountersDoNotBeginAgainAtZero(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `groups .* have \d+ pictures`)
	spliceAfterFullPackets(t, 3)
}

func spliceAfterFullPackets(t *testing.T, firstCount byte) {
	const packetSize, pictures = 188, 256
	var input []byte
	for from := 1000.0; from < 1010; from += 2 {
		segment := feed(t, "96x64", 2, from, "-c:a mp2 -f mpegts")
		for _, packet := range slices.Backward(slices.Collect(slices.Chunk(segment, packetSize))) {
			if int(packet[1]&0x1f)<<8|int(packet[2]) != pictures {
				continue
			}
			if packet[3]&0x20 != 0 { // H.264 may end in zeros, which take the place of the stuffing
				packet[3] &^= 0x20
				clear(packet[4+copy(packet[4:], packet[5+packet[4]:]):])
			}
			break
		}
		for packet := range slices.Chunk(segment, packetSize) {
			packet[3] = packet[3]&0xf0 | (packet[3]+firstCount)&0xf
		}
		input = append(input, segment...)
	}
	if video := receiveTS(t, input, "COPY")[0]; len(video.lacks(4)) > 0 || len(slices.Concat(video.groups[:4]...)) != 200 {
		t.Errorf("groups %v have %d pictures", video.seqs, len(slices.Concat(video.groups...)))
	}
}

// loseSixteen returns MPEG-TS without a run of packets that has 16 of its pictures', half of them before the start of picture n.
// It also reports whether the run has a table.
func loseSixteen(input []byte, n int) (rest []byte, table bool) {
	const packetSize, pictures = 188, 256
	var offsets, starts []int
	for at := 0; at < len(input); at += packetSize {
		if int(input[at+1]&0x1f)<<8|int(input[at+2]) == pictures {
			if input[at+1]&0x40 != 0 {
				starts = append(starts, len(offsets))
			}
			offsets = append(offsets, at)
		}
	}
	from, to := offsets[starts[n]-8], offsets[starts[n]+7]+packetSize
	for packet := range slices.Chunk(input[from:to], packetSize) {
		table = table || packet[1]&0x1f == 0 && packet[2] == 0
	}
	return slices.Concat(input[:from], input[to:]), table
}

// The pictures' counter has four bits, so it shows none of these losses. H.265 has no count of its own.
func TestTheRecipesPublishNoGroupThatLostSixteenPackets(t *testing.T) {
	input := ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=160x120:r=25,noise=alls=40:allf=t"+sound+"-t 7"+x265+"bframes=0 -crf 12 -c:a mp2 -output_ts_offset 1000 -f mpegts -")
	for name, withTable := range map[string]bool{"and a table": true, "and no table": false} {
		t.Run(name, func(t *testing.T) {
			if !withTable {
				knownbug.Sometimes(t, "passed for whole")
			}
			var tried, passed []int
			for n := 60; n < 70; n++ {
				if rest, table := loseSixteen(input, n); table == withTable {
					if tried = append(tried, n); !slices.Equal(receiveTS(t, rest, "COPY")[0].lacks(3), []uint64{1}) {
						passed = append(passed, n)
					}
				}
			}
			if len(tried) == 0 {
				t.Fatal("the feed has no place for such a loss")
			}
			if len(passed) > 0 {
				t.Errorf("without one of the pictures %v, the group passed for whole", passed)
			}
		})
	}
}
