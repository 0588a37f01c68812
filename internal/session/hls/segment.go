package hls

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// header is a rendition with its initialization segment parsed.
type header struct {
	catalog.Rendition
	mp4    *fmp4.Track
	format string
	// id comes from what a decoder is set up with and how its picture is shown, not from the bytes,
	// so it is the same for both encoders of a like pair.
	id string
}

func newHeader(r catalog.Rendition) (*header, error) {
	mp4, err := r.MP4()
	if err != nil {
		return nil, err
	}
	h := &header{Rendition: r, mp4: mp4, format: r.Format()}
	sum := sha256.Sum256(append(fmt.Append(nil, h.format, r.Codec, r.Width, r.Height, mp4.ID), mp4.Display...))
	h.id = fmt.Sprintf("%x", sum[:4])
	return h, nil
}

// label names the initialization segment in its URL. Each count of a channel keeps the timescale that it began with.
// It is one word, which is what a cache set up from packaging/nginx-hls.conf lets through.
func (h *header) label() string { return fmt.Sprintf("%s_%d", h.id, h.mp4.Timescale) }

// sharesTimescale reports whether another header's label names the timescale of h.
func (h *header) sharesTimescale(label string) bool {
	return strings.HasSuffix(label, strings.TrimPrefix(h.label(), h.id))
}

func describe(init []byte) (*header, error) {
	r, err := catalog.Describe(init)
	if err != nil {
		return nil, err
	}
	return newHeader(r)
}

// segment is one entry of a playlist. Most are a group: its frames' payloads, end to end.
type segment struct {
	number   media.Seq // its media sequence number
	shift    media.Seq // how far that is ahead of the group's, modulo 2^64
	retimed  bool      // its timestamps are not the source's
	rescaled bool      // nor is their timescale, or its track's ID
	era      *era
	header   *header
	run      fmp4.Run // if its publisher states one
	source   string
	stride   media.Stride

	came            time.Time // when its group, or the one that it keeps in step with, reached this relay
	born            time.Time
	start, duration time.Duration // by the media's timestamps
	standIn         bool          // it is not this track's own media

	parts [][]byte // none for a gap
	size  int
	etag  func() string
}

func (s *segment) gap() bool           { return len(s.parts) == 0 }
func (s *segment) own() bool           { return !s.gap() && !s.standIn }
func (s *segment) end() time.Duration  { return s.start + s.duration }
func (s *segment) middle() time.Time   { return s.born.Add(s.duration / 2) }
func (s *segment) finished() time.Time { return s.born.Add(s.duration) }
func (s *segment) date() time.Time     { return s.era.origin.Add(s.start) }

// label names the segment in its URL. A relay that did not see a source restart gives its groups
// other numbers and timestamps, so a segment that this one has changed also names its group.
func (s *segment) label() string {
	switch {
	case s.rescaled:
		return fmt.Sprintf("%d-%d-%d", s.number, s.number-s.shift, s.header.mp4.Timescale)
	case s.shift == 0 && !s.retimed:
		return strconv.FormatUint(uint64(s.number), 10)
	}
	return fmt.Sprintf("%d-%d", s.number, s.number-s.shift)
}

func (s *segment) setParts(parts ...[]byte) {
	s.parts, s.size = parts, 0
	for _, p := range parts {
		s.size += len(p)
	}
	s.etag = sync.OnceValue(func() string { return etag(parts...) })
}

// prepend puts the media that comes just before a segment's own in front of it.
func (s *segment) prepend(before *segment) {
	s.born, s.start, s.duration = s.born.Add(before.start-s.start), before.start, s.end()-before.start
	s.setParts(slices.Concat(before.parts, s.parts)...)
}

func etag(parts ...[]byte) string {
	h := sha256.New()
	for _, p := range parts {
		h.Write(p)
	}
	return fmt.Sprintf(`"%x"`, h.Sum(nil)[:16])
}

