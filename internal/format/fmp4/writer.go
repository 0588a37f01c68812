package fmp4

import (
	"fmt"
	"io"
	"reflect"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	// maxOverlap is more than B-frames can make one encoder's decode times overlap another's.
	maxOverlap = time.Second
	// maxGap is the longest outage that is left in the movie. A player waits such a gap out.
	maxGap = time.Minute
)

// Writer joins the groups of several CMAF tracks into one fragmented MP4, whichever
// encoders they come from.
//
// ffmpeg and the players built on it read only a stream's first header. So the Writer keeps
// to that header wherever the samples can carry what has changed: video has its parameter sets,
// and AAC is given ADTS headers. Only another codec takes a new header.
//
// Times are kept, until they go back or leap ahead. The movie then goes on from its end.
type Writer struct {
	out       io.Writer
	tracks    []*written
	fragments uint32
	end       time.Duration // of the track that is furthest on
	shift     time.Duration // added to the times of every track, so that they stay in step
}

type written struct {
	track *Track // as the latest header describes it
	next  int64  // the lowest decode time that may follow
	adts  bool   // the AAC has changed since the header; a decoder then needs telling of its return too
}

// NewWriter writes the header for tracks, whose IDs may collide.
func NewWriter(out io.Writer, tracks ...*Track) (*Writer, error) {
	w := &Writer{out: out}
	for i, t := range tracks {
		w.tracks = append(w.tracks, &written{track: t.As(uint32(i+1), t.Timescale)})
	}
	return w, w.writeHeader()
}

func (w *Writer) writeHeader() error {
	tracks := make([]*Track, len(w.tracks))
	for i, t := range w.tracks {
		tracks[i] = t.track
	}
	header, err := Init(tracks...)
	if err == nil {
		_, err = w.out.Write(header)
	}
	return err
}

// WriteGroup writes a group of the nth track as one fragment. from describes its frames.
func (w *Writer) WriteGroup(n int, from *Track, frames [][]byte) error {
	var samples []Sample
	for _, frame := range frames {
		parsed, err := ParseFragments(frame, from)
		if err != nil {
			return err
		}
		if len(parsed) == 0 {
			return fmt.Errorf("a frame has no samples of MP4 track %d", from.ID)
		}
		samples = append(samples, parsed...)
	}
	if len(samples) == 0 {
		return nil
	}
	to := w.tracks[n]
	if !carries(to.track, from) {
		// The timescale stays, since decode times must go on rising.
		to.track, to.adts = from.As(to.track.ID, to.track.Timescale), false
		if err := w.writeHeader(); err != nil {
			return err
		}
	}
	if start := from.Time(samples[0].DTS); w.fragments > 0 && (start+w.shift < to.track.Time(to.next)-maxOverlap || start+w.shift > w.end+maxGap) {
		w.shift = w.end - start
	}
	if err := to.convert(from, samples, w.shift); err != nil {
		return err
	}
	last := samples[len(samples)-1]
	w.end = max(w.end, to.track.Time(last.DTS+int64(last.Duration)))
	w.fragments++
	fragment, err := Fragment(w.fragments, samples...)
	if err == nil {
		_, err = w.out.Write(fragment)
	}
	return err
}

// carries reports whether a header can stay for samples that another describes.
func carries(header, from *Track) bool {
	if reflect.TypeOf(header.Codec) != reflect.TypeOf(from.Codec) {
		return false
	}
	_, isOpus := from.Codec.(*codecs.Opus)
	return !isOpus || reflect.DeepEqual(header.Codec, from.Codec)
}

// convert makes a group's samples the track's own.
func (to *written) convert(from *Track, samples []Sample, shift time.Duration) error {
	aac, isAAC := from.Codec.(*codecs.MPEG4Audio)
	to.adts = isAAC && (to.adts || !reflect.DeepEqual(to.track.Codec, from.Codec))
	for i := range samples {
		s := &samples[i]
		*s = s.SelfContained().On(to.track).Later(int64(shift), int64(time.Second))
		if to.adts {
			var err error
			if s.Data, err = ADTS(aac, s.Data); err != nil {
				return fmt.Errorf("describing the changed sound: %w", err)
			}
		}
		// An encoder with more B-frames than the last starts decoding earlier. Decode
		// times must rise, so they give way, and presentation times stay.
		if early := to.next - s.DTS; early > 0 {
			s.DTS, s.Offset = to.next, s.Offset-int32(early)
		}
		to.next = s.DTS + 1
		if i > 0 && s.DTS > samples[i-1].DTS {
			samples[i-1].Duration = uint32(s.DTS - samples[i-1].DTS)
		}
	}
	return nil
}
