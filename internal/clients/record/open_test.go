package record

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestABrowsersEventPlaylistOutlastsKeep(t *testing.T) {
	knownbug.Always(t, `PlaylistType:0x.*(\n.*){5}\n\s*#EXT-X-START:\S+\s+#EXT-X-MAP`)
	story(t, time.Minute, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		r.agent = browser
		p := r.player("video", since(began))
		p.reload(r)
		src.play(t, 2*time.Minute, r)
		p.reload(r)
	})
}

func TestARecorderRemovesNothingThatItsPartnerKeeps(t *testing.T) {
	knownbug.Always(t, `the first group has gone after 5m`)
	story(t, time.Hour, func(t *testing.T, m *memory, long *rig, src *source, _ time.Time) {
		short := start(t, m, time.Minute)
		src.play(t, 10*s, long, short)
		first := m.keys(groupSuffix)[0]
		if src.play(t, 5*time.Minute, long, short); m.keys(first) == nil {
			t.Error("the first group has gone after 5m")
		}
	})
}

func TestASlowUploadReplacesNoCopyThatWasListedBeforeARestart(t *testing.T) {
	knownbug.Always(t, `gap:false part:0} became \S+ \S+ \S+ \S+ \S+ gap:false`)
	story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
		uploadSlowly(t, m, a, src, began).reload(start(t, m, 0))
	})
}

// The backup has two runs. The store that began on the new disk has one, whose file the backup replaces.
func TestABackupThatIsUnpackedOverANewRecordingHidesNoneOfIt(t *testing.T) {
	knownbug.Always(t, `first=0.*: 404 this recorder has nothing`)
	story(t, 0, func(t *testing.T, backup *memory, r *rig, src *source, _ time.Time) {
		src.play(t, 6*s, r)
		src = newSource(t, 0)
		src.play(t, 6*s, r)
		r.stop()
		disk, began := newMemory(), time.Now()
		src.play(t, 6*s, start(t, disk, 0))
		all := settled(began)
		for key, data := range backup.objects {
			must(t, disk.Put(t.Context(), key, data))
		}
		r = start(t, disk, 0)
		if shape := r.shape(parse(r.get("video.list.m3u8?first=0&" + all))); shape != "mmm" {
			t.Errorf("the new disk's groups are listed as %q", shape)
		}
	})
}

// The recorder that serves can't reach a relay, and the other can't reach the store.
func TestAGapStaysWhenAPartnersBacklogDrains(t *testing.T) {
	knownbug.Always(t, `gap:true part:0} became \S+ \S+ \S+ \S+ \S+ gap:false`)
	story(t, 0, func(t *testing.T, m *memory, serving *rig, src *source, began time.Time) {
		partner := start(t, m, 0)
		src.play(t, 6*s, serving, partner)
		p := serving.player("video", since(began))
		synctest.Wait()
		m.full.Store(true)
		src.play(t, time.Minute, partner)
		p.reload(serving)
		m.full.Store(false)
		src.play(t, 10*s, partner)
		p.reload(serving)
	})
}

func TestATargetDurationOutlastsALongerPeriod(t *testing.T) {
	knownbug.Always(t, `(?s)TargetDuration:3 .*TARGETDURATION:6`)
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		p := r.player("video", since(began))
		p.reload(r)
		src = newSource(t, 0)
		src.period = 6 * s
		src.play(t, 18*s, r)
		p.reload(r)
	})
}
