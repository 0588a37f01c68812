package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// TellCount tells a session that takes notices which group the highest count of a channel that it publishes has reached.
func (v *Viewer) TellCount(path string, seq media.Seq) {
	v.notify(&lite.Notice{Kind: lite.NoticeCount, Path: path, Seq: seq}, time.Time{}, time.Time{})
}
