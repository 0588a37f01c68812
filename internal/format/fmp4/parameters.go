package fmp4

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// h264Type and h265Type return the type of a NAL unit from its first byte.
func h264Type(header byte) byte { return header & 0x1f }
func h265Type(header byte) byte { return header >> 1 & 0x3f }

// unitKind is what a NAL unit is. Parameter sets are in the order in which they refer to each other.
type unitKind int

const (
	delimiterUnit unitKind = iota
	videoSet
	sequenceSet
	pictureSet
	otherUnit
)

// maxSetID is the highest id that either codec allows. It bounds the sets that are remembered.
const maxSetID = 255

func (t *Track) isH265() bool {
	_, ok := t.Codec.(*codecs.H265)
	return ok
}

func (t *Track) kindOf(unit []byte) unitKind {
	switch old, next := h264.NALUType(h264Type(unit[0])), h265.NALUType(h265Type(unit[0])); {
	case t.isH265() && next == h265.NALUType_VPS_NUT:
		return videoSet
	case t.isH265() && next == h265.NALUType_SPS_NUT, !t.isH265() && old == h264.NALUTypeSPS:
		return sequenceSet
	case t.isH265() && next == h265.NALUType_PPS_NUT, !t.isH265() && old == h264.NALUTypePPS:
		return pictureSet
	case t.isH265() && next == h265.NALUType_AUD_NUT, !t.isH265() && old == h264.NALUTypeAccessUnitDelimiter:
		return delimiterUnit
	}
	return otherUnit
}

func (t *Track) isSet(unit []byte) bool {
	kind := t.kindOf(unit)
	return kind != delimiterUnit && kind != otherUnit
}

// setID returns the id by which a parameter set replaces an earlier one of its kind, or 0 if it is damaged.
func (t *Track) setID(set []byte) uint32 {
	at := 8 // bits of header
	if t.isH265() {
		at = 16
	}
	switch kind := t.kindOf(set); {
	case len(set) <= at/8, kind == sequenceSet && len(set) <= 4: // the library would read past the end
		return 0
	case kind == videoSet:
		id, _ := bits.ReadBits(set, &at, 4)
		return uint32(id)
	case kind == sequenceSet && t.isH265():
		var sps h265.SPS
		_ = sps.Unmarshal(set)
		return uint32(sps.ID)
	case kind == sequenceSet:
		at += 24 // profile and level
	}
	id, _ := bits.ReadGolombUnsigned(set, &at)
	return min(id, maxSetID)
}

// SelfContained returns the sample with those of its track's parameter sets that it lacks, if
// it is an H.264 or H.265 keyframe. A decoder set up for one encoder can then carry on with another's groups.
func (s Sample) SelfContained() Sample {
	s, _ = s.withSets(s.Track.sets)
	return s
}

// Parameters follows the parameter sets in force in one stream of H.264 or H.265.
type Parameters struct{ sets [][]byte }

// Complete takes the stream's samples in order, and returns each keyframe with the sets in force.
func (p *Parameters) Complete(s Sample) Sample {
	s, p.sets = s.withSets(p.sets)
	return s
}

// withSets is SelfContained for the sets that are in force before s. It also returns those in force
// after it, since an encoder may send a new one only once, and in any sample.
func (s Sample) withSets(before [][]byte) (Sample, [][]byte) {
	t := s.Track
	if _, isH264 := t.Codec.(*codecs.H264); !isH264 && !t.isH265() {
		return s, nil
	}
	units := SplitUnits(s.Data)
	own := slices.DeleteFunc(slices.Clone(units), func(unit []byte) bool { return !t.isSet(unit) })
	sets := t.updateSets(before, own)
	if !s.Key || len(units) == 0 || !slices.ContainsFunc(sets, func(set []byte) bool { return !hasUnit(own, set) }) {
		return s, sets
	}
	units = slices.DeleteFunc(units, t.isSet)
	at := 0
	if len(units) > 0 && t.kindOf(units[0]) == delimiterUnit { // which has to stay first
		at = 1
	}
	s.Data = make([]byte, 0, len(s.Data)+256)
	for _, unit := range slices.Insert(units, at, sets...) {
		s.Data = append(binary.BigEndian.AppendUint32(s.Data, uint32(len(unit))), unit...)
	}
	return s, sets
}

// updateSets returns the parameter sets in force once those of a sample have followed the ones before.
func (t *Track) updateSets(before, sent [][]byte) [][]byte {
	fresh := slices.DeleteFunc(slices.Clone(sent), func(set []byte) bool { return hasUnit(before, set) })
	if len(fresh) == 0 {
		return before
	}
	has := func(sets [][]byte, kind unitKind) bool {
		return slices.ContainsFunc(sets, func(set []byte) bool { return t.kindOf(set) == kind })
	}
	sets := slices.Clone(before)
	if has(fresh, sequenceSet) && has(sent, pictureSet) {
		// The encoder has started afresh, and its other picture sets may not parse by the new sequence.
		sets = slices.DeleteFunc(sets, func(set []byte) bool { return t.kindOf(set) != videoSet && !hasUnit(sent, set) })
	}
	order := func(a, b []byte) int {
		return cmp.Or(cmp.Compare(t.kindOf(a), t.kindOf(b)), cmp.Compare(t.setID(a), t.setID(b)))
	}
	for _, set := range fresh {
		sets = append(slices.DeleteFunc(sets, func(old []byte) bool { return order(old, set) == 0 }), bytes.Clone(set))
	}
	slices.SortFunc(sets, order)
	return sets
}

func hasUnit(units [][]byte, unit []byte) bool {
	return slices.ContainsFunc(units, func(u []byte) bool { return bytes.Equal(u, unit) })
}

// SplitUnits returns the NAL units of a sample, or none if it is damaged.
func SplitUnits(data []byte) (units [][]byte) {
	for len(data) > 4 {
		end := 4 + int(binary.BigEndian.Uint32(data))
		if end > len(data) {
			return nil
		}
		if end > 4 {
			units = append(units, data[4:end])
		}
		data = data[end:]
	}
	return units
}
