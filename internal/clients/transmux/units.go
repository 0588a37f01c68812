package transmux

import (
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/mpegts"
)

var errTooMany = fmt.Errorf("a feed may have %d pictures, and %d tracks in all", maxVideos, maxTracks)

// Video is a stream of pictures that come as access units.
type Video struct {
	feed  *Feed
	track *track
}

// Audio is a stream of sound that comes as blocks.
type Audio struct {
	feed       *Feed
	track      *track
	blocks     *elementary.Audio
	configured bool
}

// AddVideo adds a stream of H264 or H265, at any time. Its name goes by the number that its sender gives it, from 0.
func (f *Feed) AddVideo(number int, codec elementary.Codec) *Video {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.add(identity{video: true}, catalog.Numbered(true, number))
	t.pictures = elementary.NewVideo(f.stream(t, codec))
	return &Video{f, t}
}

// AddAudio adds a stream of sound, at any time. Its name is the one that it would have if those with lower numbers had all come
// before it, so it is the same on each connection. The languages are by number, as in ISO 639-2.
func (f *Feed) AddAudio(number int, codec elementary.Codec, languages ...string) *Audio {
	f.mu.Lock()
	defer f.mu.Unlock()
	var id identity
	var names []string
	for n := range number + 1 {
		if id = (identity{}); n < len(languages) {
			id.language = mpegts.Language(languages[n])
		}
		names = append(names, soundName(id, names))
	}
	return (&Audio{feed: f, track: f.add(id, names[number])}).In(codec)
}

// In returns a stream that supplies the same track in some codec. Opus is stereo until it says otherwise.
func (a *Audio) In(codec elementary.Codec) *Audio {
	next := &Audio{feed: a.feed, track: a.track, blocks: elementary.NewAudio(a.feed.stream(a.track, codec))}
	_ = next.SetChannels(2)
	return next
}

// SetChannels says how many channels Opus has, unless its header does. An error is as for Configure.
func (a *Audio) SetChannels(n byte) error {
	if a.configured || a.blocks.Codec != elementary.Opus {
		return nil
	}
	return a.blocks.Configure([]byte(elementary.OpusHeader(n)))
}

// LeaveOut notes a stream whose codec is not carried. That is an error if it is the feed's only picture.
func (f *Feed) LeaveOut(codec string, video bool) error {
	if video && f.lead() == nil {
		return notCarried(codec)
	}
	f.cfg.Counts.LeftOut.Add(1)
	f.cfg.Log.Warn("leaving out a stream", "stream", codec, "why", whatIsCarried)
	return nil
}

// add makes a track. If there is none to be had, the feed has failed.
func (f *Feed) add(id identity, name string) *track {
	t := f.newTrack(id, name)
	if t == nil {
		t, f.err = new(track), errTooMany
	}
	return t
}

// Write takes an access unit's NAL units. Parameter sets may come among them, or by themselves to apply from the
// next keyframe. A picture that cannot be read costs its group, and is no error.
func (v *Video) Write(pts, dts time.Duration, units [][]byte) error {
	size := 0
	for _, unit := range units {
		size += len(unit)
	}
	return v.feed.take(size, func() error {
		v.track.flows = true
		v.track.pictures.Write(elementary.Stamp{PTS: ticks(pts), DTS: ticks(dts), Valid: true}, units)
		return nil
	})
}

// Lost says that a picture has been skipped here.
func (v *Video) Lost() {
	v.feed.mu.Lock()
	defer v.feed.mu.Unlock()
	v.feed.cfg.Counts.Losses.Add(1)
	v.track.pictures.Lose()
}

// Configure takes AAC's AudioSpecificConfig or Opus's identification header, for the blocks that follow.
// An error leaves the stream as it was, and does not end the feed.
func (a *Audio) Configure(config []byte) error {
	err := a.blocks.Configure(config)
	a.configured = a.configured || err == nil
	return err
}

// Write takes a block of AAC or Opus, with no framing, or whole frames of ADTS or of another codec.
func (a *Audio) Write(pts time.Duration, block []byte) error {
	return a.feed.take(len(block), func() error {
		a.blocks.Write(ticks(pts), block)
		return nil
	})
}

// ticks converts a time to the nearest of elementary's.
func ticks(t time.Duration) int64 {
	return int64(t/time.Second)*elementary.Rate + int64((t%time.Second*elementary.Rate).Round(time.Second)/time.Second)
}
