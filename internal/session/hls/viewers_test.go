package hls

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

func TestEachPlayerIsCountedOnceWhicheverRenditionsItTakes(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.recatalog(func(c *catalog.Catalog) { c.Video.Renditions["video1"] = c.Video.Renditions["video"] })
		r.outlineOf(t, "video1")
		equal(t, len(r.Viewers()), 0)
		watch := func(from, to media.Seq, players int) {
			for seq := from; seq <= to; seq++ {
				play(seq, seq, "a", r)
				for i := range players {
					for _, track := range []string{"audio", []string{"video", "video1"}[(i+int(seq))%2]} {
						expect(t, r.get(fmt.Sprintf("%s.%d.m4s", track, seq)), http.StatusOK)
					}
				}
			}
			equal(t, r.Viewers()["news/one"], players)
		}
		watch(103, 105, 5)
		watch(106, 111, 2)
		time.Sleep(listedTargets * period)
		equal(t, len(r.Viewers()), 0)
	})
}

func TestAPlayerThatChangesLanguageIsCountedOnce(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.recatalog(func(c *catalog.Catalog) { c.Audio.Renditions["audio1"] = c.Audio.Renditions["audio"] })
		r.outlineOf(t, "audio1")
		play(103, 104, "a", r)
		for _, track := range []string{"video", "audio", "audio1"} {
			expect(t, r.get(track+".104.m4s"), http.StatusOK)
		}
		equal(t, r.Viewers()["news/one"], 1)
	})
}
