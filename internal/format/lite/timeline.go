package lite

import (
	"encoding/json"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// TimelineNotice returns the NoticeTimeline for a channel.
func TimelineNotice(path string, t media.Timeline) Notice {
	// A notice has no negative numbers. The shift is zigzag-coded, and an origin just before 1970 stands for Unix time.
	shift := t.Shift.Microseconds()
	n := Notice{Kind: NoticeTimeline, Path: path, Age: t.Reached, Seq: media.Seq(shift<<1 ^ shift>>63), Frames: uint64(max(0, t.Origin)), Period: t.Idle}
	// The fields for which a notice has no place, and which older publishers ignore.
	more, _ := json.Marshal(media.Timeline{Last: t.Last, At: t.At, Seq: t.Seq, Reorder: t.Reorder, Period: t.Period, Rank: t.Rank, Breaks: t.Breaks, Encoders: t.Encoders, Slate: t.Slate, Spare: t.Spare, OwnClock: t.OwnClock, Gaps: t.Gaps, Own: t.Own})
	if n.Text = string(more); t.Live {
		n.Code = 1
	}
	return n
}

// Timeline undoes TimelineNotice.
func (m *Notice) Timeline() media.Timeline {
	shift := int64(m.Seq>>1) ^ -int64(m.Seq&1)
	t := media.Timeline{Reached: m.Age, Shift: time.Duration(shift) * time.Microsecond, Origin: int64(m.Frames), Idle: m.Period, Live: m.Code == 1}
	_ = json.Unmarshal([]byte(m.Text), &t) // an older relay sends none
	return t
}
