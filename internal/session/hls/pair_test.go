package hls

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

var initLinks = regexp.MustCompile(`MAP:URI="([^"]+)"`)

// pictureOf changes the picture's height, as a standby may without an alarm.
func pictureOf(height int) func(*catalog.Catalog) {
	return func(c *catalog.Catalog) {
		r := c.Video.Renditions["video"]
		r.Height = height
		c.Video.Renditions["video"] = r
	}
}

// inits returns the initialization segments that a track's playlist names.
func (r *relay) inits(track string) (links []string) {
	for _, found := range initLinks.FindAllStringSubmatch(r.get(track+listSuffix).Body.String(), -1) {
		links = append(links, found[1])
	}
	return links
}

// twin returns another relay that has the same three groups as one on air, and is watched.
func (r *relay) twin(t *testing.T, change func(*catalog.Catalog)) *relay {
	t.Helper()
	other := newRelay()
	change(other.catalog)
	other.history = slices.Clone(r.history)
	for _, track := range []string{"video", "audio"} {
		equal(t, other.outlineOf(t, track), "100 101 102")
	}
	return other
}

func TestARelayThatOncePlayedAnUnlikeStandbyListsWhatTheOthersDo(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		other, lists := r.twin(t, pictureOf(720)), r.lists(t)
		for seq := media.Seq(103); seq < 140; seq++ {
			switch seq {
			case 105:
				other.recatalog(pictureOf(360))
			case 108:
				equal(t, len(other.inits("video")), 2)
				other.recatalog(pictureOf(720))
			}
			r.run(seq, seq, "video", "audio")
			other.send(seq, time.Duration(seq)*period, period, "video", "audio")
			for _, list := range lists {
				equal(t, other.outlineAt(t, list), r.outlineAt(t, list))
				equal(t, strings.Contains(other.get(list).Body.String(), "#EXT-X-DISCONTINUITY\n"), false)
			}
		}
	})
}

func TestRelaysThatPlayUnlikeSourcesAnswerForEachOthersPicture(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		other := r.twin(t, pictureOf(360))
		mine, theirs := r.inits("video")[0], other.inits("video")[0]
		equal(t, mine == theirs, false)
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() { broadcast(103, 110, r, other) })
		for asked, link := range map[*relay]string{r: theirs, other: mine} {
			w := asked.get(link)
			expect(t, w, http.StatusOK, "Cache-Control", "no-store", "X-Accel-Expires", "0")
			equal(t, w.Body.String(), asked.get(asked.inits("video")[0]).Body.String())
		}

		// Samples would be misread in another timescale, and sound has no parameters of its own.
		expect(t, r.get(strings.Replace(theirs, "_48000", "_90000", 1)), http.StatusNotFound)
		expect(t, r.get(strings.Replace(theirs, "video", "audio", 1)), http.StatusNotFound)
	})
}

func TestAnInitializationSegmentThatIsOnItsWayIsWaitedFor(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		link := r.twin(t, pictureOf(360)).inits("video")[0]
		time.Sleep(period)
		time.AfterFunc(peerWait/2, func() {
			r.recatalog(pictureOf(360))
			r.send(103, 103*period, period, "video")
		})
		expect(t, r.get(link), http.StatusOK, "Cache-Control", "public, max-age=26")
	})
}

// A player fetches a header once, so the one from before a change would misdescribe all that it plays.
func TestARelayThatIsBehindDoesNotAnswerWithTheHeaderFromBefore(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		other := r.twin(t, pictureOf(360))
		link := other.inits("video")[0]
		time.Sleep(period)
		time.AfterFunc(3*time.Second, func() {
			r.recatalog(pictureOf(360))
			r.send(103, 103*period, period, "video")
		})
		expect(t, r.get(link), http.StatusOK, "Cache-Control", "public, max-age=26")

		// One that is cut off sends the player elsewhere.
		expect(t, other.get(r.inits("video")[0]), http.StatusServiceUnavailable)
	})
}
