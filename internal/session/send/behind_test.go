package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAViewerIsToldOnceOfEachWordThatALinkIsTooSlow(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		sink := r.Sink("video")
		hubtest.Play(sink, 1, 2)
		sink.(contract.Warnable).Behind("a>b")
		hubtest.Sleep(100 * time.Millisecond)
		hubtest.Play(sink, 3, 4)
		told := slices.DeleteFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind != lite.NoticeBehind })
		if len(told) != 1 || told[0].Text != "a>b" || told[0].Track != "video" {
			t.Errorf("it was told %+v", told)
		}
	})
}
