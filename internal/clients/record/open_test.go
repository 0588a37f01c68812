package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/clients/record/store"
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

func TestAnIndexNamesEveryCodecOfItsSpan(t *testing.T) {
	knownbug.Always(t, `the index names only the usual codec`)
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		src.set(t, "audio", "", 48_000, &codecs.Opus{ChannelCount: 2})
		src.play(t, period, r)
		if index := r.get("index.m3u8?" + settled(began)); !strings.Contains(index, "mp4a") {
			t.Errorf("the index lacks the usual codec:\n%s", index)
		} else if !strings.Contains(index, "opus") {
			t.Errorf("the index names only the usual codec:\n%s", index)
		}
	})
}

func TestARecorderThatStartsBeforeItsVolumeIsMountedSavesThere(t *testing.T) {
	knownbug.Always(t, `the volume has none of the groups`)
	synctest.Test(t, func(t *testing.T) {
		top := t.TempDir()
		open := func(name string) *rig {
			s, err := store.Open(filepath.Join(top, name), store.S3{})
			must(t, err)
			return start(t, virtual{s}, 0)
		}
		open("volume").stop()
		r, src := open("kept"), newSource(t, 0)
		src.play(t, 6*s, r)
		synctest.Wait()
		must(t, os.Rename(filepath.Join(top, "kept"), filepath.Join(top, "beneath")))
		must(t, os.Rename(filepath.Join(top, "volume"), filepath.Join(top, "kept")))
		src.play(t, time.Minute, r)
		if files, _ := filepath.Glob(filepath.Join(top, "kept", escape(news))); len(files) == 0 {
			t.Error("the volume has none of the groups")
		}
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
