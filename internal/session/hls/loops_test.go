package hls

import (
	"net/http"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// counted asks for a file so many times on one connection, and returns how many of the answers count as load.
func (r *relay) counted(t *testing.T, file string, times int) int {
	t.Helper()
	before, size := r.sent.Load(), 0
	for range times {
		w := r.get(file)
		expect(t, w, http.StatusOK)
		size = w.Body.Len()
	}
	return int(r.sent.Load()-before) / size
}

func TestAPlaylistThatIsFetchedInALoopTakesLittleRoom(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		for _, file := range []string{indexFile, "video" + listSuffix} {
			if n := r.counted(t, file, 1000); n > 10 {
				t.Errorf("%s counted %d times", file, n)
			}
		}
	})
}

func TestTheReloadsOfACrowdOnOneConnectionAllCount(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		const players = 300
		equal(t, r.counted(t, "video.102.m4s", players), players)
		play(103, 103, "a", r)
		equal(t, r.counted(t, "video"+listSuffix, 4*players), 4*players)
	})
}

func TestASegmentThatIsFetchedInALoopTakesLittleRoom(t *testing.T) {
	knownbug.Always(t, "it counted 1000 times")
	onAir(t, func(t *testing.T, r *relay) {
		if n := r.counted(t, "video.102.m4s", 1000); n > 10 {
			t.Errorf("it counted %d times", n)
		}
	})
}
