package lite

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// TimelineNotice returns the NoticeTimeline for a channel.
func TimelineNotice(path string, t media.Timeline) Notice {
	// The origin of timestamps in Unix time can be just before 1970, and a notice has no negative numbers.
	n := Notice{Kind: NoticeTimeline, Path: path, Age: t.Reached, Seq: media.Seq(t.Shift / time.Microsecond), Frames: uint64(max(0, t.Origin)), Period: t.Idle}
	if t.Live {
		n.Code = 1
	}
	return n
}

// Timeline undoes TimelineNotice.
func (m *Notice) Timeline() media.Timeline {
	return media.Timeline{Reached: m.Age, Shift: time.Duration(m.Seq) * time.Microsecond, Origin: int64(m.Frames), Idle: m.Period, Live: m.Code == 1}
}
