package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestALibraryMaySubscribeOnceToHearOfAnOldEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		c.Watch(lite.NoticeTrack, lite.Terms{})
		ask := func() string {
			s := &hubtest.Stream{Client: c}
			c.TrackInfo(s, lite.TrackRequest{Path: "news", Track: "video"})
			return s.End
		}
		time.AfterFunc(time.Second, func() {
			r.Mu.Lock()
			defer r.Mu.Unlock()
			r.Sinks["video"].Signal(contract.Unavailable, "no source")
			r.Sinks["video"].(contract.Concluder).Over(time.Now().Add(-time.Minute))
		})
		// It would take longer if the track had begun anew in between.
		if first, second := ask(), ask(); first != "fin" || second != "unavailable" || time.Since(r.Start) > 4*time.Second {
			r.Errorf("its questions ended with %s and %s, after %v", first, second, time.Since(r.Start))
		}
	})
}
