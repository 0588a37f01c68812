package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// A playout sends ffmpeg's MPEG-TS to some receivers. It can splice the timestamps, and knows each picture that it has sent.
type playout struct {
	o      *operated
	ffmpeg *localmesh.Process
	runs   int

	mu        sync.Mutex
	receivers map[string]io.Writer
	offset    int64 // in ticks
	video     []byte
	pictures  []int // where each begins in video
}

// restart runs an encoder with a keyframe each second, whose pictures are all different.
func (p *playout) restart(options string) {
	if p.runs++; p.ffmpeg != nil {
		p.ffmpeg.Kill()
	}
	r, w, err := os.Pipe()
	p.o.check(err)
	defer w.Close()
	cmd := ffmpegtest.Command(p.o.t, fmt.Sprintf("%s -vf noise=alls=30:allf=t:all_seed=%d -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 "+
		"-b:v 800k -g 30 -sc_threshold 0 -c:a aac %s -f mpegts -flush_packets 1 -", testCard, p.runs, options))
	cmd.Stdout = w
	p.ffmpeg = p.o.Exec(fmt.Sprint("encoder", p.runs), cmd)
	go func() {
		defer r.Close()
		for datagram := make([]byte, 1316); ; p.send(datagram) {
			if _, err := io.ReadFull(r, datagram); err != nil {
				return
			}
		}
	}()
}

func (p *playout) with(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *playout) splice(by time.Duration) { p.with(func() { p.offset += by.Milliseconds() * 90 }) }

func (p *playout) send(datagram []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for packet := range slices.Chunk(datagram, 188) {
		payload := packet[4:]
		if packet[3]&0x20 != 0 {
			payload = payload[1+payload[0]:]
		}
		starts := packet[1]&0x40 != 0 && bytes.HasPrefix(payload, []byte{0, 0, 1})
		if starts {
			for t := range slices.Chunk(payload[9:9+payload[8]], 5) {
				at := p.offset + (int64(t[0]>>1&7)<<30 | int64(t[1])<<22 | int64(t[2]>>1)<<15 | int64(t[3])<<7 | int64(t[4]>>1))
				copy(t, []byte{t[0]&0xf1 | byte(at>>29&14), byte(at >> 22), byte(at>>14) | 1, byte(at >> 7), byte(at<<1) | 1})
			}
		}
		if isVideo := packet[1]&0x1f == 1 && packet[2] == 0; isVideo {
			if starts {
				p.pictures = append(p.pictures, len(p.video))
			}
			p.video = append(p.video, payload...)
		}
	}
	for _, receiver := range p.receivers {
		_, _ = receiver.Write(datagram) // the test may have killed it
	}
}

// lastPicture returns the place in the programme of the picture that some MP4 ends with.
func (p *playout) lastPicture(mp4 []byte) (n int) {
	mp4 = bytes.TrimSuffix(mp4, fmp4.WithDoubt(nil)) // as after a restart that has cut a picture
	p.with(func() {
		at := bytes.Index(p.video, mp4[len(mp4)-64:])
		if at < 0 {
			p.o.t.Errorf("a picture came that was never sent, and ends in %q", mp4[len(mp4)-64:])
		}
		n, _ = slices.BinarySearch(p.pictures, at)
	})
	return n
}
