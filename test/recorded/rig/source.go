//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/hitless/hitless/client"
)

type trackJob struct {
	Name, Lang string
	Dur        float64 // of a frame, in ms
	Size       int
}

var src struct {
	Ch, Source, Token, CA, Out, StreamID, GOP string // Out is "" for the library, or pipe:FD, udp:ADDR or srt:ADDR
	Relays                                    []string
	Cost, Life, Catalog, FirstCue, LastCue    int
	Late                                      float64 // its lag at the start
	Epoch, Skew, Period                       float64
	PTS                                       int64 // of the epoch
	Tracks                                    []trackJob
	Splices                                   [][2]int64 // from this slot on, add this to timestamps
	Black                                     string     // the pictures of the slots in Blanks
	Blanks                                    [][2]int
	From                                      int      // if not 0, the encoder's first picture, which sets its keyframes
	Moves                                     [][2]int // at this picture the keyframes begin anew, and this is added to timestamps
	Cues                                      bool
	CueAt                                     []int // if given, the only cues

	sync.Mutex
	stalled       map[string]bool
	lag, slowFrom float64
	jumps         int
	spoil         map[string]bool
	next          map[string]float64 // the time of each track's next frame
	finish        bool
}

func startSource(job []byte) func([]string) {
	must(json.Unmarshal(job, &src))
	src.stalled, src.spoil, src.next = map[string]bool{}, map[string]bool{}, map[string]float64{}
	src.lag = src.Late
	catalog := func(int) {}
	switch {
	case src.Out == "":
		catalog = library()
	case src.Out[:4] == "rtmp":
		go rtmpEncoder()
	default:
		go encoder()
	}
	return func(w []string) {
		src.Lock()
		defer src.Unlock()
		n, _ := strconv.ParseFloat(w[1], 64)
		switch w[0] {
		case "stall":
			src.stalled[w[1]] = true
		case "slow":
			src.slowFrom = now()
		case "lag":
			src.lag, src.slowFrom = n, 0
		case "jump":
			src.jumps++
			fallthrough
		case "backlog":
			src.stalled, src.lag, src.slowFrom = map[string]bool{}, 0, 0
		case "spoil":
			src.spoil[w[1]] = true
		case "finish":
			src.finish = true
		case "catalog":
			catalog(int(n))
		case "blank":
			until, _ := strconv.Atoi(w[2])
			src.Blanks = append(src.Blanks, [2]int{int(n), until})
		case "move":
			by, _ := strconv.Atoi(w[2])
			src.Moves = append(src.Moves, [2]int{int(n), by})
		case "splice":
			by, _ := strconv.ParseInt(w[2], 10, 64)
			src.Splices = append(src.Splices, [2]int64{int64(n), by})
		}
	}
}

// run makes the frames of one track in real time. A frame leaves at the start of the time that it covers.
func run(t trackJob, emit func(slot, idx int, opens, closes, spoil bool) bool, drop func()) {
	start := src.Epoch + src.Skew
	slotOf := func(idx int) int { return int(math.Floor((float64(idx)*t.Dur + 0.01 - phase()) / src.Period)) }
	live := func() int { return int(math.Ceil((now() - start) / t.Dur)) }
	idx, jumps, whole, t0 := max(live(), int(math.Ceil(float64(src.From)*40/t.Dur))), 0, false, 0.0
	defer func() { src.Lock(); delete(src.next, t.Name); src.Unlock() }()
	for {
		src.Lock()
		wait := start + float64(idx)*t.Dur + src.lag - now()
		if src.slowFrom > 0 {
			wait += (now() - src.slowFrom) / 2
		}
		if src.stalled[""] || src.stalled[t.Name] {
			wait = 10
		}
		src.next[t.Name] = float64(idx) * t.Dur
		for name, at := range src.next { // a multiplex keeps its order, in a backlog too
			if src.Out != "" && !src.stalled[name] && at < src.next[t.Name]-1 {
				wait = max(wait, 0.2)
			}
		}
		slot, jump, finish := slotOf(idx), src.jumps > jumps, src.finish
		opens, closes := slotOf(idx-1) != slot, slotOf(idx+1) != slot
		spoil := wait <= 0 && src.spoil[t.Name] && !opens && !closes
		if jumps = src.jumps; spoil {
			delete(src.spoil, t.Name)
		}
		src.Unlock()
		switch {
		case jump && live() > idx+1:
			drop()
			idx, whole = live(), false
		case finish && opens:
			return
		case wait > 0:
			time.Sleep(ms(min(wait, 40)))
		default:
			if opens {
				whole, t0 = true, now()
			}
			if whole = whole && !spoil; !emit(slot, idx, opens, closes, spoil) {
				return
			}
			if closes {
				say(M{"t": "sent", "ch": src.Ch, "track": t.Name, "life": src.Life, "slot": slot, "t0": t0, "whole": whole})
			}
			idx++
		}
	}
}

