package hls

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

var (
	bookmarks = regexp.MustCompile(`\?from=[\w-]+`)
	sequences = regexp.MustCompile(`MEDIA-SEQUENCE:(\d+)\n#EXT-X-DISCONTINUITY-SEQUENCE:(\d+)`)
)

// join reads the index as a new player does, and returns the URL of its video playlist.
func (r *relay) join(t *testing.T) string {
	t.Helper()
	query := bookmarks.FindString(r.get("index.m3u8").Body.String())
	if query == "" {
		t.Fatal("the index has no bookmark")
	}
	return "video" + listSuffix + query
}

// position returns a playlist's media sequence and discontinuity sequence.
func (r *relay) position(list string) [2]int {
	found := sequences.FindStringSubmatch(r.get(list).Body.String())
	return [2]int{must(strconv.Atoi(found[1])), must(strconv.Atoi(found[2]))}
}

// successor returns a relay that has only now begun to carry r's channel, with group seq.
func (r *relay) successor(seq media.Seq) *relay {
	next := newRelay()
	next.catalog = r.catalog
	play(seq, seq, "a", next)
	return next
}

// discontinuities break a relay's timeline, and return the number of the next group.
var discontinuities = map[string]func(*relay) media.Seq{
	"a restart": func(r *relay) media.Seq {
		r.signal(port.Renumbered)
		r.signal(port.Flowing)
		return 0
	},
	"another sound format": func(r *relay) media.Seq {
		r.recatalog(soundAt(44100))
		return 103
	},
}

func TestARelayThatMissedADiscontinuityNeverShowsAPlayerLowerNumbers(t *testing.T) {
	for name, change := range discontinuities {
		t.Run(name, func(t *testing.T) {
			watched(t, func(t *testing.T, r *relay) {
				before := r.join(t)
				seq := change(r)
				r.run(seq, seq+7, "video", "audio")
				after := r.join(t)
				next, other := r.successor(seq+8), r.successor(seq+9)
				play(seq+9, seq+9, "a", next)
				for _, list := range []string{before, after} {
					equal(t, r.position(list), r.position("video"+listSuffix))
					equal(t, next.position(list), [2]int{int(seq) + 8 + numberLeap, eraLeap})
					equal(t, other.position(list), [2]int{int(seq) + 9 + numberLeap, eraLeap})
					expect(t, next.get(list), http.StatusOK, "Cache-Control", "private, max-age=1")
				}
				// Its own players are not affected, until they come to the relay that counted on.
				own := next.join(t)
				equal(t, next.position(own), [2]int{int(seq) + 8, 0})
				equal(t, other.position(own), [2]int{int(seq) + 9, 0})
				equal(t, r.position(own)[0] > numberLeap, true)
			})
		})
	}
}

func TestAPlayerLeapsFurtherAfterASecondRestart(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		list := r.join(t)
		equal(t, r.successor(0).position(list), [2]int{numberLeap, eraLeap})
		time.Sleep(time.Hour)
		equal(t, r.successor(0).position(list), [2]int{numberLeap + hourLeap, 2 * eraLeap})
	})
}

func TestWithoutADiscontinuityABookmarkChangesNothing(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		list := r.join(t)
		r.run(103, 105, "video", "audio")
		equal(t, r.join(t), list)

		// In a day, the encoder's clock has lost 10 s.
		const day = 24 * time.Hour
		time.Sleep(day + 10*time.Second)
		seq := 106 + media.Seq(day/period)
		next := r.successor(seq)
		for _, list := range []string{list, "video" + listSuffix + "?from=nonsense"} {
			equal(t, next.position(list), [2]int{int(seq), 0})
			expect(t, next.get(list), http.StatusOK, "Cache-Control", "public, max-age=1")
		}
	})
}
