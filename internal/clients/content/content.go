// Package content judges whether a group of pictures or sound is black, frozen or silent, or clearly is not.
// It decodes no picture. journal/blank-sources.md has how its thresholds were found.
package content

import (
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Judge follows one track. Its zero value is ready.
type Judge struct {
	track *fmp4.Track
	sense sense // nil for a codec that is not judged
	looks media.Looks
}

type sense interface {
	add(s fmp4.Sample)
	// end judges the samples since it was last called. The quantiser is that at which a picture was found so.
	end() (c media.Content, qp uint8)
}

func senseOf(t *fmp4.Track) sense {
	switch c := t.Codec.(type) {
	case *codecs.H264:
		return newPicture(t, newAVC())
	case *codecs.H265:
		return newPicture(t, newHEVC())
	case *codecs.MPEG4Audio:
		return &sound{hear: hearAAC}
	case *codecs.Opus:
		if c.ChannelCount <= 2 {
			return &sound{hear: opusEar()}
		}
	}
	return nil
}

// Add takes the next sample of the open group.
func (j *Judge) Add(s fmp4.Sample) {
	if s.Track != j.track {
		j.track, j.sense = s.Track, senseOf(s.Track)
	}
	if j.sense == nil {
		return
	}
	// The parsers are other people's, and one process may carry hundreds of feeds.
	defer func() {
		if recover() != nil {
			*j = Judge{}
		}
	}()
	j.sense.add(s)
}

// Still reports whether the latest sample is a picture that repeats the one before.
func (j *Judge) Still() bool {
	p, ok := j.sense.(*picture)
	return ok && len(p.frames) > 0 && p.frames[len(p.frames)-1].still()
}

// End closes the open group, and returns the track's look.
func (j *Judge) End() media.Look {
	if j.sense == nil {
		return media.Look{}
	}
	return j.looks.Add(j.sense.end())
}
