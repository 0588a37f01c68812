package lite

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// TakesTiming is the Text of a relay's first NoticeClock if a publisher may extend its messages with
// declarations and births. They follow moq-lite's own fields, which any other server would refuse.
const TakesTiming = "timing"

// Birth is when a group began: Age before the relay's clock read Now. The zero value says nothing.
type Birth struct{ Now, Age time.Duration }

func appendBirth(b []byte, m Birth) []byte {
	if m == (Birth{}) {
		return b
	}
	return appendDuration(appendDuration(b, m.Now, time.Microsecond), m.Age, time.Microsecond)
}

func (f *fields) birth() Birth {
	if len(f.b) == 0 {
		return Birth{}
	}
	return Birth{Now: f.duration(time.Microsecond), Age: f.duration(time.Microsecond)}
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
