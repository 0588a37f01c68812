//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	srt "github.com/datarhei/gosrt"
)

const (
	picturePID   = 0x100
	cuePID       = 0x1f4
	paddingPID   = 0x1fff
	packetSize   = 188
	groupOf      = 50        // pictures
	longestPause = 40 * 27e3 // between two PCRs, in their ticks
)

// A receiver reads the MPEG-TS of hitless watch --output, as a decoder would.
type receiver struct {
	ID, Kind, Address string // Kind is udp or srt

	counters map[int]byte
	pcr      int64
	pts      int64
	heard    float64
	pes      []byte
	frames   [][]byte
	slot     int
}

func startReceiver(job []byte) func([]string) {
	r := &receiver{counters: map[int]byte{}, pcr: -1, pts: -1}
	must(json.Unmarshal(job, r))
	go func() {
		in := r.open()
		for buf := make([]byte, 2048); ; {
			n, err := in.Read(buf)
			if err != nil {
				return
			}
			for p := range slices.Chunk(buf[:n], packetSize) {
				r.packet(p)
			}
		}
	}()
	return func([]string) {}
}

func (r *receiver) open() io.Reader {
	if r.Kind == "udp" {
		conn, err := net.ListenPacket("udp", r.Address)
		must(err)
		return conn.(*net.UDPConn)
	}
	for ; ; time.Sleep(200 * time.Millisecond) {
		if conn, err := srt.Dial("srt", r.Address, srt.DefaultConfig()); err == nil {
			return conn
		}
	}
}

func (r *receiver) flaw(format string, args ...any) {
	say(M{"t": "ts", "w": r.ID, "text": fmt.Sprintf(format, args...)})
}

func (r *receiver) packet(p []byte) {
	if len(p) != packetSize || p[0] != 0x47 {
		r.flaw("a packet is out of step")
		return
	}
	pid, begins, counter, payload := int(p[1]&31)<<8|int(p[2]), p[1]&0x40 != 0, p[3]&15, p[4:]
	if pid == paddingPID {
		return
	}
	if last, ok := r.counters[pid]; ok && counter != (last+p[3]>>4&1)&15 {
		r.flaw("PID %#x counts from %d to %d", pid, last, counter)
	}
	r.counters[pid] = counter
	if p[3]&0x20 != 0 {
		if payload = p[5+p[4]:]; p[4] >= 7 && p[5]&0x10 != 0 {
			r.clock(int64(p[6])<<25 | int64(p[7])<<17 | int64(p[8])<<9 | int64(p[9])<<1 | int64(p[10])>>7)
		}
	}
	switch {
	case p[3]&0x10 == 0:
	case pid == cuePID && begins && payload[14] == 5: // a splice_insert
		say(M{"t": "ts-cue", "w": r.ID, "idx": int(payload[17])<<8 | int(payload[18])})
	case pid == picturePID && begins:
		r.picture()
		r.pes = bytes.Clone(payload)
	case pid == picturePID && r.pes != nil:
		r.pes = append(r.pes, payload...)
	}
}

// ahead returns how far a is after b, on a clock of 33 bits.
func ahead(a, b int64) int64 { return (a - b) << 31 >> 31 }

func (r *receiver) clock(pcr int64) {
	if step := ahead(pcr, r.pcr) * 300; r.pcr >= 0 && (step <= 0 || step > longestPause) {
		r.flaw("the PCR steps by %.0f ms", float64(step)/27e3)
	}
	if r.pcr = pcr; now() > r.heard+1000 {
		r.heard = now()
		say(M{"t": "list", "w": r.ID, "code": 200, "text": ""})
	}
	if r.pes != nil && ahead(pcr, stampOf(r.pes)) > 0 { // it is due, so it must be whole
		r.picture()
	}
}

func stampOf(pes []byte) int64 {
	return int64(pes[9]&14)<<29 | int64(pes[10])<<22 | int64(pes[11]&254)<<14 | int64(pes[12])<<7 | int64(pes[13])>>1
}

// picture ends the picture that is being read, and reports each group of them.
func (r *receiver) picture() {
	if r.pes == nil {
		return
	}
	pts, frame := stampOf(r.pes), r.pes
	if r.pts >= 0 && ahead(pts, r.pts) <= 0 {
		r.flaw("the PTS goes back by %d ms", ahead(r.pts, pts)/90)
	}
	r.pts, r.pes = pts, nil
	idx := inspect(M{}, "video", [][]byte{frame})["first"].(int)
	if idx/groupOf != r.slot || idx%groupOf == 0 {
		r.group()
	}
	if r.frames, r.slot = append(r.frames, frame), idx/groupOf; idx%groupOf == groupOf-1 {
		r.group()
	}
}

func (r *receiver) group() {
	if len(r.frames) > 0 {
		say(inspect(M{"t": "group", "w": r.ID, "seq": r.slot}, "video", r.frames))
	}
	r.frames = nil
}
