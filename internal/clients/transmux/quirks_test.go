package transmux

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

func TestOpusIsDescribedByItsLatestHeaderOrWithoutOne(t *testing.T) {
	const header = "OpusHead\x01\x02" + "\x38\x01" + "\x80\xbb\x00\x00" + "\x80\xfc" + "\x00" // it skips 312 samples, and has -3.5 dB
	for want, say := range map[string]func(*Audio) error{
		"000200000000bb80000000":                 func(*Audio) error { return nil },
		"000201380000bb80fc8000":                 func(a *Audio) error { return cmp.Or(a.Configure([]byte(header)), a.SetChannels(1)) },
		"000600000000bb800000010402000401020305": func(a *Audio) error { return a.SetChannels(6) },
	} {
		sound := mustRecord(t, func(f *Feed) (err error) {
			a := f.AddAudio(0, elementary.Opus)
			for n := range 200 {
				if n == 100 {
					err = say(a)
				}
				err = cmp.Or(err, a.Write(time.Duration(n)*20*time.Millisecond, []byte{0xfc, 0xff, 0xfe}))
			}
			return err
		}).tracks["audio"]
		if got := fmt.Sprintf("%x", sound.mp4.Config); got != want || len(sound.groups) < 3 {
			t.Errorf("groups %v are described as %s, want %s", sound.seqs(), got, want)
		}
	}
}

func TestBlocksOfAACMayKeepTheirADTSHeaders(t *testing.T) {
	feed := encode(t, tone+"-pes_payload_size 0 -c:a aac"+asTS)
	for _, configured := range []bool{false, true} {
		mustRecord(t, func(f *Feed) (err error) {
			a := f.AddAudio(0, elementary.AAC)
			if configured {
				err = a.Configure([]byte{0x11, 0x88})
			}
			for _, u := range unpack(t, feed) {
				err = cmp.Or(err, a.Write(media.TimeOf(u.PTS, second), u.data))
			}
			return err
		}).equals(t, receive(t, feed))
	}
}

func TestSoundThatCannotBeReadIsReportedAndSparesThePicture(t *testing.T) {
	all := unpack(t, encode(t, picture+tone+x264+"-c:a aac -pes_payload_size 0 -t 8 -output_ts_offset 100.6 -f mpegts -"))
	whole := receive(t, pack(tables(usualMap), all))
	for name, spoil := range map[string]func(n int, u *unit){
		"no frames":       func(_ int, u *unit) { clear(u.data) },
		"no timestamps":   func(_ int, u *unit) { u.Valid = false },
		"AAC Main":        func(_ int, u *unit) { u.data[2] &= 0x3f },
		"endless changes": func(n int, u *unit) { u.data[3] ^= byte(n % 2 * 0xc0) },
	} {
		sound := only(all, audioPID, audioPID)
		for n := range sound {
			sound[n].data = bytes.Clone(sound[n].data)
			spoil(n, &sound[n])
		}
		r := receive(t, pack(tables(usualMap), interleave(only(all, videoPID, videoPID), sound)))
		if lacks := r.tracks["video"].missing(t, whole.tracks["video"]); len(lacks) > 0 || !strings.Contains(r.log.String(), `cannot be carried" track=audio`) {
			t.Errorf("%s: the picture lacks %v, and the log has:\n%s", name, lacks, &r.log)
		}
	}
}

func TestAACWithALayoutOfItsOwnIsCarried(t *testing.T) {
	feed := encode(t, ownLayout+"5.1(side)"+asTS)
	sound := wantSound(t, feed, feed)
	blocks := sound.groups[sound.seqs()[0]]
	blocks[1].Data, _ = sound.mp4.SilentFrame(fmp4.LayoutOf(blocks[0].Data))
	ffmpegtest.Decode(t, sound.movie(t))

	// RTMP states it in the configuration.
	element := fmp4.LayoutOf(blocks[0].Data).Element
	bare := mustRecord(t, func(f *Feed) error {
		a := f.AddAudio(0, elementary.AAC)
		err := a.Configure([]byte{0x11, 0x80, 0x04, 0xc8, 0x44, 0x00, 0x20, 0x00, 0xc4, 0})
		for n := range 200 {
			err = cmp.Or(err, a.Write(media.TimeOf(int64(n)*1024, 48000), blocks[0].Data[len(element):]))
		}
		return err
	}).tracks["audio"]
	if got := bare.groups[bare.seqs()[0]][0].Data; !slices.Equal(got, blocks[0].Data) {
		t.Errorf("a bare block became %.12x, want %.12x", got, blocks[0].Data)
	}
}

// wantSound fails unless what a receiver makes of some input has part of a feed's sound.
func wantSound(t *testing.T, input, feed []byte) *recorded {
	t.Helper()
	r := receive(t, input)
	sound := r.tracks["audio"]
	if sound == nil {
		t.Fatalf("the feed gave only %s", r.names())
	}
	// Only the feed's first block states the layout. A decoder's first depends on the one before.
	delete(sound.groups, sound.seqs()[0])
	if _, got, _ := strings.Cut(decoded(t, sound.movie(t), "a"), " "); got == "" || !strings.Contains(decoded(t, feed, "a"), got) {
		t.Error("it decodes to other sound than the feed's")
	}
	return sound
}

const ownLayout = picture + tone + x264 + "-c:a aac -aac_pns 0 -af aformat=channel_layouts="

func TestAACWithALayoutOfItsOwnIsCarriedFromLATM(t *testing.T) {
	for _, layout := range []string{"5.1(side)", "quad", "2.1"} {
		feed := encode(t, ownLayout+layout+" -mpegts_flags latm"+asTS)
		wantSound(t, feed, feed)
	}
}

func TestAACWithSevenChannelsIsCarried(t *testing.T) {
	for _, layout := range []string{"6.1", "7.0", "6.1 -mpegts_flags latm"} {
		feed := encode(t, ownLayout+layout+asTS)
		wantSound(t, feed, feed)
	}
}

func TestAACWhoseOnlyStatementOfItsLayoutWasMissedIsCarried(t *testing.T) {
	knownbug.Always(t, `the feed gave only`)
	feed := encode(t, ownLayout+"5.1(side)"+asTS)
	all := unpack(t, feed)
	wantSound(t, pack(tables(usualMap), interleave(only(all, videoPID, videoPID), only(all, audioPID, audioPID)[1:])), feed)
}

func TestASequenceParameterSetThatEndsEarlyIsMended(t *testing.T) {
	for name, c := range map[string]struct {
		args         string
		kind, header byte
		cuts         []int
	}{"H.264": {x264, 0x1b, 0x67, []int{1, 2, 3, 7, 12}}, "H.265": {x265, 0x24, 0x42, []int{3, 6}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := encode(t, picture+c.args+asTS)
			want := decoded(t, receive(t, feed).tracks["video"].movie(t), "v")
			for _, cut := range c.cuts {
				pictures := rewrite(t, unpack(t, feed), func(_ int, nal []byte) []byte {
					if nal[0] == c.header {
						return nal[:len(nal)-cut]
					}
					return nal
				})
				movie := receive(t, pack(tables(entry(c.kind, videoPID, "")), pictures)).tracks["video"].movie(t)
				// This filter holds a set to the standard, down to its last bit.
				if _, log := ffmpegtest.Filter(t, movie, "-i - -c copy -bsf:v trace_headers -f null -"); log != "" || decoded(t, movie, "v") != want {
					t.Errorf("without %d bytes the pictures differ, or ffmpeg complains: %s", cut, log)
				}
			}
		})
	}
}
