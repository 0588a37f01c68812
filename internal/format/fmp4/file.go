package fmp4

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// maxFileSamples is over five hours of picture at 50 frames a second.
const maxFileSamples = 1 << 20

var errTables = errors.New("its index of samples is damaged, or the file is cut short; copy or export it again")

// IsFile reports whether data begins as an MP4 or a QuickTime movie does.
func IsFile(data []byte) bool {
	return len(data) >= 8 && slices.Contains([]string{"ftyp", "moov", "mdat", "wide", "free"}, string(data[4:8]))
}

// ReadFile returns the samples of a whole MP4, fragmented or not, without regard to edit lists. Each track's are in
// order, and its keyframes have their parameter sets. omitted says why any video or sound could not be read.
func ReadFile(data []byte) (samples []Sample, omitted []error, err error) {
	moov := findBox(data, "moov")
	if moov == nil {
		return nil, nil, errors.New("the MP4 has no index (moov), so its recording or download did not finish; copy or export it again")
	}
	var tracks []*Track
	for i, b := range slices.DeleteFunc(splitBoxes(moov), func(b box) bool { return b.kind != "trak" }) {
		if handler := findBox(b.body, "mdia", "hdlr"); len(handler) < handlerAt+4 || !slices.Contains([]string{"vide", "soun"}, string(handler[handlerAt:][:4])) {
			continue
		}
		trak := rewriteBoxes(rewriteBoxes(b.body, removeBox, "edts"), withoutSamples, "mdia", "minf", "stbl")
		alone := slices.Concat(makeBox("mvhd", findBox(moov, "mvhd")), makeBox("trak", trak), makeBox("mvex", findBox(moov, "mvex")))
		own, _, err := parseMovie(alone)
		if err != nil {
			omitted = append(omitted, fmt.Errorf("stream %d: %w", i, cause(err)))
			continue
		}
		listed, err := listedSamples(data, findBox(b.body, "mdia", "minf", "stbl"), own[0], maxFileSamples-len(samples))
		if err != nil {
			return nil, nil, fmt.Errorf("stream %d of the MP4: %w", i, err)
		}
		tracks, samples = append(tracks, own[0]), append(samples, listed...)
	}
	for start, rest := -1, data; len(samples) <= maxFileSamples; {
		kind, _, after := cutBox(rest)
		if kind == nil {
			break
		}
		if string(kind) == "moof" {
			start = len(data) - len(rest)
		} else if string(kind) == "mdat" && start >= 0 {
			more, err := parseFragments(data[start:len(data)-len(after)], int64(start), tracks)
			if err != nil {
				return nil, nil, err
			}
			samples, start = append(samples, more...), -1
		}
		rest = after
	}
	sets := map[*Track][][]byte{}
	for _, t := range tracks {
		sets[t] = t.sets
	}
	for i, s := range samples {
		samples[i], sets[s.Track] = s.withSets(sets[s.Track])
	}
	return samples, omitted, nil
}

// withoutSamples returns an stbl box that lists none, as an initialization segment's must.
func withoutSamples(stbl []byte) []byte {
	none := make([]byte, 12)
	return makeBox("stbl", makeBox("stsd", findBox(stbl, "stsd")), makeBox("stts", none[:8]), makeBox("stsc", none[:8]), makeBox("stsz", none), makeBox("stco", none[:8]))
}

func cause(err error) error {
	if inner := errors.Unwrap(err); inner != nil {
		return inner
	}
	return err
}

// table is the entries of a box that lists numbers of 32 bits.
type table []uint32

// tableOf reads a full box whose count follows some fields, with entries of so many numbers. One that is cut short is empty.
func tableOf(body []byte, fields, width int) (t table) {
	at := 4 + 4*fields
	if len(body) < at+4 || int64(binary.BigEndian.Uint32(body[at:]))*int64(4*width) > int64(len(body)-at-4) {
		return nil
	}
	for i := range int(binary.BigEndian.Uint32(body[at:])) * width {
		t = append(t, binary.BigEndian.Uint32(body[at+4+4*i:]))
	}
	return t
}

// next takes one from a table of counts and values. It returns 0 past the end.
func (t *table) next() uint32 {
	for ; len(*t) > 0; *t = (*t)[2:] {
		if (*t)[0] > 0 {
			(*t)[0]--
			return (*t)[1]
		}
	}
	return 0
}

// listedSamples returns those that an stbl box lists.
func listedSamples(data, stbl []byte, t *Track, room int) (samples []Sample, err error) {
	stsz := findBox(stbl, "stsz")
	if len(stsz) < 12 {
		return nil, nil
	}
	fixed, count, sizes := binary.BigEndian.Uint32(stsz[4:]), int(binary.BigEndian.Uint32(stsz[8:])), tableOf(stsz, 1, 1)
	if count > room {
		return nil, fmt.Errorf("the file has over %d samples; cut it shorter", maxFileSamples)
	}
	var chunks []uint64
	for _, offset := range tableOf(findBox(stbl, "stco"), 0, 1) {
		chunks = append(chunks, uint64(offset))
	}
	for halves := range slices.Chunk(tableOf(findBox(stbl, "co64"), 0, 2), 2) {
		chunks = append(chunks, uint64(halves[0])<<32|uint64(halves[1]))
	}
	runs, keys, allKeys := tableOf(findBox(stbl, "stsc"), 0, 3), tableOf(findBox(stbl, "stss"), 0, 1), findBox(stbl, "stss") == nil
	durations, offsets := tableOf(findBox(stbl, "stts"), 0, 2), tableOf(findBox(stbl, "ctts"), 0, 2)
	if count > 0 && (len(runs) == 0 || fixed == 0 && len(sizes) < count) {
		return nil, errTables
	}
	dts, claimed := int64(0), uint64(0)
	for i := 0; i < len(chunks) && len(samples) < count; i++ {
		for len(runs) > 3 && int(runs[3]) <= i+1 {
			runs = runs[3:]
		}
		for at, left := chunks[i], runs[1]; left > 0 && len(samples) < count; left-- {
			size := uint64(fixed)
			if fixed == 0 {
				size = uint64(sizes[len(samples)])
			}
			if claimed += size; at > uint64(len(data)) || size > uint64(len(data))-at || claimed > uint64(len(data)) {
				return nil, errTables
			}
			_, key := slices.BinarySearch(keys, uint32(len(samples)+1))
			s := Sample{Track: t, DTS: dts, Duration: durations.next(), Offset: int32(offsets.next()), Key: key || allKeys, Data: data[at : at+size]}
			samples, at, dts = append(samples, s), at+size, dts+int64(s.Duration)
		}
	}
	if len(samples) < count {
		return nil, errTables
	}
	return samples, nil
}

// Opens reports whether a decoder can take the sample after any other stream's. An open GOP's keyframe needs what came before it.
func (s Sample) Opens() bool {
	switch s.Track.Codec.(type) {
	case *codecs.H264:
		return slices.ContainsFunc(SplitUnits(s.Data), func(unit []byte) bool { return h264.NALUType(h264Type(unit[0])) == h264.NALUTypeIDR })
	case *codecs.H265:
		return slices.ContainsFunc(SplitUnits(s.Data), func(unit []byte) bool {
			kind := h265.NALUType(h265Type(unit[0]))
			return kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP
		})
	}
	return s.Key
}
