package e2e

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
)

// delayLine passes on a stream after a delay that may change.
type delayLine struct {
	delay  atomic.Int64
	chunks chan chunk
}

type chunk struct {
	at   time.Time
	data []byte
}

func (l *delayLine) fill(r io.Reader) {
	defer close(l.chunks)
	for buf := make([]byte, 64<<10); ; {
		n, err := r.Read(buf)
		if err != nil {
			return
		}
		l.chunks <- chunk{time.Now(), slices.Clone(buf[:n])}
	}
}

func (l *delayLine) drain(w io.Writer) {
	for c := range l.chunks {
		for time.Since(c.at) < time.Duration(l.delay.Load()) {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := w.Write(c.data); err != nil {
			return
		}
	}
}

// A lone encoder falls 10 s behind, becomes the live edge, and then sends all that it has.
func TestTheBacklogOfASourceThatBecameTheLiveEdgeIsNotReplayed(t *testing.T) {
	t.Parallel()
	const late, period = 10 * time.Second, 2 * time.Second
	s := newStudio(t)
	line := &delayLine{chunks: make(chan chunk, 1<<16)}
	ffmpeg, publish := ffmpegtest.Command(t, testCard+encode+"-tune zerolatency "+toMP4), s.Command("publish", "--relay", s.Relay("main").URL(), "tv")
	input, err := publish.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	output, err := ffmpeg.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	s.Exec("publish", publish)
	s.Exec("ffmpeg", ffmpeg)
	go line.fill(output)
	go line.drain(input)

	video := s.groupsOf("video")
	video()
	first, start := video(), time.Now()
	// next returns how much later than the first the next group comes, for its number.
	next := func() time.Duration {
		g := video()
		return time.Since(start) - time.Duration(g.Seq-first.Seq)*period
	}
	line.delay.Store(int64(late))
	for next() < late-period {
		continue
	}
	line.delay.Store(0)
	old := 0
	for next() > period {
		old++
	}
	if old > 1 { // the group in which the burst begins has its date before the burst shows
		t.Errorf("%d groups of the backlog were replayed", old)
	}
}
