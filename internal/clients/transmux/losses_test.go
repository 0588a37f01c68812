package transmux

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestDatagramsOfAnyShapeGiveTheSameGroups(t *testing.T) {
	feed := encode(t, usual)
	var withParity []byte
	for p := range slices.Chunk(feed, packetSize) {
		withParity = slices.Concat(withParity, p, p[100:108], []byte("GGGGGGGG"))
	}
	extended := inRTP(feed, datagram)
	for i, d := range extended { // a contributor, an extension and padding
		extended[i] = slices.Concat([]byte{0xb1}, d[1:12], []byte("GGGG\xbe\xde\x00\x01GGGG"), d[12:], []byte("GG\x03"))
	}
	shuffled := inRTP(feed, datagram)
	for i := 10; i+5 < len(shuffled); i += 9 {
		shuffled[i], shuffled[i+5] = shuffled[i+5], shuffled[i]
	}
	shuffled = slices.Insert(shuffled, 50, append(slices.Clone(shuffled[20:45]), []byte("\x80\xc8\x00\x06 a sender's report of RTCP"))...)
	bare := slices.Collect(slices.Chunk(feed, datagram))
	for name, read := range map[string]func(*Feed) error{
		"seven packets":         fromDatagrams(bare),
		"1,472 bytes":           fromDatagrams(slices.Collect(slices.Chunk(feed, 1472))),
		"jumbo":                 fromDatagrams(slices.Collect(slices.Chunk(feed, 47*packetSize))),
		"one byte":              fromDatagrams(slices.Collect(slices.Chunk(feed, 1))),
		"some twice":            fromDatagrams(slices.Insert(slices.Clone(bare), 50, bare[47:50]...)),
		"204 bytes":             fromDatagrams(slices.Collect(slices.Chunk(withParity, 7*204))),
		"RTP":                   fromDatagrams(inRTP(feed, datagram)),
		"RTP, 204 bytes":        fromDatagrams(inRTP(withParity, 7*204)),
		"RTP, with every part":  fromDatagrams(extended),
		"RTP, out of order":     fromDatagrams(shuffled),
		"RTP, joined":           fromBytes(slices.Concat(inRTP(feed, datagram)...)),
		"RTP, joined, a packet": fromBytes(slices.Concat(inRTP(feed, packetSize)...)),
	} {
		t.Run(name, func(t *testing.T) {
			r := mustRecord(t, read)
			if r.equals(t, receive(t, feed)); r.counts.Losses.Load() != 0 && name != "some twice" { // a table that comes twice counts as one
				t.Errorf("%d losses were counted", r.counts.Losses.Load())
			}
		})
	}
}

// touched returns the groups that have a picture with bytes in some packets of a feed whose first group is 102.
func touched(feed []byte, from, to int) (groups []uint64) {
	pictures := -1
	for i := range to {
		if p := feed[i*packetSize:]; pidOf(p) == videoPID && p[3]&0x10 != 0 {
			if pictures += int(p[1] >> 6 & 1); i >= from {
				groups = append(groups, uint64(102+pictures/25))
			}
		}
	}
	return slices.Compact(groups)
}

// Each run of packets is lost in turn. Sixteen of one PID leave no trace in its counter, so only the transport's numbers show them.
func TestALossCostsTheGroupsThatItTouchesAndNoOthers(t *testing.T) {
	lose := func(report bool) func(feed []byte, at, n int) func(*Feed) error {
		return func(feed []byte, at, n int) func(*Feed) error {
			return func(f *Feed) error {
				_ = fromDatagrams(slices.Collect(slices.Chunk(feed[:at*packetSize], datagram)))(f)
				if report {
					f.Lost(0)
				}
				return fromBytes(feed[(at+n)*packetSize:])(f)
			}
		}
	}
	inRTP := func(feed []byte, at, n int) func(*Feed) error {
		return fromDatagrams(slices.Delete(inRTP(feed, packetSize), at, at+n))
	}
	for name, c := range map[string]struct {
		args string
		n    int
		read func(feed []byte, at, n int) func(*Feed) error
	}{
		"counters, one packet":      {usual, 1, lose(false)},
		"counters, a datagram":      {usual, 7, lose(false)},
		"counters, H.265":           {picture + x265 + asTS, 7, lose(false)},
		"counters, every one a key": {picture + x264 + "-g 1 -qp 40" + asTS, 7, lose(false)},
		"SRT's word, 16 packets":    {picture + x265 + asTS, 16, lose(true)},
		"RTP's numbers, 16 packets": {picture + x265 + asTS, 16, inRTP},
		"RTP's numbers, 3 packets":  {usual, 3, inRTP},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := encode(t, c.args)
			whole, packets, extra := receive(t, feed), len(feed)/packetSize, 0
			from, to := packets*2/5, packets*3/4
			if testing.Short() { // the race detector has nothing to find here
				to = from + 100
			}
			for at := from; at < to; at++ {
				lacks, want := mustRecord(t, c.read(feed, at, c.n)).tracks["video"].missing(t, whole.tracks["video"]), touched(feed, at, at+c.n)
				if t.Failed() || len(lacks) > len(want)+1 || len(lacks) < len(want) {
					t.Fatalf("a loss at packet %d cost groups %v, and touched %v", at, lacks, want)
				}
				extra += len(lacks) - len(want)
			}
			// A picture that fills its last packet cannot be told from one that has lost its end.
			if extra > (to-from)/100 && !testing.Short() {
				t.Errorf("%d of %d losses cost a group that they did not touch", extra, to-from)
			}
		})
	}
}

