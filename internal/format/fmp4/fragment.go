package fmp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"

	"github.com/hitless/hitless/internal/format/media"
)

// Flags of a trun box, and of a sample (ISO/IEC 14496-12, 8.8.8 and 8.8.3).
const (
	trunDataOffset = 0x001
	trunFirstFlags = 0x004
	trunDuration   = 0x100
	trunSize       = 0x200
	trunFlags      = 0x400
	trunOffset     = 0x800

	sampleNotSync = 1 << 16
)

// ParseFragments returns the samples in moof and mdat boxes, such as a frame of a
// CMAF track. They point into data. Samples of other tracks are left out.
func ParseFragments(data []byte, tracks ...*Track) ([]Sample, error) {
	return parseFragments(data, 0, tracks)
}

// parseFragments is ParseFragments for data that lies at position in its file.
func parseFragments(data []byte, position int64, tracks []*Track) ([]Sample, error) {
	p := fragmentParser{data: data, position: position, tracks: tracks}
	if _, err := mp4.ReadBoxStructure(bytes.NewReader(data), p.visit); err != nil {
		return nil, fmt.Errorf("reading an MP4 fragment: %w", err)
	}
	return p.samples, nil
}

type fragmentParser struct {
	data     []byte
	position int64
	tracks   []*Track
	samples  []Sample
	claimed  int64 // bytes in all samples so far

	moof   int64 // offset of the current moof in data
	base   int64 // what the current traf's offsets count from
	cursor int64 // where the last sample ended
	header *mp4.Tfhd
	dts    int64
	timed  bool // the current traf has had its tfdt
}

func (p *fragmentParser) visit(h *mp4.ReadHandle) (any, error) {
	info := h.BoxInfo
	if info.Size < info.HeaderSize || info.Size > uint64(len(p.data))-info.Offset {
		return nil, fmt.Errorf("box %q has a wrong size", info.Type)
	}
	switch depth := len(h.Path); {
	case depth == 1 && info.Type == mp4.BoxTypeMoof():
		p.moof, p.cursor = int64(info.Offset), int64(info.Offset)
		return h.Expand()
	case depth == 2 && info.Type == mp4.BoxTypeTraf():
		p.header, p.timed = nil, false
		return h.Expand()
	case depth != 3:
		return nil, nil
	case info.Type == mp4.BoxTypeTrun():
		// The library allocates for the count before it reads the entries.
		body := p.data[info.Offset+info.HeaderSize : info.Offset+info.Size]
		if len(body) < 8 || len(p.samples)+int(binary.BigEndian.Uint32(body[4:])) > 4*media.MaxGroupFrames {
			return nil, errors.New("a track run is cut short or has too many samples")
		}
	case info.Type != mp4.BoxTypeTfhd() && info.Type != mp4.BoxTypeTfdt():
		return nil, nil
	}
	box, _, err := h.ReadPayload()
	if err != nil {
		return nil, err
	}
	switch box := box.(type) {
	case *mp4.Tfhd:
		p.header, p.base = box, p.cursor
		if box.CheckFlag(mp4.TfhdBaseDataOffsetPresent) {
			p.base = int64(box.BaseDataOffset) - p.position
		} else if box.CheckFlag(mp4.TfhdDefaultBaseIsMoof) {
			p.base = p.moof
		}
		p.cursor = p.base
	case *mp4.Tfdt:
		p.dts, p.timed = int64(box.GetBaseMediaDecodeTime()), true
	case *mp4.Trun:
		return nil, p.run(box)
	}
	return nil, nil
}

func (p *fragmentParser) run(trun *mp4.Trun) error {
	if p.header == nil || !p.timed {
		return errors.New("it has no decode time (tfdt); use ffmpeg's -f mp4, not ismv")
	}
	var track *Track
	var trex mp4.Trex
	if i := slices.IndexFunc(p.tracks, func(t *Track) bool { return t.ID == p.header.TrackID }); i >= 0 {
		track, trex = p.tracks[i], p.tracks[i].defaults
	}
	duration := pick(p.header.CheckFlag(mp4.TfhdDefaultSampleDurationPresent), p.header.DefaultSampleDuration, trex.DefaultSampleDuration)
	size := pick(p.header.CheckFlag(mp4.TfhdDefaultSampleSizePresent), p.header.DefaultSampleSize, trex.DefaultSampleSize)
	flags := pick(p.header.CheckFlag(mp4.TfhdDefaultSampleFlagsPresent), p.header.DefaultSampleFlags, trex.DefaultSampleFlags)
	if trun.CheckFlag(trunDataOffset) {
		p.cursor = p.base + int64(trun.DataOffset)
	}
	for i, e := range trun.Entries {
		end := p.cursor + int64(pick(trun.CheckFlag(trunSize), e.SampleSize, size))
		if p.cursor < 0 || end < p.cursor || end > int64(len(p.data)) {
			return errors.New("a sample lies outside its fragment")
		}
		if p.claimed += end - p.cursor; p.claimed > int64(len(p.data)) {
			return errors.New("its samples share their bytes")
		}
		own := pick(trun.CheckFlag(trunFlags), e.SampleFlags, flags)
		s := Sample{
			Track:    track,
			DTS:      p.dts,
			Offset:   int32(trun.GetSampleCompositionTimeOffset(i)),
			Duration: pick(trun.CheckFlag(trunDuration), e.SampleDuration, duration),
			Key:      pick(i == 0 && trun.CheckFlag(trunFirstFlags), trun.FirstSampleFlags, own)&sampleNotSync == 0,
			Data:     p.data[p.cursor:end],
		}
		p.cursor, p.dts = end, p.dts+int64(s.Duration)
		if track != nil {
			s.DTS += track.edit
			p.samples = append(p.samples, s)
		}
	}
	return nil
}

func pick(present bool, value, fallback uint32) uint32 {
	if present {
		return value
	}
	return fallback
}
