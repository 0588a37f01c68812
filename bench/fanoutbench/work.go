//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	period = 2 * time.Second // of a group
	// variants is how many different groups a channel cycles through, which lets
	// nginx serve them from files written beforehand.
	variants = 16
	track    = "video"
)

// work is what every subject has to deliver. Group n of each channel runs from
// n periods after the Unix epoch, so all processes agree on it without talking.
type work struct {
	Channels  int
	Frames    int // in a group
	FrameSize int
	Line      lineSpec // on QUIC

	noise []byte
}

const noiseSlack = 1 << 16

func (w *work) init() {
	w.noise = make([]byte, w.groupSize()+noiseSlack)
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.noise)
}

func (w *work) groupSize() int { return w.Frames * w.FrameSize }

// group returns the payloads of a group's frames, end to end.
func (w *work) group(channel int, seq uint64) []byte {
	offset := (channel*variants + int(seq%variants)) % noiseSlack
	return w.noise[offset : offset+w.groupSize()]
}

func (w *work) frame(channel int, seq uint64, i int) []byte {
	return w.group(channel, seq)[i*w.FrameSize:][:w.FrameSize]
}

// emitted is when a frame leaves its source. Channels are spread over one frame
// interval, as independent encoders are.
func (w *work) emitted(channel int, seq uint64, i int) time.Time {
	interval := period / time.Duration(w.Frames)
	return began(seq).Add(time.Duration(i)*interval + interval*time.Duration(channel)/time.Duration(w.Channels))
}

// whole is when a group's last frame leaves its source.
func (w *work) whole(channel int, seq uint64) time.Time { return w.emitted(channel, seq, w.Frames-1) }

func began(seq uint64) time.Time { return time.Unix(0, int64(seq)*int64(period)) }
func currentGroup() uint64       { return uint64(time.Now().UnixNano() / int64(period)) }
func channelPath(n int) string   { return fmt.Sprintf("bench/%d", n) }
func sleepUntil(t time.Time)     { time.Sleep(time.Until(t)) }

var scratch = sync.Pool{New: func() any { return new([16 << 10]byte) }}

// errWrong is fatal to a run, unlike a group that is merely missing.
var errWrong = errors.New("wrong bytes were delivered")

// expect reads len(want) bytes and compares every one.
func expect(r io.Reader, want []byte) error {
	buf := scratch.Get().(*[16 << 10]byte)
	defer scratch.Put(buf)
	for len(want) > 0 {
		n, err := io.ReadFull(r, buf[:min(len(want), len(buf))])
		if err != nil {
			return err
		}
		if !bytes.Equal(buf[:n], want[:n]) {
			return errWrong
		}
		want = want[n:]
	}
	return nil
}