// newSegment reads a group. listed is the catalog's header, for a group that brings none.
func newSegment(g *media.Group, listed *header) (*segment, error) {
	if len(g.Frames) == 0 {
		return nil, errors.New("the group is empty")
	}
	parts := make([][]byte, len(g.Frames))
	for i, f := range g.Frames {
		_, parts[i], _ = f.Split()
	}
	s := &segment{header: listed, born: g.Born, run: fmp4.RunOf(parts[0]), source: g.Source, stride: g.Stride}
	s.setParts(parts...)
	if init := fmp4.InitOf(parts[0]); init != nil && !bytes.Equal(init, listed.Container.Init) {
		var err error
		if s.header, err = describe(bytes.Clone(init)); err != nil {
			return nil, err
		}
	}
	track := s.header.mp4
	head, err := fmp4.ParseFragments(parts[0], track)
	if err != nil {
		return nil, err
	}
	tail, err := fmp4.ParseFragments(parts[len(parts)-1], track)
	if err != nil {
		return nil, err
	}
	if len(head) == 0 || len(tail) == 0 {
		return nil, errors.New("a frame has no sample")
	}
	last := tail[len(tail)-1]
	s.start, s.duration = track.Time(head[0].DTS), track.Time(last.DTS+int64(last.Duration)-head[0].DTS)
	if s.duration <= 0 || s.duration > media.MaxBudget {
		return nil, fmt.Errorf("the group lasts %v", s.duration)
	}
	return s, nil
}

func (s *segment) samples() ([]fmp4.Sample, error) {
	return fmp4.ParseFragments(slices.Concat(s.parts...), s.header.mp4)
}

// with returns a segment like s that holds these samples, of which there is at least one.
func (s *segment) with(samples []fmp4.Sample) (*segment, error) {
	fragment, err := fmp4.Fragment(uint32(s.number), samples...)
	track, last := s.header.mp4, samples[len(samples)-1]
	out := *s
	out.start = track.Time(samples[0].DTS)
	out.born, out.duration = s.born.Add(out.start-s.start), track.Time(last.DTS+int64(last.Duration))-out.start
	out.setParts(fragment)
	return &out, err
}

// retime returns s with its era's timestamps, and the ID and timescale of track. ffmpeg
// ignores discontinuities and new headers, and starves a track whose times leave the others'.
func (s *segment) retime(track *fmp4.Track) (*segment, error) {
	own := s.header.mp4
	alike := own.ID == track.ID && own.Timescale == track.Timescale
	if alike && s.era.offset == 0 {
		return new(*s), nil
	}
	samples, err := s.samples()
	if err != nil {
		return nil, err
	}
	out := *s
	out.start, out.retimed, out.rescaled = s.start+s.era.offset, true, !alike
	if !alike {
		init, err := fmp4.Init(own.As(track.ID, track.Timescale))
		if err != nil {
			return nil, err
		}
		if out.header, err = describe(init); err != nil {
			return nil, err
		}
	}
	for i, sample := range samples {
		samples[i] = sample.On(track)
		samples[i].DTS += ticks(track, s.era.offset)
	}
	return out.with(samples)
}

// split cuts a long group into one segment for each period in which it has samples,
// numbered from its own. A sample that outlasts a period is held only that long.
func (s *segment) split(period time.Duration) ([]*segment, error) {
	samples, err := s.samples()
	if err != nil {
		return nil, err
	}
	track := s.header.mp4
	// A sample that starts a hair early, as periods of sound do, belongs to the next.
	index := func(sample fmp4.Sample) int64 {
		return int64((track.Time(sample.DTS) - s.start + period/200) / period)
	}
	var pieces []*segment
	for len(samples) > 0 {
		i, n := index(samples[0]), 1
		for n < len(samples) && index(samples[n]) == i {
			n++
		}
		if last := &samples[n-1]; last.Length() > period/4 {
			last.Duration = uint32(max(1, min(int64(last.Duration), ticks(track, s.start+time.Duration(i+1)*period)-last.DTS)))
		}
		piece, err := s.with(samples[:n])
		if err != nil {
			return nil, err
		}
		if i < 0 || piece.end() > s.end() || len(pieces) > 0 && piece.start <= pieces[len(pieces)-1].start {
			return nil, errors.New("the group's timestamps are out of order")
		}
		piece.number += media.Seq(i)
		pieces, samples = append(pieces, piece), samples[n:]
	}
	return pieces, nil
}

// ticks converts a time to the nearest timestamp of a track.
func ticks(track *fmp4.Track, t time.Duration) int64 {
	scale := int64(track.Timescale)
	return int64(t/time.Second)*scale + (int64(t%time.Second)*scale+int64(time.Second/2))/int64(time.Second)
}
