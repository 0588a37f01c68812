package source

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

type infos struct {
	port.Ingest
	unstamped []bool
}

func (i *infos) Info(_ string, info media.Info) { i.unstamped = append(i.unstamped, info.Unstamped) }

// stampsOf plays 20 s of lite-04 video with up to 30 ms of jitter. Payloads and the catalog's container go by the time in µs.
// It returns how far the last timestamp lies from its frame's arrival, and what the core was told.
func stampsOf(t *testing.T, payload func(at int64) int64, container func(at int64) string) (off time.Duration, unstamped []bool) {
	const frames, step = 20, 100_000
	p, ingest := &pull{life: &life{}, track: "video"}, &infos{}
	for seq := range media.Seq(10) {
		at := int64(seq+1) * frames * step
		p.life.containers.read(media.AppendFrame(nil, 0, []byte(`{"video":{"renditions":{"video":{"container":{"kind":"`+container(at)+`"}}}}}`)))
		p.next = seq + 1
		var g stamper
		var arrived, stamp int64
		for i := range int64(frames) {
			now := at + i*step + (int64(seq)+i)%2*30_000
			frame := media.AppendFrame(nil, now-arrived, quicvarint.Append(nil, uint64(payload(at+i*step))))
			delta, _, _ := p.restamp(ingest, seq, &g, frame).Split()
			if arrived, stamp = now, stamp+delta; stamp < 0 {
				t.Fatalf("group %d has the timestamp %d", seq, stamp)
			}
			off = time.Duration(stamp-arrived) * time.Microsecond
		}
	}
	return off, ingest.unstamped
}

func always(int64) string { return "legacy" }

func TestPayloadsThatDoNotKeepTimeAreNotBelieved(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for name, payload := range map[string]func(int64) int64{
		"in ms":      func(at int64) int64 { return at / 1000 },
		"at 90 kHz":  func(at int64) int64 { return at * 9 / 100 },
		"in 100 ns":  func(at int64) int64 { return at * 10 },
		"slow":       func(at int64) int64 { return at * 5 / 6 },
		"fast":       func(at int64) int64 { return at * 2 },
		"all alike":  func(int64) int64 { return 0 },
		"no numbers": func(int64) int64 { return dice.Int64N(1 << 62) },
	} {
		t.Run(name, func(t *testing.T) {
			if off, told := stampsOf(t, payload, always); off != 0 || len(told) > 0 {
				t.Errorf("timestamps are %v from arrivals, and the core was told %v", off, told)
			}
		})
	}
}

func TestPayloadsTimestampsThatStartOverStayPositive(t *testing.T) {
	const reset = 13_500_000
	off, told := stampsOf(t, func(at int64) int64 {
		if at < reset {
			return at + time.Hour.Microseconds()
		}
		return at - reset
	}, always)
	if off.Abs() > 30*time.Millisecond || len(told) != 1 {
		t.Errorf("timestamps are %v from arrivals, and the core was told %v", off, told)
	}
}

func TestACatalogThatComesLateOrChangesIsFollowed(t *testing.T) {
	off, told := stampsOf(t, func(at int64) int64 { return at }, func(at int64) string {
		if at > 5e6 && at < 15e6 {
			return "legacy"
		}
		return "cmaf"
	})
	if off != 0 || len(told) != 2 || told[0] || !told[1] {
		t.Errorf("timestamps are %v from arrivals, and the core was told %v", off, told)
	}
}