// phase is how long after a slot's start its keyframe comes.
func phase() float64 { return math.Mod(float64(src.From)*40, src.Period) }

// sinceKey counts the pictures since the keyframes last began anew.
func sinceKey(idx int) int {
	src.Lock()
	defer src.Unlock()
	from := src.From
	for _, m := range src.Moves {
		if from < m[0] && m[0] <= idx {
			from = m[0]
		}
	}
	return idx - from
}

const base = 1000 // a library source's number for slot 0

func library() func(int) {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: client.Mesh{Relays: src.Relays, InOrder: true, TLS: trust(src.CA), Token: src.Token}, Channel: src.Ch, Source: src.Source, Cost: uint32(src.Cost)})
	must(err)
	cat, err := p.AddTrack(client.TrackConfig{Name: "catalog.json"})
	must(err)
	next := uint64(0)
	catalog := func(version int) {
		video, audio := M{}, M{}
		for _, t := range src.Tracks {
			if t.Lang == "" {
				video[t.Name] = M{"codec": "avc1.64001f", "container": M{"kind": "legacy"}, "bitrate": 1000 + version}
			} else {
				audio[t.Name] = M{"codec": "mp4a.40.2", "container": M{"kind": "legacy"}, "sampleRate": 48000, "numberOfChannels": 2, "language": t.Lang}
			}
		}
		b, _ := json.Marshal(M{"video": M{"renditions": video}, "audio": M{"renditions": audio}})
		_, _, _ = cat.Begin(next), cat.Write(0, b), cat.Finish()
		next++
	}
	catalog(src.Catalog)
	var all sync.WaitGroup
	for _, t := range src.Tracks {
		track, err := p.AddTrack(client.TrackConfig{Name: t.Name, Timescale: 90000, Period: ms(src.Period)})
		must(err)
		open := false
		drop := func() { track.Abort(); open = false }
		all.Go(func() {
			run(t, func(slot, idx int, opens, closes, spoil bool) bool {
				if opens {
					open = track.Begin(uint64(base+slot)) == nil
				}
				if spoil {
					drop()
				}
				if open {
					_ = track.Write(int64(float64(idx)*t.Dur*90), label(src.Ch, what(t), src.Life, idx, t.Size))
					if closes {
						_ = track.Finish()
						open = false
					}
				}
				return p.Err() == nil
			}, drop)
		})
	}
	if src.Cues {
		track, err := p.AddTrack(client.TrackConfig{Name: "captions", Timescale: 90000})
		must(err)
		go run(trackJob{Name: "captions", Dur: 500}, func(_, idx int, _, _, _ bool) bool {
			if isCue(idx) {
				_, _, _ = track.Begin(uint64(idx)), track.Write(int64(idx)*45000, label(src.Ch, "captions", src.Life, idx, 20)), track.Finish()
				say(M{"t": "cue", "ch": src.Ch, "track": "captions", "life": src.Life, "idx": idx})
			}
			return true
		}, func() {})
	}
	go func() {
		all.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
		defer cancel()
		if err = p.Err(); err == nil {
			err = p.Close(ctx)
		}
		say(M{"t": "stopped", "life": src.Life, "err": fmt.Sprint(err)})
		if err != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}()
	return catalog
}

func isCue(idx int) bool {
	if src.CueAt != nil {
		return slices.Contains(src.CueAt, idx)
	}
	return idx >= src.FirstCue && (src.LastCue == 0 || idx <= src.LastCue) && (idx%7 == 3 || idx%7 == 4 || idx%17 == 5)
}