func TestALostBlockOfSoundLeavesSilenceAndSparesThePicture(t *testing.T) {
	feed := encode(t, usual)
	at := len(feed) / packetSize / 2
	for pidOf(feed[at*packetSize:]) != audioPID {
		at++
	}
	whole, r := receive(t, feed), mustRecord(t, fromDatagrams(slices.Delete(inRTP(feed, packetSize), at+3, at+4)))
	if lacks := r.tracks["video"].missing(t, whole.tracks["video"]); len(lacks) > 0 {
		t.Errorf("the picture lacks %v", lacks)
	}
	for seq, group := range whole.tracks["audio"].groups {
		if got := len(r.tracks["audio"].groups[seq]); got != len(group) {
			t.Errorf("group %d has %d blocks, not %d", seq, got, len(group))
		}
	}
}

func TestADamagedOrScrambledPacketIsALoss(t *testing.T) {
	feed := encode(t, picture+x264+asTS)
	at := len(feed) / packetSize / 2
	for pidOf(feed[at*packetSize:]) != videoPID {
		at++
	}
	for _, flag := range []int{1, 3} {
		spoilt := slices.Clone(feed)
		spoilt[at*packetSize+flag] |= 0x80
		if lacks := receive(t, spoilt).tracks["video"].missing(t, receive(t, feed).tracks["video"]); !slices.Equal(lacks, touched(feed, at, at+1)) {
			t.Errorf("it cost groups %v", lacks)
		}
	}
}

func TestAStatedLengthShowsALossThatTheCounterHides(t *testing.T) {
	feed := encode(t, picture+x264+"-s 320x180 -omit_video_pes_length 0"+asTS)
	whole := receive(t, feed)
	at := len(feed) / packetSize / 2
	for slices.ContainsFunc(slices.Collect(slices.Chunk(feed[at*packetSize:][:16*packetSize], packetSize)), func(p []byte) bool { return p[1] != videoPID>>8 }) {
		at++
	}
	r := receive(t, slices.Concat(feed[:at*packetSize], feed[(at+16)*packetSize:]))
	if lacks := r.tracks["video"].missing(t, whole.tracks["video"]); !slices.Equal(lacks, touched(feed, at, at+16)) {
		t.Errorf("it cost groups %v", lacks)
	}
}

func TestASpliceThatResetsTheCountersCostsNothing(t *testing.T) {
	feed := encode(t, picture+x264+asTS)
	pictures, list := unpack(t, feed), tables(usualMap)
	for at := 45; at < 80; at++ {
		receive(t, slices.Concat(pack(list, list, pictures[:at]), pack(list, pictures[at:]))).equals(t, receive(t, feed))
	}
}

func TestAnEncodersOwnPauseIsNoLoss(t *testing.T) {
	video := receive(t, encode(t, picture+x264+"-bf 0 -vf select=not(between(n\\,60\\,65)) -vsync passthrough -g 999 -force_key_frames expr:gte(t,n_forced)"+asTS)).tracks["video"]
	if len(video.groups) != 6 || len(video.groups[104]) != 19 {
		t.Errorf("groups %v were published, and the one with the pause has %d pictures", video.seqs(), len(video.groups[104]))
	}
}

func TestAPictureThatIsCutOffIsNotPublished(t *testing.T) {
	feed := pack(tables(usualMap), unpack(t, encode(t, picture+x264+asTS)))
	if lacks := receive(t, feed[:len(feed)-packetSize]).tracks["video"].missing(t, receive(t, feed).tracks["video"]); !slices.Equal(lacks, []uint64{107}) {
		t.Errorf("it cost groups %v", lacks)
	}
}

func TestReceiversAgreeWheneverTheyJoin(t *testing.T) {
	feed := encode(t, "-f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i sine=r=44100"+x264+"-c:a aac"+asTS)
	whole := receive(t, feed)
	for at := 1; at < len(feed)/3; at += 997 {
		for name, track := range receive(t, feed[at:]).tracks {
			if lacks := track.missing(t, whole.tracks[name]); len(track.groups) < 2 || len(lacks) > 0 && slices.Max(lacks) > track.seqs()[0] {
				t.Fatalf("from byte %d, %s has groups %v", at, name, track.seqs())
			}
		}
	}
}

func TestAllStreamsCountOnAcrossTheWrap(t *testing.T) {
	const shift = (1<<33)/second*second - 104*second // the wrap comes within a group
	units, whole := shifted(unpack(t, encode(t, usual)), shift), receive(t, encode(t, usual))
	for name, track := range receive(t, pack(tables(usualMap), units)).tracks {
		unshifted := &recorded{groups: map[uint64][]fmp4.Sample{}}
		for seq, group := range track.groups {
			for _, s := range group {
				unshifted.groups[seq-shift/second] = append(unshifted.groups[seq-shift/second], s.Later(-shift, second))
			}
		}
		if lacks := unshifted.missing(t, whole.tracks[name]); len(lacks) > 0 {
			t.Errorf("%s lacks %v", name, lacks)
		}
	}
}
