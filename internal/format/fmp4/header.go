package fmp4

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
)

const (
	// stsdFields is the size of an stsd box's version, flags and count of entries.
	stsdFields = 8
	// handlerAt is where an hdlr box has the kind of its track.
	handlerAt = 8
	// trackInUse is the flags of a tkhd box that is enabled and in the movie.
	trackInUse = 3
)

var stsdPath = []string{"mdia", "minf", "stbl", "stsd"}

// ParseInit returns the audio and video tracks of an initialization segment. There is at least one.
func ParseInit(segment []byte) ([]*Track, error) {
	tracks, _, err := parseMovie(findBox(segment, "moov"))
	return tracks, err
}

// parseMovie reads a moov box's body. It also names the tracks that are neither audio nor video.
func parseMovie(moov []byte) (tracks []*Track, others []string, err error) {
	var movie mp4.Mvhd
	if err := decodeBox(findBox(moov, "mvhd"), &movie); err != nil {
		return nil, nil, fmt.Errorf("reading the MP4 header: %w", err)
	}
	extends := findBox(moov, "mvex")
	if extends == nil {
		return nil, nil, errUnfragmented
	}
	for _, b := range splitBoxes(moov) {
		if b.kind != "trak" {
			continue
		}
		stream := len(tracks) + len(others)
		handler, stsd := findBox(b.body, "mdia", "hdlr"), findBox(b.body, stsdPath...)
		entries := splitBoxes(stsd[min(stsdFields, len(stsd)):])
		if len(handler) < handlerAt+4 || len(entries) == 0 {
			return nil, nil, fmt.Errorf("stream %d of the MP4 doesn't say what it holds", stream)
		}
		kind := string(handler[handlerAt : handlerAt+4])
		if kind != "vide" && kind != "soun" {
			others = append(others, fmt.Sprintf("%d (%s in %s)", stream, kind, entries[0].kind))
			continue
		}
		t, err := parseTrack(b.body, entries, kind == "vide", movie.Timescale)
		if err == nil && slices.ContainsFunc(tracks, func(o *Track) bool { return o.ID == t.ID }) {
			err = fmt.Errorf("another has its ID, %d", t.ID)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("stream %d of the MP4: %w", stream, err)
		}
		for _, b := range splitBoxes(extends) {
			if trex := new(mp4.Trex); b.kind == "trex" && decodeBox(b.body, trex) == nil && trex.TrackID == t.ID {
				t.defaults = *trex
			}
		}
		tracks = append(tracks, t)
	}
	if len(tracks) == 0 {
		return nil, nil, errors.New("the MP4 has no video or audio")
	}
	return tracks, others, nil
}

func parseTrack(trak []byte, entries []box, video bool, movieTimescale uint32) (*Track, error) {
	t := new(Track)
	if err := errors.Join(decodeBox(findBox(trak, "tkhd"), &t.tkhd), decodeBox(findBox(trak, "mdia", "mdhd"), &t.mdhd)); err != nil {
		return nil, err
	}
	if t.ID, t.Timescale = t.tkhd.TrackID, t.mdhd.Timescale; t.Timescale == 0 {
		return nil, errors.New("its timescale is 0")
	}
	if len(entries) > 1 {
		return nil, fmt.Errorf("it has %d sample descriptions, and only one is supported", len(entries))
	}
	if t.Language = language(t.mdhd.Language); !video {
		t.Role = readRole(trak)
	}
	entry, err := t.readEntry(entries[0], video)
	if err != nil {
		return nil, err
	}
	if elst := findBox(trak, "edts", "elst"); elst != nil {
		if t.edit, err = editShift(elst, movieTimescale, t.Timescale); err != nil {
			return nil, err
		}
	}
	// The edit list is applied to the samples, and the tracks that this one refers to are not passed on with it.
	trak = rewriteBoxes(rewriteBoxes(trak, removeBox, "edts"), removeBox, "tref")
	t.trak = rewriteBoxes(trak, func(stsd []byte) []byte { return makeBox("stsd", stsd[:min(stsdFields, len(stsd))], entry) }, stsdPath...)
	return t, nil
}

// language spells an mdhd box's letters, which count from 1. It returns "" if they name none.
func language(letters [3]byte) string {
	for i, letter := range letters {
		if letter < 1 || letter > 26 {
			return ""
		}
		letters[i] += 'a' - 1
	}
	if name := string(letters[:]); name != "und" {
		return name
	}
	return ""
}

