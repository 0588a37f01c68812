package slate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/transmux"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/mpegts"
)

const (
	// maxFile is the most that is held in memory. It is 11 minutes at 3 Mbit/s.
	maxFile = 256 << 20
	// remake is the cure for most of what can be wrong with a file.
	remake = "ffmpeg -i FILE -t 60 -c:v libx264 -pix_fmt yuv420p -force_key_frames 'expr:gte(t,n_forced*2)' -c:a aac -ar 48000 -ac 2 slate.mp4"
)

// File is the pictures and sound of a slate. Any number of channels may share it.
type File struct {
	pictures, sounds []*stream
	log              *slog.Logger

	mu    sync.Mutex
	loops map[loopKey]*loop
}

// stream is one of a file's tracks.
type stream struct {
	catalog.Rendition             // as it is published
	track             *fmp4.Track // likewise
	format            string
	samples           []fmp4.Sample // on that track. Those of a picture begin with one that opens.
	step              int64         // the usual length of one
}

// Open reads an MP4 or MPEG-TS file. program chooses one of an MPEG-TS's several.
func Open(path string, program int, log *slog.Logger) (*File, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err) // without the path
	}
	defer in.Close()
	data, err := io.ReadAll(io.LimitReader(in, maxFile+1))
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxFile:
		return nil, fmt.Errorf("a slate may have %d MiB; cut it with: ffmpeg -i FILE -t 60 -c copy slate.mp4", maxFile>>20)
	case len(data) == 0:
		return nil, errors.New("the file is empty")
	}
	var samples []fmp4.Sample
	var omitted []error
	if fmp4.IsFile(data) {
		samples, omitted, err = fmp4.ReadFile(data)
	} else if samples, err = transmux.ReadFile(data, program, log); errors.Is(err, mpegts.ErrNotTS) || err != nil && !slices.Contains(data[:min(len(data), 192)], 'G') {
		err = fmt.Errorf("it is neither MP4 nor MPEG-TS; convert it with: %s, adding -loop 1 before -i for a still picture", remake)
	}
	if err != nil {
		return nil, err
	}
	f, err := NewFile(samples, log)
	if len(omitted) > 0 && (err != nil || len(f.pictures) == 0) {
		return nil, fmt.Errorf("%w; convert it with: %s", errors.Join(omitted...), remake)
	}
	for _, why := range omitted {
		log.Warn("leaving out a stream of the slate", "why", why)
	}
	return f, err
}

// NewFile returns a file of some tracks' samples.
func NewFile(samples []fmp4.Sample, log *slog.Logger) (*File, error) {
	var tracks []*fmp4.Track
	byTrack := map[*fmp4.Track][]fmp4.Sample{}
	for _, s := range samples {
		if !slices.ContainsFunc(tracks, func(t *fmp4.Track) bool { return t.ID == s.Track.ID }) {
			tracks = append(tracks, s.Track) // what follows a change of format is left out
		}
		byTrack[s.Track] = append(byTrack[s.Track], s)
	}
	f := &File{log: log, loops: map[loopKey]*loop{}}
	for _, t := range tracks {
		s, err := newStream(t, byTrack[t])
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w; convert it with: %s", err, remake)
		case t.Codec.IsVideo():
			f.pictures = append(f.pictures, s)
		default:
			f.sounds = append(f.sounds, s)
		}
	}
	if len(tracks) == 0 {
		return nil, errors.New("it has no picture or sound")
	}
	return f, nil
}

func newStream(t *fmp4.Track, samples []fmp4.Sample) (*stream, error) {
	s := &stream{track: t.As(1, catalog.VideoTimescale)}
	err := s.describe()
	if err == nil && !t.Codec.IsVideo() {
		s.track = t.As(1, uint32(cmp.Or(s.SampleRate, int(t.Timescale))))
		err = s.describe()
	} else if first := slices.IndexFunc(samples, fmp4.Sample.Opens); first >= 0 {
		samples = samples[first:]
	} else if err == nil {
		err = errors.New("its picture has no keyframe that begins a closed GOP")
	}
	if err != nil {
		return nil, err
	}
	steps := make([]int64, len(samples))
	for i, sample := range samples {
		sample = sample.On(s.track)
		s.samples, steps[i] = append(s.samples, sample), cmp.Or(sample.Decoded(), int64(sample.Duration))
	}
	slices.Sort(steps)
	const fastest = 500 // samples a second, which is more than any codec of sound has
	if s.step = steps[len(steps)/2]; s.step < int64(s.track.Timescale/fastest) || s.step == 0 {
		s.step = s.track.Ticks(40 * time.Millisecond)
	}
	return s, nil
}

func (s *stream) describe() error {
	header, err := fmp4.Init(s.track)
	if err == nil {
		s.Rendition, err = catalog.Describe(header)
		s.format = s.Format()
	}
	return err
}

// ownCatalog is for a channel whose tracks are not known. It has sound even if the file has none, since a player that
// began without would not look for the programme's.
func (f *File) ownCatalog(period time.Duration) (*catalog.Catalog, error) {
	c := new(catalog.Catalog)
	sound, err := usualSound()
	if len(f.sounds) > 0 {
		sound = f.sounds[0].track.Unlabelled() // or viewers would keep to its language when the programme has another
	}
	if err == nil {
		_, err = c.Add(sound, period)
	}
	if err == nil && len(f.pictures) > 0 {
		_, err = c.Add(f.pictures[0].track, period)
	}
	return c, err
}
