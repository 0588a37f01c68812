package grouping

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Publish sends the rest of an encoder's MP4. It returns nil if the encoder
// finished, or at the first group boundary after ctx is done.
func Publish(ctx context.Context, in *fmp4.Reader, cfg Config) error {
	s, err := NewSource(ctx, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.describeHeader(in.Tracks); err != nil {
		return err
	}
	for _, stream := range in.Omitted {
		s.Log.Warn("leaving out a stream that is neither video nor audio", "stream", stream)
	}
	for {
		samples, stop := in.Next()
		if err = s.describeHeader(in.Tracks); err == nil {
			err = s.Write(samples)
		}
		switch stopped := errors.Is(err, ErrStopped); {
		case err != nil && !stopped:
			return err
		case errors.Is(stop, io.EOF):
			return s.End(true)
		case stop != nil:
			return cmp.Or(s.End(false), stop)
		case stopped:
			return nil
		}
	}
}

// describeHeader takes the tracks of an MP4's latest header, which are named by their order. A header has them all, so the catalog need not wait.
func (s *Source) describeHeader(tracks []*fmp4.Track) error {
	counts := map[bool]int{}
	for _, t := range tracks {
		video := t.Codec.IsVideo()
		if known := s.track(t.ID); known == nil || known.input != t {
			if err := s.Describe(catalog.Numbered(video, counts[video]), t); err != nil {
				return err
			}
		}
		counts[video]++
	}
	return s.list()
}
