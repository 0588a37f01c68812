package slate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// ownShift is the Run's. It puts the slate's own times ten years from any feed's, so that
// no viewer takes a real group for a repeat of the slate's, or the reverse.
const ownShift = -10 * 365 * 24 * time.Hour

// missedWithin is how long after a group's end an edge may find that it needs the slate's.
const missedWithin = 1500 * time.Millisecond

// material makes the groups of one of a channel's tracks.
type material struct {
	mp4    *fmp4.Track
	header []byte
	// fill appends the samples of a group.
	fill  func(samples []fmp4.Sample, g span) []fmp4.Sample
	sound bool
}

// pictureFor returns the file's picture for a rendition. Keyframes carry their own size and profile, so only the codec must be the same.
func (f *File) pictureFor(r catalog.Rendition, period time.Duration) (m material, err error) {
	i := slices.IndexFunc(f.pictures, func(s *stream) bool { return s.format == r.Format() })
	if i < 0 {
		return m, fmt.Errorf("the file has no picture in %s; encode it in that", r.Format())
	}
	s, l := f.pictures[i], f.loop(f.pictures[i], period)
	return material{mp4: s.track, header: s.Container.Init, fill: func(samples []fmp4.Sample, g span) []fmp4.Sample {
		pictures := l.groups[g.seq%uint64(len(l.groups))]
		start, length := s.track.Ticks(g.from), s.track.Ticks(g.to)-s.track.Ticks(g.from)
		// Players stop at a hole in either the times of decoding or those of showing, so both go on from the channel's. If the
		// file reorders its pictures further than the channel does, the first few are decoded in a hurry and the last at leisure.
		count, reorder := int64(len(pictures)), s.track.Ticks(g.reorder)
		early := max(length*int64(l.delay)/count-reorder, 0)
		decoded := func(i int) int64 {
			if i == len(pictures) {
				return start + length
			}
			turn := length * int64(i) / count
			return start + max(turn-early, turn/int64(l.delay+1))
		}
		for i, p := range pictures {
			offset := max(start+reorder+length*int64(p.rank)/count-decoded(i), 0)
			samples = append(samples, fmp4.Sample{Track: s.track, DTS: decoded(i), Duration: uint32(decoded(i+1) - decoded(i)), Offset: int32(offset), Key: i == 0, Data: p.Data})
		}
		return samples
	}}, nil
}

// soundFor returns the file's sound under a rendition's own header, which has its language. If the two differ in format, it returns silence with an error.
func (f *File) soundFor(r catalog.Rendition, period time.Duration) (m material, err error) {
	mp4, err := r.MP4()
	if err != nil {
		return m, err
	}
	silence, step := mp4.SilentFrame(nil)
	var blocks []fmp4.Sample
	if i := slices.IndexFunc(f.sounds, func(s *stream) bool { return s.format == r.Format() }); i >= 0 {
		blocks, step = f.sounds[i].samples, f.sounds[i].step
	} else if step == 0 {
		return m, fmt.Errorf("the file has no sound in %s, and no silence can be made in that; give it such a stream", r.Format())
	} else if len(f.sounds) > 0 {
		err = fmt.Errorf("the file's sound is %s and the track's is %s, so it is silent; encode it alike", f.sounds[0].format, r.Format())
	}
	// It keeps to the picture if all of that is shown, and else plays on by itself.
	length := max(int64(len(blocks)), 1) * step
	var places []time.Duration
	if len(f.pictures) > 0 && len(blocks) > 0 {
		if l := f.loop(f.pictures[0], period); l.whole {
			places = l.sounds
		}
	}
	return material{mp4: mp4, header: r.Container.Init, sound: true, fill: func(samples []fmp4.Sample, g span) []fmp4.Sample {
		from, to := mp4.Ticks(g.from+g.reorder), mp4.Ticks(g.to+g.reorder)
		place := int64(g.seq%uint64(length)) * mp4.Ticks(period) % length
		if places != nil {
			place = mp4.Ticks(places[g.seq%uint64(len(places))] - blocks[0].PTS())
		}
		for at := (from + step - 1) / step * step; at < to; at += step {
			data, into := silence, place+at-from
			if len(blocks) > 0 && (places == nil || silence == nil || into >= 0 && into < length) {
				data = blocks[max(into, 0)%length/step].Data
			}
			samples = append(samples, fmp4.Sample{Track: mp4, DTS: at, Duration: uint32(step), Key: true, Data: data})
		}
		return samples
	}}, err
}

func usualSound() (*fmp4.Track, error) {
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48_000, ChannelConfig: 2}
	return fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 48_000, Codec: &codecs.MPEG4Audio{Config: config}})
}

// track writes a material as its times come.
type track struct {
	material // has no fill while the channel lacks the track
	out      *client.Track
	scale    uint32 // of out, which cannot change

	asked    time.Duration // the timestamp at which no relay last wanted it
	seq      uint64        // the next to begin, or the one that is open
	span     span          // of the latest to begin
	samples  []fmp4.Sample
	written  int // of those
	fragment uint32
	buffer   []byte
}

// hush silences a group of sound that was all but over when it was asked for. Sound trails its picture, so viewers may have had that live.
func (t *track) hush(g grid) {
	if !t.sound || g.start(t.seq+1) > t.asked+media.MaxSkew {
		return
	}
	for i, s := range t.samples {
		if silence := s.Silenced(); silence != nil {
			t.samples[i].Data = silence
		}
	}
}

// writeUntil writes the samples that are due by a timestamp, if a relay wants them. Unless the grid goes on, it only finishes the open group.
func (t *track) writeUntil(g grid, now time.Duration, run fmp4.Run, goesOn bool) (err error) {
	if !t.out.Wanted() {
		t.asked, t.seq, t.span, t.samples, t.written = now, 0, span{}, nil, 0
		return nil
	}
	for t.fill != nil {
		if t.written == len(t.samples) {
			t.seq = max(t.seq, g.seqAt(now-g.reorder-missedWithin))
			next := g.after(t.span, t.seq)
			if next.from > now || !goesOn {
				return nil
			}
			if t.span, t.samples, t.written = next, t.fill(t.samples[:0], next), 0; len(t.samples) == 0 {
				return fmt.Errorf("groups of %v are too short for a block of sound", g.period)
			}
			t.hush(g)
		}
		s := t.samples[t.written]
		if s.Track.Time(s.DTS) > now {
			return nil
		}
		t.fragment++
		if t.buffer, err = fmp4.AppendFragment(t.buffer[:0], t.fragment, s); err != nil {
			return err
		}
		if t.written == 0 {
			t.buffer = fmp4.WithInit(fmp4.WithRun(t.buffer, run), t.header)
			t.out.Made(s.Track.Ticks(now), time.Now())
			err = t.out.Begin(t.seq)
		}
		err = errors.Join(err, t.out.Write(s.DTS, t.buffer))
		if t.written++; t.written == len(t.samples) {
			err = errors.Join(err, t.out.Finish())
			t.seq++
		}
		if err != nil {
			return err
		}
	}
	return nil
}
