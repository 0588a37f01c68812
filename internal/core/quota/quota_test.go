package quota_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/quota"
	"github.com/hitless/hitless/internal/format/media"
)

func TestOneOwnerLeavesRoomForOthersSources(t *testing.T) {
	for use, want := range map[float64]int{0.5: 20_000, 0.8: 64} {
		q := quota.New(0, func() float64 { return use })
		var releases []func()
		for range ingress.MaxSources {
			if release, err := q.Enrol("van"); err == nil {
				releases = append(releases, release)
			}
		}
		if len(releases) != want {
			t.Errorf("with %v of the mesh in use, one owner has %d sources, want %d", use, len(releases), want)
		}
		releases[0]()
		for _, owner := range []string{"news", "van"} {
			if _, err := q.Enrol(owner); err != nil {
				t.Errorf("%s: %v", owner, err)
			}
		}
	}
}

func TestTheOwnerWithMostLosesItsOldestFrames(t *testing.T) {
	q := quota.New(4*media.MaxFrame, nil)
	var stopped []string
	reserve := func(owner, name string) func() {
		return q.Reserve(owner, media.MaxFrame, func() { stopped = append(stopped, name) })
	}
	finish := reserve("news", "n1")
	first := reserve("van", "v1")
	for _, name := range []string{"v2", "v3", "v4", "v5"} {
		reserve("van", name)
	}
	first() // it has been stopped, so this frees nothing more
	reserve("sport", "s1")
	finish()
	reserve("news", "n2")
	if want := []string{"v1", "v2", "v3"}; !slices.Equal(stopped, want) {
		t.Errorf("stopped %v, want %v", stopped, want)
	}
}
