// Package fmp4 reads fragmented MP4 as samples, and writes samples as CMAF.
package fmp4

import (
	"bytes"
	"fmt"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Track is one track of an initialization segment.
type Track struct {
	ID        uint32
	Timescale uint32
	Codec     codecs.Codec

	defaults mp4.Trex
}

// Sample is one coded picture or block of sound. Times are in its track's timescale.
type Sample struct {
	Track    *Track
	DTS      int64
	Offset   int32 // presentation time less DTS
	Duration uint32
	Key      bool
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

// rescale returns v*to/from without overflowing on timestamps in Unix time.
func rescale(v, from, to int64) int64 { return v/from*to + v%from*to/from }

// ParseInit returns the audio and video tracks of an initialization segment.
func ParseInit(segment []byte) ([]*Track, error) {
	var parsed fmp4.Init
	if err := parsed.Unmarshal(bytes.NewReader(segment)); err != nil {
		return nil, fmt.Errorf("reading the MP4 header: %w", err)
	}
	extends, err := mp4.ExtractBoxWithPayload(bytes.NewReader(segment), nil,
		mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeMvex(), mp4.BoxTypeTrex()})
	if err != nil {
		return nil, fmt.Errorf("reading the MP4 header: %w", err)
	}
	if len(extends) == 0 {
		return nil, errUnfragmented
	}
	tracks := make([]*Track, len(parsed.Tracks))
	for i, t := range parsed.Tracks {
		tracks[i] = &Track{ID: uint32(t.ID), Timescale: t.TimeScale, Codec: t.Codec}
		for _, box := range extends {
			if trex, ok := box.Payload.(*mp4.Trex); ok && trex.TrackID == tracks[i].ID {
				tracks[i].defaults = *trex
			}
		}
	}
	return tracks, nil
}

// Init builds an initialization segment.
func Init(tracks ...*Track) ([]byte, error) {
	var segment fmp4.Init
	for _, t := range tracks {
		segment.Tracks = append(segment.Tracks, &fmp4.InitTrack{ID: int(t.ID), TimeScale: t.Timescale, Codec: t.Codec})
	}
	var out seekablebuffer.Buffer
	if err := segment.Marshal(&out); err != nil {
		return nil, fmt.Errorf("building the MP4 header: %w", err)
	}
	return out.Bytes(), nil
}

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
