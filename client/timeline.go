package client

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// Timeline is where a channel's timestamps stand. It lets a source whose own times are lower number its groups
// so that they go on from the channel's. Only sources that declare a period and have a catalog count.
type Timeline struct {
	// Reached is the timestamp that the channel has now, or would have if it had gone on. It is 0 if the relay knows none.
	Reached time.Duration
	// Live says that Reached is another source's, which is on the air. Otherwise
	// it is from this relay's memory of any source, and Idle is the age of that.
	Live bool
	Idle time.Duration
	// Shift is what that source says it adds to its feed's times, and Origin the date that it gives to timestamp 0.
	Shift  time.Duration
	Origin time.Time
}

// heardTimeline is a relay's word, and when it came.
type heardTimeline struct {
	notice lite.Notice
	at     time.Time
}

// Timeline returns what a relay last said of the channel's timestamps, and false if none has spoken yet.
func (p *Publisher) Timeline() (Timeline, bool) {
	const repeated = 4 * time.Second // a relay says it again sooner
	heard := p.timeline.Load()
	if heard == nil {
		return Timeline{}, false
	}
	t, age := heard.notice.Timeline(), time.Since(heard.at)
	if t.Reached == 0 {
		return Timeline{}, true
	}
	return Timeline{Reached: t.Reached + age, Live: t.Live && age < repeated, Idle: t.Idle + age, Shift: t.Shift, Origin: time.UnixMilli(t.Origin)}, true
}
