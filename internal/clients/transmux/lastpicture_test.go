package transmux

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/elementary"
)

// withoutGOP returns a feed that lacks its fourth GOP, and how many of its units come before the fifth. If quiet, it lacks that sound too.
func withoutGOP(t *testing.T, codec string, quiet bool) (units []unit, before int) {
	all := unpack(t, encode(t, picture+tone+codec+"-c:a aac -pes_payload_size 0"+asTS))
	video := only(all, videoPID, videoPID)
	units = interleave(video[:75], video[100:], slices.DeleteFunc(only(all, audioPID, audioPID), func(u unit) bool {
		return quiet && u.DTS >= video[75].DTS && u.DTS < video[100].DTS
	}))
	return units, slices.IndexFunc(units, func(u unit) bool { return u.pid == videoPID && u.DTS == video[100].DTS })
}

func TestAGroupDoesNotWaitForTheNextThatItsEncoderLeavesOut(t *testing.T) {
	since := func(ticks int64) time.Duration { return time.Duration(ticks) * time.Second / second }
	asStream := func(table []unit) func(*Feed, []unit, func(int)) error {
		return func(f *Feed, units []unit, sent func(int)) (err error) {
			feed, size := pack(table, units), len(pack(table))
			for i, u := range units {
				size += len(pack([]unit{u}))
				_, err = f.Write(feed[:size])
				feed, size = feed[size:], 0
				sent(i)
			}
			return err
		}
	}
	asUnits := func(f *Feed, units []unit, sent func(int)) error {
		video, sound := f.AddVideo(0, elementary.H264), f.AddAudio(0, elementary.AAC)
		err := sound.Configure([]byte{0x11, 0x88})
		for i, u := range units {
			if u.pid == audioPID {
				err = cmp.Or(err, sound.Write(since(u.PTS), u.data[7:]))
			} else {
				err = cmp.Or(err, video.Write(since(u.PTS), since(u.DTS), nalUnits(t, u)))
			}
			sent(i)
		}
		return err
	}
	for name, c := range map[string]struct {
		codec string
		send  func(*Feed, []unit, func(int)) error
	}{
		"MPEG-TS":      {x264, asStream(tables(usualMap))},
		"H.265":        {x265, asStream(tables(entry(0x24, videoPID, "") + entry(0x0f, audioPID, "")))},
		"access units": {x264, asUnits},
	} {
		for _, quiet := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", quiet), func(t *testing.T) {
				units, before := withoutGOP(t, c.codec, quiet)
				synctest.Test(t, func(t *testing.T) {
					video := mustRecord(t, func(f *Feed) error {
						return c.send(f, units, func(i int) {
							if i+1 < len(units) {
								time.Sleep(since(units[i+1].DTS - units[i].DTS))
							}
							f.mu.Lock()
							defer f.mu.Unlock()
							if i == before-1 && len(f.out.(*recording).tracks["video"].groups[104]) != 25 {
								t.Error("the group before the gap waits for the one after it")
							}
						})
					}).tracks["video"]
					if want := []uint64{102, 103, 104, 106, 107}; !slices.Equal(video.seqs(), want) {
						t.Errorf("groups %v were published, and not %v", video.seqs(), want)
					}
				})
			})
		}
	}
}

func TestALastPictureThatIsCutOffWaitsThoughSoundGoesOn(t *testing.T) {
	units, before := withoutGOP(t, x264, false)
	last := before - 1
	for units[last].pid != videoPID {
		last--
	}
	feed, end := pack(tables(usualMap), units), len(pack(tables(usualMap), units[:last+1]))
	synctest.Test(t, func(t *testing.T) {
		got := mustRecord(t, func(f *Feed) error {
			_, err := f.Write(feed[:end-packetSize])
			time.Sleep(time.Second)
			return cmp.Or(err, fromBytes(feed[end:])(f))
		}).tracks["video"].seqs()
		if !slices.Equal(got, []uint64{102, 103, 106, 107}) {
			t.Errorf("groups %v were published", got)
		}
	})
}