func isBlack(slot int) bool {
	src.Lock()
	defer src.Unlock()
	return slices.ContainsFunc(src.Blanks, func(b [2]int) bool { return b[0] <= slot && slot < b[1] })
}

func what(t trackJob) string {
	if t.Lang != "" {
		return t.Lang
	}
	return t.Name
}

// encoder sends MPEG-TS: real H.264 pictures with a label in an SEI, AAC frames that are labels, and SCTE-35 cues.
func encoder() {
	aud := []byte{0, 0, 0, 1, 9}
	read := func(file string) [][]byte {
		raw, err := os.ReadFile(file)
		must(err)
		return bytes.Split(raw, aud)[1:]
	}
	pictures, black := read(src.GOP), read(src.Black)
	var mu sync.Mutex
	var sink io.Writer
	connect := func() {
		switch kind, addr := src.Out[:3], src.Out[4:]; kind {
		case "fds":
			fd, _ := strconv.Atoi(addr)
			sink = os.NewFile(uintptr(fd), "pipe")
		case "udp":
			sink, _ = net.Dial("udp", addr)
		case "srt":
			cfg := srt.DefaultConfig()
			cfg.StreamId, cfg.PayloadSize = src.StreamID, 1316
			if c, err := srt.Dial("srt", addr, cfg); err == nil {
				say(M{"t": "connected", "life": src.Life})
				mu.Lock()
				sink = c
				mu.Unlock()
			}
		}
	}
	connect()
	if src.Out[:3] == "srt" {
		go func() {
			for ; ; time.Sleep(300 * time.Millisecond) {
				mu.Lock()
				lost := sink == nil
				mu.Unlock()
				if lost {
					connect()
				}
			}
		}()
	}
	counters := map[int]byte{}
	pack := func(pid int, data []byte, pcr int64, key bool) (ts []byte) {
		for first := true; len(data) > 0; first = false {
			p := []byte{0x47, byte(pid >> 8), byte(pid), 0x10 | counters[pid]&15}
			counters[pid]++
			var field []byte
			if first {
				p[1] |= 0x40
				if pcr >= 0 {
					field = []byte{7, 0x10, byte(pcr >> 25), byte(pcr >> 17), byte(pcr >> 9), byte(pcr >> 1), byte(pcr<<7) | 0x7e, 0}
					if key {
						field[1] |= 0x40
					}
				}
			}
			if spare := 184 - len(field) - len(data); spare > 0 {
				if field == nil {
					field = []byte{0, 0}[:min(spare, 2)]
					spare -= len(field)
				}
				field = append(field, bytes.Repeat([]byte{0xff}, spare)...)
				field[0] = byte(len(field) - 1)
			}
			if field != nil {
				p[3] |= 0x20
			}
			n := 184 - len(field)
			ts, data = append(append(append(ts, p...), field...), data[:n]...), data[n:]
		}
		return ts
	}
	section := func(pid int, table, flags byte, body []byte) []byte {
		s := append([]byte{table, flags | byte((len(body)+4)>>8), byte(len(body) + 4)}, body...)
		crc := uint32(0xffffffff)
		for _, b := range s {
			crc ^= uint32(b) << 24
			for range 8 {
				crc = crc<<1 ^ 0x04c11db7*(crc>>31)
			}
		}
		s = binary.BigEndian.AppendUint32(append([]byte{0}, s...), crc)
		return pack(pid, append(s, bytes.Repeat([]byte{0xff}, 184-len(s))...), -1, false)
	}
	pmt := []byte{0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 6, 5, 4, 'C', 'U', 'E', 'I'}
	for i, t := range src.Tracks {
		if t.Lang == "" {
			pmt = append(pmt, 0x1b, 0xe1, byte(i), 0xf0, 0)
		} else {
			pmt = append(append(append(pmt, 0x0f, 0xe1, byte(i), 0xf0, 6, 10, 4), t.Lang...), 0)
		}
	}
	if src.Cues {
		pmt = append(pmt, 0x86, 0xe1, 0x80, 0xf0, 0)
	}
	stamp := func(at float64) int64 {
		pts := src.PTS + int64(math.Round(at*90))
		src.Lock()
		defer src.Unlock()
		for _, s := range src.Splices {
			if at+0.01 >= float64(s[0])*src.Period {
				pts += s[1]
			}
		}
		for _, m := range src.Moves {
			if m[0] > src.From && at+0.01 >= float64(m[0])*40 {
				pts += int64(m[1])
			}
		}
		return pts & (1<<33 - 1)
	}
	var all sync.WaitGroup
	for i, t := range src.Tracks {
		all.Go(func() {
			run(t, func(slot, idx int, opens, _, spoil bool) bool {
				body, stream := label(src.Ch, what(t), src.Life, idx, t.Size), byte(0xc0)
				if t.Lang == "" {
					pic := pictures[sinceKey(idx)%len(pictures)]
					opens = sinceKey(idx)%len(pictures) == 0
					if isBlack(slot) {
						pic = black[idx%len(black)]
					}
					at := max(bytes.Index(pic, []byte{0, 0, 1, 0x65}), bytes.Index(pic, []byte{0, 0, 1, 0x41}))
					if pic[at-1] == 0 {
						at--
					}
					n := len(body) + 16
					sei := append(append([]byte{0, 0, 0, 1, 6, 5}, bytes.Repeat([]byte{0xff}, n/255)...), byte(n%255))
					body, stream = bytes.Join([][]byte{aud, pic[:at], sei, []byte("0123456789abcdef"), body, {0x80}, pic[at:]}, nil), 0xe0
				} else {
					n := len(body) + 8
					body = append([]byte{0xff, 0xf1, 0x4c, 0x80, byte(n >> 3), byte(n<<5) | 0x1f, 0xfc, 0x21}, body...)
				}
				pts, pcr, n := stamp(float64(idx)*t.Dur), int64(-1), len(body)+8
				pes := append([]byte{0, 0, 1, stream, byte(n >> 8), byte(n), 0x84, 0x80, 5, 0x21 | byte(pts>>29)&14, byte(pts >> 22), byte(pts>>14) | 1, byte(pts >> 7), byte(pts<<1) | 1}, body...)
				mu.Lock()
				defer mu.Unlock()
				var ts []byte
				if i == 0 {
					if pcr = (pts - 9000) & (1<<33 - 1); (idx-src.From)%5 == 0 {
						ts = append(section(0, 0, 0xb0, []byte{0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}), section(0x1000, 2, 0xb0, pmt)...)
					}
					if src.Cues && idx%25 == 0 && isCue(idx/25) { // a splice_insert, 3 s ahead
						id, at := idx/25, (pts+270000)&(1<<33-1)
						ts = append(ts, section(0x180, 0xfc, 0x30, []byte{0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, 15, 5, 0, 0, byte(id >> 8), byte(id), 0x7f, 0xcf, 0xfe | byte(at>>32), byte(at >> 24), byte(at >> 16), byte(at >> 8), byte(at), 0, 1, 0, 0, 0, 0})...)
						say(M{"t": "cue", "ch": src.Ch, "track": "scte35", "life": src.Life, "idx": id})
					}
				}
				if frame := pack(0x100+i, pes, pcr, opens); spoil {
					ts = append(ts, frame[188:]...)
				} else {
					ts = append(ts, frame...)
				}
				for ; len(ts) > 0 && sink != nil; ts = ts[min(len(ts), 1316):] {
					if _, err := sink.Write(ts[:min(len(ts), 1316)]); err != nil && src.Out[:3] == "fds" {
						os.Exit(0)
					} else if err != nil && src.Out[:3] == "srt" {
						say(M{"t": "disconnected", "life": src.Life})
						sink = nil
					}
				}
				return true
			}, func() { // what it jumps over was lost on the way, and the continuity counter shows that
				mu.Lock()
				defer mu.Unlock()
				counters[0x100+i] += 5
			})
		})
	}
	all.Wait()
	time.Sleep(300 * time.Millisecond)
	if c, ok := sink.(io.Closer); ok {
		c.Close()
	}
	time.Sleep(100 * time.Millisecond)
	os.Exit(0)
}
