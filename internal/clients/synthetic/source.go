package synthetic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The track that a synthetic channel has, and its timestamps: Unix microseconds.
const (
	Track     = "video"
	Timescale = 1_000_000
)

// Writer takes groups; a *client.Track is one.
type Writer interface {
	Begin(seq uint64) error
	Write(timestamp int64, payload []byte) error
	Finish() error
}

// Source emits groups that are numbered and timed by Unix time, so that any two
// with the same Group form a pair.
type Source struct {
	Name    string
	Group   time.Duration
	Frames  int // in a group
	Bitrate int // bits a second
}

// Validate reports settings that no relay would accept.
func (s Source) Validate() error {
	switch {
	case s.Group < time.Millisecond || s.Group > media.MaxBudget:
		return fmt.Errorf("a group must last between 1ms and %v", media.MaxBudget)
	case s.Frames < 1 || s.Frames > media.MaxGroupFrames:
		return fmt.Errorf("a group must have between 1 and %d frames, not %d", media.MaxGroupFrames, s.Frames)
	case s.Bitrate < 0:
		return errors.New("the bitrate must not be negative")
	case s.frameSize() > min(media.MaxFrame, media.MaxGroup/s.Frames-16):
		return fmt.Errorf("the bitrate is too high: a frame may have %d bytes and a group %d", media.MaxFrame, media.MaxGroup)
	}
	return nil
}

func (s Source) frameSize() int {
	return int(float64(s.Bitrate) / 8 * s.Group.Seconds() / float64(s.Frames))
}

// Run writes groups in real time until w fails, or until the first boundary after
// ctx is done. It starts with the group in progress, whole, so that a viewer need
// not wait for the next.
func (s Source) Run(ctx context.Context, w Writer) error {
	if err := s.Validate(); err != nil {
		return err
	}
	// The wall clock is read once. A later step of it must not disturb the pace.
	start := time.Now()
	origin := time.Duration(start.UnixNano())
	for seq := int64(origin / s.Group); ; seq++ {
		for i := range s.Frames {
			at := time.Duration(seq)*s.Group + s.Group*time.Duration(i)/time.Duration(s.Frames)
			if i == 0 && ctx.Err() != nil {
				return ctx.Err()
			}
			time.Sleep(at - origin - time.Since(start))
			if err := s.emit(w, Label{s.Name, uint64(seq), i, s.Frames}, at); err != nil {
				return err
			}
		}
	}
}

func (s Source) emit(w Writer, l Label, at time.Duration) error {
	if l.Frame == 0 {
		if err := w.Begin(l.Group); err != nil {
			return err
		}
	}
	if err := w.Write(at.Microseconds(), l.Payload(s.frameSize())); err != nil {
		return err
	}
	if l.Frame == l.Frames-1 {
		return w.Finish()
	}
	return nil
}
