package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// dropEnds has the receiver's encoder leave out the last pictures of six groups in a row, from 24 s on.
func (r *receiver) dropEnds(last time.Duration) {
	r.loses = func(sample *fmp4.Sample) bool {
		at := sample.PTS() - usualStart
		return sample.Track.Codec.IsVideo() && at >= 24*s && at < 36*s && at%(2*s) >= 2*s-last
	}
}

func TestALoneEncodersDroppedFramesCostNoOthers(t *testing.T) {
	each(t, []time.Duration{80 * ms, 600 * ms, 1600 * ms}, func(st *station, last time.Duration) {
		st.backup.kill()
		st.main.dropEnds(last)
		for end := 26 * s; end <= 36*s; end += 2 * s {
			st.viewer.excuseTrack("video", end-last, end)
		}
		st.play(30 * s)
	})
}

func TestDroppedFramesComeFromThePartner(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		st.main.dropEnds(600 * ms)
		st.wantEverythingAfter(20 * s)
	})
}
