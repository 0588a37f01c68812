package feeds

import (
	"testing"
	"time"
)

// unlists restarts an edge, and reports whether it then lists as a gap a segment that it had listed whole.
// Only the main source has the past, and its link carries so many bits a second.
func unlists(t *testing.T, bits float64) (changed bool) {
	onAir(t, pal, usualStart, func(st *station) {
		st.viewer.excuse(0, time.Hour)
		st.viewer.watcher.Close()
		st.encoder.filler = 300 // 60 kbit/s
		edge := st.sites[2]
		edge.playlist("video.list.m3u8")
		st.backup.kill()
		st.sites[1].kill()
		st.sites[1].start()
		st.play(12 * s)
		st.backup.start()
		st.play(2300 * ms)
		before := edge.playlist("video.list.m3u8")
		edge.kill()
		edge.start()
		st.net.Change(func() {
			line := st.sites[0].host.LineTo[edge.host]
			line.Bits, line.Queue = bits, s
		})
		st.play(s)
		after := edge.playlist("video.list.m3u8")
		for i, segment := range after.Segments {
			was := after.MediaSequence + i - before.MediaSequence
			changed = changed || segment.Gap && was >= 0 && was < len(before.Segments) && !before.Segments[was].Gap
		}
	})
	return changed
}

// See journal/bugs/restarted-relay-lists-a-gap-for-a-segment.md.
func TestARelayThatRestartsListsNoGapForASegmentThatItHadListed(t *testing.T) {
	t.Parallel()
	t.Run("wide link", func(t *testing.T) {
		if unlists(t, 1e9) {
			t.Error("a segment has become a gap")
		}
	})
	t.Run("narrow link", func(t *testing.T) {
		showsIn(t, func() bool { return unlists(t, 1e6) })
	})
}
