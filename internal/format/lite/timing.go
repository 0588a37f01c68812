package lite

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// TakesTiming is the Text of a relay's first NoticeClock if a publisher may extend its messages with
// declarations and births. They follow moq-lite's own fields, which any other server would refuse.
// They are QUIC varints, with times in µs:
//
//	track info         the period, the frames or 0, and a byte that is 1 if only whole groups are finished
//	repeated announce  a track's name and the same three; catalog.json with none says that a catalog will come
//	group header       the relay's clock, the time since the group's first frame was due, and any cover
const TakesTiming = "timing"

// TakesCover is the Track of that notice if a birth may have a cover.
const TakesCover = "cover"

// TakesHolds is the Path of that notice if a publisher may send a ReplyHeld.
const TakesHolds = NoticePath + "/holds"

// Birth is when a group began: Age before the relay's clock read Now. The zero value says nothing.
type Birth struct {
	Now, Age time.Duration
	Cover    time.Duration // the most by which that followed the start of the time that the group covers; 0 if not said
}

func appendBirth(b []byte, m Birth) []byte {
	if m == (Birth{}) {
		return b
	}
	if b = appendDuration(appendDuration(b, m.Now, time.Microsecond), m.Age, time.Microsecond); m.Cover > 0 {
		b = appendDuration(b, m.Cover, time.Microsecond)
	}
	return b
}

func (f *fields) birth() Birth {
	if len(f.b) == 0 {
		return Birth{}
	}
	m := Birth{Now: f.duration(time.Microsecond), Age: f.duration(time.Microsecond)}
	if len(f.b) > 0 {
		m.Cover = f.duration(time.Microsecond)
	}
	return m
}

func appendDeclaration(b []byte, d media.Declaration) []byte {
	if d == (media.Declaration{}) {
		return b
	}
	return appendBool(appendUint(appendDuration(b, d.Period, time.Microsecond), uint64(d.Frames)), d.Whole)
}

func (f *fields) declaration() media.Declaration {
	if len(f.b) == 0 {
		return media.Declaration{}
	}
	d := media.Declaration{Period: f.duration(time.Microsecond), Frames: int(min(f.uint(), media.MaxGroupFrames+1)), Whole: f.bool()}
	if err := d.Validate(); err != nil {
		f.fail("%v", err)
	}
	return d
}
