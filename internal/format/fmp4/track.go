// Package fmp4 reads fragmented MP4 as samples, and writes samples as CMAF.
package fmp4

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/abema/go-mp4"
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

// Unlabelled returns the track with no language or role.
func (t *Track) Unlabelled() *Track {
	out := *t
	out.Language, out.Role, out.mdhd.Language = "", "", [3]byte{'u' & 0x1f, 'n' & 0x1f, 'd' & 0x1f}
	if t.trak != nil {
		out.trak = rewriteBoxes(t.trak, removeBox, "udta")
	}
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
	Lost     bool // the feed has lost pictures just before this one, or sound that no silence can stand in for
	More     bool // the next picture is known to be no keyframe
	Doubted  bool // see WithDoubt
	Data     []byte
}

// Time converts a timestamp of the track.
func (t *Track) Time(ticks int64) time.Duration {
	return time.Duration(rescale(ticks, int64(t.Timescale), int64(time.Second)))
}

// Ticks converts a time to the nearest timestamp of the track.
func (t *Track) Ticks(d time.Duration) int64 {
	scale := int64(t.Timescale)
	return int64(d/time.Second)*scale + int64(time.Duration(int64(d%time.Second)*scale).Round(time.Second)/time.Second)
}

// FromTS converts a timestamp of MPEG-TS, which may have counted on across wraps either way, to the nearest of the track's.
// Each wrap adds the same, so receivers that have counted different wraps round alike.
func (t *Track) FromTS(ticks int64) int64 {
	const bits, rate = 33, 90_000
	scale := int64(t.Timescale)
	return ticks>>bits*rescale(1<<bits, rate, scale) + (rescale(2*(ticks&(1<<bits-1)), rate, scale)+1)/2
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
	return AppendFragment(nil, number, samples...)
}

// AppendFragment appends what Fragment builds. It runs for every frame, and go-mp4's reflection took a third of a publisher's time.
func AppendFragment(b []byte, number uint32, samples ...Sample) ([]byte, error) {
	return appendFragment(b, number, samples[0], samples, true)
}

// FragmentHead returns all of a Fragment that comes before the samples' data.
func FragmentHead(number uint32, samples ...Sample) ([]byte, error) {
	return appendFragment(nil, number, samples[0], samples, false)
}

// EmptyFragment returns one that has a time and no sample.
func EmptyFragment(number uint32, track *Track, dts int64) []byte {
	b, _ := appendFragment(nil, number, Sample{Track: track, DTS: dts}, nil, false) // only a size can be too large
	return b
}

func appendFragment(b []byte, number uint32, first Sample, samples []Sample, withData bool) ([]byte, error) {
	const (
		boxHead, baseIsMoof, version1 = 8, 0x020000, 1 << 24
		mfhd, tfhd, tfdt, trunFixed   = 16, 16, 20, 20
	)
	flags, size := uint32(trunDataOffset|trunDuration|trunSize), 0
	for _, s := range samples {
		size += len(s.Data)
		flags |= pick(s.Key, 0, trunFlags) | pick(s.Offset == 0, 0, trunOffset)
	}
	trun := trunFixed + 4*(bits.OnesCount32(flags)-1)*len(samples)
	traf := boxHead + tfhd + tfdt + trun
	moof := boxHead + mfhd + traf
	if moof+boxHead+size > math.MaxInt32 {
		return nil, fmt.Errorf("an MP4 fragment cannot hold %d bytes", size)
	}
	b = slices.Grow(b, moof+boxHead+size*int(pick(withData, 1, 0)))
	put := func(fields ...uint32) {
		for _, field := range fields {
			b = binary.BigEndian.AppendUint32(b, field)
		}
	}
	open := func(kind string, size int, fields ...uint32) {
		b = append(binary.BigEndian.AppendUint32(b, uint32(size)), kind...)
		put(fields...)
	}
	open("moof", moof)
	open("mfhd", mfhd, 0, number)
	open("traf", traf)
	open("tfhd", tfhd, baseIsMoof, first.Track.ID)
	open("tfdt", tfdt, version1, uint32(first.DTS>>32), uint32(first.DTS))
	open("trun", trun, version1|flags, uint32(len(samples)), uint32(moof+boxHead))
	for _, s := range samples {
		if put(s.Duration, uint32(len(s.Data))); flags&trunFlags != 0 {
			put(pick(s.Key, 0, sampleNotSync))
		}
		if flags&trunOffset != 0 {
			put(uint32(s.Offset))
		}
	}
	if open("mdat", boxHead+size); !withData {
		return b, nil
	}
	for _, s := range samples {
		b = append(b, s.Data...)
	}
	return b, nil
}
