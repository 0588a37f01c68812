package tsout

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/asticode/go-astits"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/mpegts"
)

// An analysis is what a transport stream was found to hold. Times are in seconds, by its PCR.
type analysis struct {
	maps   []string // each version of the PMT, but for the opening
	signed []byte   // the versions of all
	rates  []float64
	frames map[int][]frameSeen
	cues   []cueSeen
}

type frameSeen struct {
	first, last, dts, pts float64
	size                  int
}

type cueSeen struct {
	at, afterPicture float64
	section          []byte
}

// analyse fails a test for any error of ETSI TR 101 290's first or second priority, or a breach of the buffer model. It shares no
// code with the multiplex. A PTS may be absent, as in an outage.
func analyse(t *testing.T, ts []byte) analysis {
	t.Helper()
	return analyseWith(t, ts, 0)
}

// analyseWith expects the PCR to leap so many times, each with its flag.
func analyseWith(t *testing.T, ts []byte, leaps int) analysis {
	t.Helper()
	a, errs := analysis{frames: map[int][]frameSeen{}}, 0
	fail := func(format string, args ...any) {
		if t.Errorf(format, args...); errs > 10 {
			t.FailNow()
		}
		errs++
	}
	packets := slices.Collect(slices.Chunk(ts, 188))
	leapt := -1
	const wrap = float64(1<<33) / 90_000
	times, lastPCR, pcrPID := make([]float64, len(packets)), -1, -1
	for i, p := range packets {
		if len(p) != 188 || p[0] != 0x47 || p[1]&0x80 != 0 {
			t.Fatalf("1.1, 1.2, 2.1: packet %d is damaged", i)
		}
		if p[3]&0x20 == 0 || p[4] == 0 || p[5]&0x10 == 0 {
			continue
		}
		field := binary.BigEndian.Uint64(p[4:]) & (1<<48 - 1)
		times[i] = float64(field>>15*300+field&0x1ff) / 27e6
		if pid := int(binary.BigEndian.Uint16(p[1:]) & 0x1fff); lastPCR < 0 {
			pcrPID = pid
		} else if p[5]&0x80 != 0 && leaps > 0 {
			for j := lastPCR + 1; j < i; j++ {
				times[j] = times[lastPCR] + float64(j-lastPCR)*1504/a.rates[len(a.rates)-1]
			}
			times[i], leaps, leapt = times[lastPCR]+math.Remainder(times[i]-times[lastPCR], wrap), leaps-1, i
		} else {
			gap := math.Remainder(times[i]-times[lastPCR], wrap)
			if times[i] = times[lastPCR] + gap; gap <= 0 || gap > 0.04 || p[5]&0x80 != 0 || pid != pcrPID {
				fail("2.3: PCRs are %v s apart at packet %d", gap, i)
			}
			bits := float64(i-lastPCR) * 1504
			// The stretch in which the rate changes has ten bytes at the new one.
			if rate := math.Round(bits/gap/1e5) * 1e5; math.Abs(bits/rate-gap) > 500e-9 {
				a.rates = append(a.rates, 0)
			} else if len(a.rates) == 0 || rate != a.rates[len(a.rates)-1] {
				a.rates = append(a.rates, rate)
			}
			for j := lastPCR + 1; j < i; j++ {
				times[j] = times[lastPCR] + gap*float64(j-lastPCR)/float64(i-lastPCR)
			}
		}
		lastPCR = i
	}
	if lastPCR < 0 || leaps > 0 {
		t.Fatal("there is no PCR, or it has not leapt")
	}
	for i := 1; i < len(a.rates); i++ {
		if a.rates[i] == 0 && i+1 < len(a.rates) && a.rates[i-1] == a.rates[i+1] {
			fail("2.4: a PCR is over 500 ns out; the rates are %v", a.rates)
		}
	}
	a.rates = slices.DeleteFunc(a.rates, func(r float64) bool { return r == 0 })

	counters, seen, level := map[int]byte{}, map[int]float64{0: times[0], mapPID: times[0]}, map[int]float64{}
	version := -1
	for i, p := range packets[:lastPCR] {
		now, pid, body := times[i], int(binary.BigEndian.Uint16(p[1:])&0x1fff), p[4:]
		for listed, at := range seen {
			if i == leapt {
				seen[listed] = now
			} else if limit := map[bool]float64{true: 0.5, false: 2}[listed == 0 || listed == mapPID]; now-at > limit {
				fail("1.3, 1.5, 1.6: PID %#x is missing at packet %d", listed, i)
				seen[listed] = now
			}
		}
		if pid == 0x1fff {
			continue
		}
		if last, ok := counters[pid]; ok && p[3]&0xf != (last+p[3]>>4&1)&0xf {
			fail("1.4: the counter of PID %#x jumps at packet %d", pid, i)
		}
		isSound := pid >= firstSoundPID && pid < subtitlePID
		if level[pid] = max(level[pid]-(now-seen[pid])*2e6/8, 0) + 188; isSound && pid != pcrPID && level[pid] > 512 {
			fail("the transport buffer of PID %#x overflows at packet %d", pid, i)
		}
		if counters[pid], seen[pid] = p[3]&0xf, now; p[3]&0x20 != 0 {
			body = body[1+int(body[0]):]
		}
		switch frames := a.frames[pid]; {
		case len(body) == 0:
		case p[1]&0x40 == 0 && len(frames) > 0:
			frames[len(frames)-1].last = now
			frames[len(frames)-1].size += len(body)
		case p[1]&0x40 == 0:
		case bytes.HasPrefix(body, []byte{0, 0, 1}):
			stamp := func(b []byte) float64 {
				v := int64(b[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(b[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(b[3:])>>1)
				return now + math.Remainder(float64(v)/90_000-now, wrap)
			}
			f := frameSeen{first: now, last: now, pts: stamp(body[9:]), dts: stamp(body[9:]), size: len(body)}
			if body[7]&0x40 != 0 {
				f.dts = stamp(body[14:])
			}
			a.frames[pid] = append(frames, f)
		default:
			section := body[1 : 4+binary.BigEndian.Uint16(body[2:])&0xfff]
			if mpegts.CRC(section) != 0 {
				fail("2.2: a section of PID %#x is damaged", pid)
			}
			if pictures := a.frames[picturePID]; pid == cuePID {
				c := cueSeen{at: now, section: section}
				if len(pictures) > 0 {
					c.afterPicture = pictures[len(pictures)-1].pts
				}
				a.cues = append(a.cues, c)
			} else if pid == mapPID && int(section[5]) != version {
				version = int(section[5])
				d := astits.NewDemuxer(t.Context(), bytes.NewReader(slices.Concat(lastOn(packets[:i], 0), p)), astits.DemuxerOptPacketSize(188))
				var err error
				var data *astits.DemuxerData
				for data == nil || data.PMT == nil {
					if data, err = d.NextData(); err != nil {
						t.Fatal("reading the PMT: ", err)
					}
				}
				var streams []string
				for _, s := range data.PMT.ElementaryStreams {
					streams, seen[int(s.ElementaryPID)] = append(streams, fmt.Sprintf("%x:%02x", s.ElementaryPID, byte(s.StreamType))), now
				}
				if a.signed = append(a.signed, section[5]>>1&31); len(a.signed) == 2 && a.maps[0] == strings.Join(streams, " ") {
					a.maps = nil
				}
				if a.maps = append(a.maps, strings.Join(streams, " ")); int(data.PMT.PCRPID) != pcrPID {
					fail("the PMT names PID %#x for the PCR", data.PMT.PCRPID)
				}
			}
		}
	}
	for _, pid := range slices.Sorted(maps.Keys(a.frames)) {
		frames := a.frames[pid]
		for i, f := range frames {
			held := 0
			for j := i; j >= 0 && frames[j].dts > f.last; j-- {
				held += frames[j].size
			}
			switch {
			case pid == subtitlePID, leapt >= 0 && f.first < times[leapt] && f.last > times[leapt]: // or it had begun before the leap
			case f.last > f.dts || f.dts-f.first > 1 || f.pts < f.dts || i > 0 && f.dts <= frames[i-1].dts:
				fail("frame %d of PID %#x breaks the buffer model: %+v", i, pid, f)
			case pid != picturePID && held > 3584:
				fail("the decoder of PID %#x holds %d bytes", pid, held)
			}
		}
	}
	if _, log := ffmpegtest.Filter(t, ts, "-v debug -f mpegts -i - -map 0 -c copy -f null -"); strings.Contains(log, "Continuity check failed") {
		fail("ffmpeg finds packets missing")
	}
	return a
}

func lastOn(packets [][]byte, pid uint16) []byte {
	for _, p := range slices.Backward(packets) {
		if binary.BigEndian.Uint16(p[1:])&0x1fff == pid {
			return p
		}
	}
	return nil
}

// pauses returns the holes in a PID's presentation times that are longer than some seconds, to a tenth.
func (a analysis) pauses(pid int, over float64) (holes []float64) {
	var times []float64
	for _, f := range a.frames[pid] {
		times = append(times, f.pts)
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if hole := times[i] - times[i-1]; hole > over {
			holes = append(holes, math.Round(hole*10)/10)
		}
	}
	return holes
}
