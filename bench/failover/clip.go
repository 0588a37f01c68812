package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	frameRate   = 30
	groupFrames = 60
	groupLength = groupFrames * time.Second / frameRate
)

// A clip is the video that both sources send.
type clip struct {
	track  *fmp4.Track
	frames []fmp4.Sample
}

func encodeClip(ctx context.Context) (*clip, error) {
	data, err := exec.CommandContext(ctx, "ffmpeg", "-v", "error",
		"-f", "lavfi", "-i", "testsrc2=size=640x360:rate="+strconv.Itoa(frameRate),
		"-frames:v", strconv.Itoa(totalGroups*groupFrames+frameRate),
		"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-b:v", "3M", "-threads", "2",
		"-g", strconv.Itoa(groupFrames), "-sc_threshold", "0",
		"-f", "mp4", "-movflags", "empty_moov+default_base_moof+frag_every_frame", "-").Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg: %w", err)
	}
	r, err := fmp4.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	c := &clip{track: r.Tracks[0]}
	for {
		samples, err := r.Next()
		if errors.Is(err, io.EOF) {
			return c, nil
		} else if err != nil {
			return nil, err
		}
		c.frames = append(c.frames, samples...)
	}
}

func frameTime(index int) time.Duration { return time.Duration(index) * time.Second / frameRate }

// play writes the clip in real time from start, until ctx ends or a write fails.
func (c *clip) play(ctx context.Context, out io.Writer, source byte, start time.Time) error {
	data, err := fmp4.Init(c.track)
	for i := 0; err == nil; i++ {
		if _, err := out.Write(data); err != nil || i == len(c.frames) || !sleepUntil(ctx, start.Add(frameTime(i))) {
			break // a fault has ended this source, or the trial is over
		}
		s := c.frames[i]
		s.Data = slices.Concat(s.Data, []byte{0, 0, 0, 1 + tagSize, fillerUnit, source})
		s.Data = binary.BigEndian.AppendUint32(s.Data, uint32(i))
		data, err = fmp4.Fragment(uint32(i+1), s)
	}
	return err
}

// Each frame ends with an H.264 filler unit that holds its source and its index.
const (
	fillerUnit = 12
	tagSize    = 5
)

func readTag(s fmp4.Sample) (source byte, index int) {
	tag := s.Data[len(s.Data)-tagSize:]
	return tag[0], int(binary.BigEndian.Uint32(tag[1:]))
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}
