//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	period = 2 * time.Second // of a group
	// variants is how many different groups a channel cycles through, which lets
	// nginx serve them from files written beforehand.
	variants = 16
)

// work is what every subject has to deliver. Group n of each channel runs from
// n periods after the Unix epoch, so all processes agree on it without talking.
type work struct {
	Channels  int
	Tracks    int // of each channel: the first so many of tracks
	Frames    int // in a group
	FrameSize int
	Seed      [32]byte // of the payloads
	Line      lineSpec // on QUIC

	noise []byte
}

// tracks are a channel's picture, whose shape the flags give, its sound at 128 kbit/s, and its captions.
var tracks = []struct {
	name         string
	frames, size int
}{{name: "video"}, {"audio", 94, 340}, {"captions", 1, 60}}

// captions is their place in tracks.
const captions = 2

// track returns the work of one of a channel's tracks. That of the picture is w.
func (w *work) track(i int) *work {
	if i == 0 {
		return w
	}
	other := *w
	other.Frames, other.FrameSize, other.noise = tracks[i].frames, tracks[i].size, w.noise[i*noiseSlack:]
	return &other
}

// watched returns a function that gives each viewer's channel. Every channel has one viewer. Of the
// others 40% watch the first, and the rest follow Zipf's law with an exponent of 0.8, as in the drills.
func (w *work) watched() func(viewer int) int {
	const hot, zipf = 0.4, 0.8
	upTo := make([]float64, w.Channels)
	for rank := 1; rank < w.Channels; rank++ {
		upTo[rank] = upTo[rank-1] + math.Pow(float64(rank+1), -zipf)
	}
	return func(viewer int) int {
		if viewer < w.Channels {
			return viewer
		}
		_, place := math.Modf(float64(viewer) * math.Phi) // even over any run of viewers
		channel, _ := slices.BinarySearch(upTo, (place-hot)/(1-hot)*upTo[w.Channels-1])
		return channel
	}
}

const noiseSlack = 1 << 16

func (w *work) init() {
	w.noise = make([]byte, w.groupSize()+(len(tracks)+1)*noiseSlack)
	_, _ = rand.NewChaCha8(w.Seed).Read(w.noise)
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

// expectEvent is expect for a caption. One that was overtaken comes under a later number, and counts as missing.
func (w *work) expectEvent(r io.Reader, channel int, seq uint64) error {
	got := make([]byte, w.FrameSize)
	if _, err := io.ReadFull(r, got); err != nil || bytes.Equal(got, w.frame(channel, seq, 0)) {
		return err
	}
	for own := seq - variants/2; own < seq; own++ {
		if bytes.Equal(got, w.frame(channel, own, 0)) {
			return fmt.Errorf("event %d came as %d", own, seq)
		}
	}
	return errWrong
}