// editShift returns the ticks by which an edit list moves a track: later by the empty
// edits that it starts with, and earlier by the media that it skips.
func editShift(body []byte, movieTimescale, timescale uint32) (int64, error) {
	var list mp4.Elst
	if err := decodeBox(body, &list); err != nil {
		return 0, err
	}
	var shift int64
	for i, edit := range list.Entries {
		switch start := list.GetMediaTime(i); {
		case start == -1 && movieTimescale > 0:
			shift += rescale(int64(list.GetSegmentDuration(i)), int64(movieTimescale), int64(timescale))
		case start >= 0 && i == len(list.Entries)-1 && edit.MediaRateInteger == 1:
			shift -= start
		default:
			return 0, errors.New("its edit list has cuts or a change of speed, which a live channel cannot follow; give ffmpeg -use_editlist 0")
		}
	}
	return shift, nil
}

// Init builds an initialization segment. A track that was read from one is described as it was there.
func Init(tracks ...*Track) ([]byte, error) {
	var traks, extends []byte
	var lastID uint32
	hasSound := false
	for _, t := range tracks {
		trak, err := t.box()
		if err != nil {
			return nil, fmt.Errorf("building the MP4 header: %w", err)
		}
		if !t.Codec.IsVideo() {
			if hasSound {
				trak = rewriteBoxes(trak, notByDefault, "trak", "tkhd")
			}
			hasSound = true
		}
		traks, lastID = append(traks, trak...), max(lastID, t.ID)
		extends = append(extends, encodeBox(&mp4.Trex{TrackID: t.ID, DefaultSampleDescriptionIndex: 1})...)
	}
	movie := encodeBox(&mp4.Mvhd{Timescale: 1000, Rate: 1 << 16, Volume: 1 << 8, Matrix: [9]int32{0: 1 << 16, 4: 1 << 16, 8: 1 << 30}, NextTrackID: lastID + 1})
	brands := makeBox("ftyp", []byte("mp42\x00\x00\x00\x01mp41mp42isomiso6hlsf"))
	return append(brands, makeBox("moov", movie, traks, makeBox("mvex", extends))...), nil
}

// notByDefault returns a tkhd box that is not enabled. Players then offer its track, and start with another.
func notByDefault(body []byte) []byte {
	return makeBox("tkhd", body[:3], []byte{trackInUse &^ 1}, body[4:])
}

// box returns the track's trak box. It has no dates and no duration, so like encoders give equal bytes.
func (t *Track) box() ([]byte, error) {
	if t.trak == nil {
		return t.boxFromCodec()
	}
	tkhd := mp4.Tkhd{TrackID: t.ID, Layer: t.tkhd.Layer, AlternateGroup: t.tkhd.AlternateGroup, Volume: t.tkhd.Volume,
		Matrix: t.tkhd.Matrix, Width: t.tkhd.Width, Height: t.tkhd.Height}
	tkhd.SetFlags(trackInUse)
	trak := rewriteBoxes(t.trak, func([]byte) []byte { return encodeBox(&tkhd) }, "tkhd")
	trak = rewriteBoxes(trak, func([]byte) []byte { return encodeBox(&mp4.Mdhd{Timescale: t.Timescale, Language: t.mdhd.Language}) }, "mdia", "mdhd")
	return makeBox("trak", trak), nil
}

func (t *Track) boxFromCodec() ([]byte, error) {
	var out seekablebuffer.Buffer
	segment := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: int(t.ID), TimeScale: t.Timescale, Codec: t.Codec}}}
	if err := segment.Marshal(&out); err != nil {
		return nil, err
	}
	return makeBox("trak", findBox(out.Bytes(), "moov", "trak")), nil
}

// WithInit returns a fragment followed by the initialization segment that it needs, in a
// box that players skip. A group that starts with it can be decoded whatever a catalog says.
func WithInit(fragment, segment []byte) []byte { return append(fragment, makeBox("free", segment)...) }

// InitOf returns the initialization segment that WithInit put in a frame, or nil.
func InitOf(frame []byte) []byte {
	if segment := findBox(frame, "free"); len(segment) > 8 && bytes.Equal(segment[4:8], []byte("ftyp")) {
		return segment
	}
	return nil
}
