package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// maxAhead bounds how much of a later hole is put down to timestamps that have run slow.
const maxAhead = 100 * time.Millisecond

// filler fills the holes in a track with silence. Browsers play decoded sound end to end,
// whatever its times, so each hole would put it further ahead of the picture.
type filler struct {
	track *fmp4.Track
	block []byte // the latest,
	end   int64  // and where it ends
	owed  int64  // time that has passed and that no block accounts for
	added int64  // as silence, up to a group's length
}

// fill returns s with the silence that belongs before it, and after it if ffmpeg has stretched it
// over a hole. It is not whole if a hole is left: one of over longest, or in a codec with no silent frame.
func (f *filler) fill(s fmp4.Sample, longest time.Duration) (blocks []fmp4.Sample, whole bool) {
	if s.Track != f.track {
		end := s.DTS
		if f.track != nil { // a hole at a change of description is still one
			end = fmp4.Sample{Track: f.track, DTS: f.end}.On(s.Track).DTS
		}
		*f = filler{track: s.Track, end: end}
	}
	f.block = s.Data
	own := s.Decoded()
	if own == 0 {
		own = int64(s.Duration)
	}
	before, wholeBefore := f.silence(f.end, s.DTS, own, longest)
	f.end = s.DTS + int64(s.Duration)
	after, wholeAfter := f.silence(s.DTS+own, f.end, own, longest)
	if !wholeAfter {
		return nil, false
	}
	if len(after) > 0 {
		s.Duration = uint32(own)
	}
	return append(append(before, s), after...), wholeBefore
}

// until returns the silence that brings the track up to a time, unless that is over longest or its codec has none.
func (f *filler) until(end, longest time.Duration) (frames []fmp4.Sample) {
	frame, length := f.track.SilentFrame(fmp4.LayoutOf(f.block))
	if length == 0 || end-f.track.Time(f.end) > longest {
		return nil
	}
	for ; f.track.Time(f.end) < end; f.end += length {
		frames = append(frames, fmp4.Sample{Track: f.track, DTS: f.end, Duration: uint32(length), Key: true, Doubted: true, Data: frame})
	}
	return frames
}

// silence returns the frames that share out the time from one timestamp to another, if a block is missing there.
func (f *filler) silence(from, to, block int64, longest time.Duration) (frames []fmp4.Sample, whole bool) {
	hole := to - from
	// Blocks that catch up after a stall show that its silence was too much, and the next stall then needs none.
	f.owed = max(f.owed+hole, -int64(f.track.Timescale)/int64(time.Second/maxAhead)-f.added)
	if min(hole, f.owed) < block*3/4 {
		return nil, true // timestamps jitter
	}
	frame, length := f.track.SilentFrame(fmp4.LayoutOf(f.block))
	if length == 0 || f.track.Time(hole) > longest {
		f.owed = 0
		return nil, false
	}
	n := min((f.owed+length/2)/length, hole/length+1)
	f.owed -= n * length
	f.added = min(f.added+n*length, int64(longest.Seconds()*float64(f.track.Timescale)))
	for i := range n {
		start, end := from+hole*i/n, from+hole*(i+1)/n
		frames = append(frames, fmp4.Sample{Track: f.track, DTS: start, Duration: uint32(end - start), Key: true, Doubted: true, Data: frame})
	}
	return frames, true
}
