// Package fmp4 reads fragmented MP4 as samples, and writes samples as CMAF.
package fmp4

import (
	"fmt"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Track is one track of an initialization segment. One that is made in code needs
// only the first three fields; ParseInit sets the rest.
type Track struct {
	ID        uint32
	Timescale uint32
	Codec     codecs.Codec // of several parameter sets it has the first, and it may have none

	Entry         string // the type of the sample entry, such as "avc3"
	Config        []byte // the decoder configuration: an avcC, hvcC, av1C or dOps box's body, or AAC's own
	Width, Height int
	Display       string // what is unusual about how the picture is shown: its shape, rotation or colours
	Language      string // as in ISO 639-2, or ""
	Role          string // of sound: "" for the programme's own, or one such as AudioDescription
	Bitrate       int64  // that the encoder declares, or 0

	trak     []byte // the body of the encoder's own box
	tkhd     mp4.Tkhd
	mdhd     mp4.Mdhd
	defaults mp4.Trex
	sets     [][]byte // H.264 or H.265 parameter sets
	edit     int64    // what the edit list adds to the times in fragments
}

// As returns the track under another ID and timescale, for samples that Fragment writes.
func (t *Track) As(id, timescale uint32) *Track {
	out := *t
	out.ID, out.Timescale, out.defaults, out.edit = id, timescale, mp4.Trex{}, 0
	return &out
}

// Sample is one coded picture or block of sound. Times are in its track's timescale.
type Sample struct {
	Track    *Track
	DTS      int64
	Offset   int32 // presentation time less DTS
	Duration uint32
	Key      bool
	Break    bool // the feed may have lost what follows; see BreakUnit
	Lost     bool // the feed has lost pictures just before this one
	Data     []byte
}

// Time converts a timestamp of the track.
func (t *Track) Time(ticks int64) time.Duration {
	return time.Duration(rescale(ticks, int64(t.Timescale), int64(time.Second)))
}

// PTS returns the sample's presentation time.
func (s Sample) PTS() time.Duration { return s.Track.Time(s.DTS + int64(s.Offset)) }

// Length returns how long the sample lasts.
func (s Sample) Length() time.Duration { return s.Track.Time(int64(s.Duration)) }

// On returns the sample as one of another track, in that track's timescale.
func (s Sample) On(t *Track) Sample {
	from, to := int64(s.Track.Timescale), int64(t.Timescale)
	dts := rescale(s.DTS, from, to)
	s.Offset = int32(rescale(s.DTS+int64(s.Offset), from, to) - dts)
	s.Duration = uint32(rescale(s.DTS+int64(s.Duration), from, to) - dts)
	s.Track, s.DTS = t, dts
	return s
}

// Later returns the sample moved on by ticks of another timescale.
func (s Sample) Later(ticks, timescale int64) Sample {
	s.DTS += rescale(ticks, timescale, int64(s.Track.Timescale))
	return s
}

// rescale returns v*to/from without overflowing on timestamps in Unix time.
func rescale(v, from, to int64) int64 { return v/from*to + v%from*to/from }

// Fragment builds a moof and its mdat from consecutive samples of one track.
func Fragment(number uint32, samples ...Sample) ([]byte, error) {
	run := &fmp4.PartTrack{ID: int(samples[0].Track.ID), BaseTime: uint64(samples[0].DTS)}
	size := 128 // room for the boxes
	for _, s := range samples {
		size += 16 + len(s.Data)
		run.Samples = append(run.Samples, &fmp4.Sample{
			Duration: s.Duration, PTSOffset: s.Offset, IsNonSyncSample: !s.Key, Payload: s.Data,
		})
	}
	var out seekablebuffer.Buffer
	out.Grow(size)
	if err := (fmp4.Part{SequenceNumber: number, Tracks: []*fmp4.PartTrack{run}}).Marshal(&out); err != nil {
		return nil, fmt.Errorf("building an MP4 fragment: %w", err)
	}
	return out.Bytes(), nil
}
