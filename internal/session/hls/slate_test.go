package hls

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestAnOrdinarySourceNamedSlateHasItsBitrateStated(t *testing.T) {
	var indexes []string
	for _, name := range []string{"spare", media.Slate} {
		synctest.Test(t, func(*testing.T) {
			r := carrying(name, runFrom(1, 100))
			for seq := range media.Seq(4) {
				time.Sleep(period)
				r.sendLarge(100 + seq)
			}
			_, stated, _ := strings.Cut(r.get(indexFile).Body.String(), "BANDWIDTH=")
			stated, _, _ = strings.Cut(stated, ",")
			indexes = append(indexes, stated)
		})
	}
	equal(t, indexes[1], indexes[0])
}
