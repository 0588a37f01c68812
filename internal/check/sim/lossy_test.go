package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestLostPacketsCutNoGroup(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `P5 at .*(a group was cut|the source changed)`)
	const seed = 1130001354
	if r, err := Run("seed", Declaring(Lossy(Random(seed), seed)).String(), nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
