package fmp4

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	fragmentAdvice = "give ffmpeg -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1"

	maxHeader   = 1 << 20            // bytes in ftyp and moov, or in a moof
	maxFragment = 2 * media.MaxGroup // bytes in an mdat
)

var errUnfragmented = errors.New("the MP4 is not fragmented; " + fragmentAdvice)

// ErrCutOff means that the input stopped without its trailer, as it does when the
// encoder is killed.
var ErrCutOff = errors.New("the input stopped without an MP4 trailer, so the encoder did not finish")

// Reader reads fragmented MP4 from a pipe.
type Reader struct {
	// Tracks are the stream's audio and video tracks. When a header is sent again, those
	// that it changes are replaced by new ones with the same IDs.
	Tracks []*Track
	// Omitted names the streams that are neither, such as subtitles and time codes.
	Omitted []string

	in       *bufio.Reader
	position int64
	timings  map[uint32]*timing  // by track ID
	sets     map[uint32][][]byte // the parameter sets in force, likewise
}

// NewReader reads the stream's header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, 64<<10)}
	start, err := r.in.Peek(8)
	if err != nil {
		return nil, fmt.Errorf("no MP4 on the input (%w); %s", err, fragmentAdvice)
	}
	if string(start[4:]) != "ftyp" {
		return nil, errors.New("the input is not MP4; " + fragmentAdvice)
	}
	for {
		kind, size, err := r.peek()
		switch {
		case err != nil:
		case kind == "mdat" || kind == "moof", kind == "moov" && size > maxHeader:
			err = errUnfragmented
		case kind == "moov":
			return r, r.readHeader(size)
		default:
			err = r.skip(size)
		}
		if err != nil {
			return nil, err
		}
	}
}

// readHeader reads a moov box, which may be the first or one that is sent again.
func (r *Reader) readHeader(size int64) error {
	header, err := r.read(nil, size, maxHeader)
	if err != nil {
		return err
	}
	tracks, omitted, err := parseMovie(findBox(header, "moov"))
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(tracks, func(t *Track) bool { return !t.PlaysInBrowsers() }); i >= 0 {
		return fmt.Errorf("the MP4 has audio (%q) that most browsers cannot play; %s", tracks[i].Entry, audioAdvice)
	}
	alike := func(a, b *Track) bool { return a.ID == b.ID && a.Codec.IsVideo() == b.Codec.IsVideo() }
	if r.Tracks != nil && !slices.EqualFunc(r.Tracks, tracks, alike) {
		return errors.New("a second MP4 header has other streams than the first; start hitless publish anew")
	}
	timings := map[uint32]*timing{}
	r.sets = map[uint32][][]byte{}
	for i, t := range tracks {
		r.sets[t.ID] = t.sets
		if timings[t.ID] = new(timing); r.Tracks != nil && reflect.DeepEqual(t, r.Tracks[i]) {
			tracks[i], timings[t.ID] = r.Tracks[i], r.timings[t.ID]
		}
	}
	r.Tracks, r.Omitted, r.timings = tracks, omitted, timings
	return nil
}

// Next returns the samples of the next fragment, each keyframe with the parameter sets in force.
// It returns io.EOF at the trailer that an encoder writes when it finishes, and ErrCutOff if there is none.
func (r *Reader) Next() ([]Sample, error) {
	var fragment []byte // from the moof on
	var start int64
	for {
		kind, size, err := r.peek()
		switch {
		case err != nil:
		case kind == "mfra":
			// Reading it spares the encoder a broken pipe. It has finished either way.
			_ = r.skip(size)
			return nil, io.EOF
		case kind == "ftyp":
			r.position = 0 // a new file, whose offsets count from here
			err = r.skip(size)
		case kind == "moov":
			err = r.readHeader(size)
		case kind == "moof":
			start = r.position
			fragment, err = r.read(nil, size, maxHeader)
		case fragment != nil:
			if fragment, err = r.read(fragment, size, maxFragment); err == nil && kind == "mdat" {
				samples, err := parseFragments(fragment, start, r.Tracks)
				for i := 0; err == nil && i < len(samples); i++ {
					id := samples[i].Track.ID
					samples[i], r.sets[id] = samples[i].takeBreak().withSets(r.sets[id])
					err = r.timings[id].repair(&samples[i])
				}
				return samples, err
			}
		case kind == "mdat":
			err = errors.New("the MP4 keeps its first samples in the header; add empty_moov to ffmpeg's -movflags")
		default:
			err = r.skip(size)
		}
		if err != nil {
			return nil, err
		}
	}
}

// peek returns the type and the whole size of the next box.
func (r *Reader) peek() (kind string, size int64, err error) {
	b, err := r.in.Peek(8)
	if err != nil {
		return "", 0, cutOff(err)
	}
	kind, size = string(b[4:]), int64(binary.BigEndian.Uint32(b))
	if size == 1 {
		if b, err = r.in.Peek(16); err != nil {
			return "", 0, cutOff(err)
		}
		size = int64(binary.BigEndian.Uint64(b[8:]))
	}
	switch {
	case size == 0 && kind == "mdat": // runs to the end of the file
		return "", 0, errUnfragmented
	case size < 8:
		return "", 0, fmt.Errorf("MP4 box %q at byte %d has a wrong size", kind, r.position)
	}
	return kind, size, nil
}

// read appends the next size bytes to b, which may grow to limit.
func (r *Reader) read(b []byte, size, limit int64) ([]byte, error) {
	if size > limit-int64(len(b)) {
		return nil, fmt.Errorf("the MP4 box at byte %d has %d bytes, over the limit of %d; %s", r.position, size, limit, fragmentAdvice)
	}
	n := len(b)
	b = slices.Grow(b, int(size))[:n+int(size)]
	_, err := io.ReadFull(r.in, b[n:])
	r.position += size
	return b, cutOff(err)
}

func (r *Reader) skip(size int64) error {
	_, err := io.CopyN(io.Discard, r.in, size)
	r.position += size
	return cutOff(err)
}

func cutOff(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrCutOff
	}
	return err
}
