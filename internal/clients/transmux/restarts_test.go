package transmux

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/mpegts"
)

func TestAFeedThatLoopsIsNotTakenForCopies(t *testing.T) {
	const rounds = 10
	units := unpack(t, encode(t, picture+tone+x264+"-qp 40 -c:a aac"+asTS))
	// The shortest loop is told from the network's copies only when it goes on.
	for seconds, played := range map[float64]int{4: rounds, 2: rounds, 1: rounds, 0.4: rounds - 2} {
		round := between(units, 102, 102+seconds)
		got := unpack(t, bytes.Repeat(pack(tables(usualMap), round), rounds))
		if n, want := len(only(got, videoPID, videoPID)), played*len(only(round, videoPID, videoPID)); n != want {
			t.Errorf("a loop of %v s gave %d pictures, want %d", seconds, n, want)
		}
		if n, want := len(only(got, audioPID, audioPID)), (rounds-2)*len(only(round, audioPID, audioPID)); n < want {
			t.Errorf("a loop of %v s gave %d packets of sound, want %d", seconds, n, want)
		}
	}
}

func TestAnRTPSenderThatNumbersAfreshCostsOneGroupAtMost(t *testing.T) {
	feed := encode(t, usual)
	for _, back := range []int{5, 150} {
		datagrams := inRTP(feed, datagram)
		for _, d := range datagrams[len(datagrams)/2:] {
			binary.BigEndian.PutUint16(d[2:], binary.BigEndian.Uint16(d[2:])-uint16(back))
		}
		r := mustRecord(t, fromDatagrams(datagrams))
		if lacks := r.tracks["video"].missing(t, receive(t, feed).tracks["video"]); len(lacks) > 1 || r.counts.Pictures.Load() < 148 {
			t.Errorf("%d numbers back cost groups %v, and left %d pictures", back, lacks, r.counts.Pictures.Load())
		}
	}
}

func TestAnRTPSenderThatSendsTheSameAgainIsHeardWithinASecond(t *testing.T) {
	datagrams := inRTP(encode(t, usual), datagram)
	synctest.Test(t, func(t *testing.T) {
		var got unpacker
		demuxer := mpegts.NewDemuxer(0, &got)
		for _, d := range slices.Repeat(datagrams, 2) {
			if err := demuxer.Datagram(d); err != nil {
				t.Fatal(err)
			}
			time.Sleep(6 * time.Second / time.Duration(len(datagrams)))
		}
		if n := len(only(got.units, videoPID, videoPID)); n < 270 {
			t.Errorf("%d pictures of 300 came", n)
		}
	})
}
