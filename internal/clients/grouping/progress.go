package grouping

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	// When its input's times go back, ffmpeg doesn't: it dates each sample one tick after the last
	// until the input has caught up. No real sample is as short as leastStep. A second or two
	// of them is more than a glitch, and starting anew is then quicker than waiting.
	leastStep = time.Millisecond
	maxFrozen = 50
	// maxIdleGroups is how many groups' worth of a track may come without one being finished.
	// It allows for the search for the grid, and for the group on each side of that.
	maxIdleGroups = probeGroups + 3
	// headerWait is more than ffmpeg takes to analyse a feed.
	headerWait = 10 * time.Second

	restartAdvice = "run the pipeline under a supervisor that starts it again"
)

// ErrGoBack ends an input whose times go back.
var ErrGoBack = errors.New("go back")

// checkProgress refuses input that keeps coming and makes no groups. A source that stayed
// connected then would never be started again.
func (c *Cutter) checkProgress(t *track, s fmp4.Sample) error {
	dts := s.Track.Time(s.DTS)
	if !t.seen {
		return nil
	}
	if t.frozen++; dts-t.dts >= leastStep {
		t.frozen = 0
	}
	if s.DTS >= 0 { // ffmpeg counts the last minute before an MPEG-TS wrap as before 0, and that passes by itself
		t.idle += min(dts-t.dts, c.length) // a hole in the input is no media
	}
	if !c.locked && c.picturesAreOut(t) {
		t.idle = 0 // it waits for them to show the grid
	}
	switch {
	case dts < t.dts-maxReorder: // an encoder that takes over starts decoding a little before its first frame
		return fmt.Errorf("the timestamps of %s %w, from %v to %v; %s", t.name, ErrGoBack, t.dts, dts, restartAdvice)
	case t.frozen >= maxFrozen:
		return fmt.Errorf("the timestamps of %s stand still at %v, as ffmpeg's do when its feed's %w; %s", t.name, dts, ErrGoBack, restartAdvice)
	case t.idle > maxIdleGroups*c.length && !t.video && c.made > t.madeBy: // the other tracks must not go with it
		c.log.Warn("a track comes only in pieces, and makes no groups", "track", t.name)
		t.idle, t.madeBy = 0, c.made
	case t.idle > maxIdleGroups*c.length:
		return t.refuse(fmt.Errorf("%v of %s has come and made no group; %s", t.idle.Round(time.Second), t.name, restartAdvice))
	}
	return nil
}

// picturesAreOut reports whether the lead track has stopped while t goes on. That is the feed's fault, and says nothing of the encoder's settings.
func (c *Cutter) picturesAreOut(t *track) bool { return c.lead.seen && t.dts-c.lead.dts > mostTrail }

// AwaitInput waits for the input's first bytes, and says so if they are long in coming. It reports
// whether they may be MPEG-TS, which can begin anywhere, and are not the start of an MP4.
func AwaitInput(in *bufio.Reader, log *slog.Logger) (maybeTS bool) {
	warning := time.AfterFunc(headerWait, func() {
		log.Warn("the input has not begun: the feed is away, or ffmpeg is waiting for a stream that the feed lists and does not send",
			"advice", "map only the streams that flow, as with -map 0:a:u?")
	})
	defer warning.Stop()
	start, err := in.Peek(8)
	return err == nil && string(start[4:]) != "ftyp"
}

// FailWhenSilent returns a reader of in that fails once in has begun, and then brought nothing for limit.
// An ffmpeg that encodes writes nothing after its feed's times go back, so only a new one would help.
func FailWhenSilent(in io.Reader, limit time.Duration) io.Reader {
	return &watchedReader{in: in, limit: limit}
}

type watchedReader struct {
	in    io.Reader
	limit time.Duration
	begun bool
	err   error
	// A read of a pipe cannot be cancelled, so one that is given up must not hold the caller's buffer.
	buffer [64 << 10]byte
}

func (r *watchedReader) Read(p []byte) (n int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	if !r.begun {
		n, err = r.in.Read(p)
		r.begun = n > 0
		return n, err
	}
	type result struct {
		n   int
		err error
	}
	done, buffer := make(chan result, 1), r.buffer[:min(len(p), len(r.buffer))]
	go func() {
		n, err := r.in.Read(buffer)
		done <- result{n, err}
	}()
	select {
	case read := <-done:
		return copy(p, buffer[:read.n]), read.err
	case <-time.After(r.limit):
		r.err = fmt.Errorf("no input has come for %v, as happens when a feed stops, or when its times go back and an ffmpeg "+
			"that encodes it lacks -fps_mode passthrough; %s", r.limit, restartAdvice)
		return 0, r.err
	}
}
