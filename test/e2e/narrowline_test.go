package e2e

import (
	"flag"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

var lineDrills = flag.Bool("lines", false, "run the drills of moves on narrow lines; they need network namespaces, /dev/net/tun and four idle cores")

func TestDrillAViewerOnAModestLineMovesInTime(t *testing.T) {
	if !*lineDrills {
		t.Skip("run with -lines")
	}
	for _, name := range []string{"several-tracks", "narrow-move", "lossy-move"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Sometimes(t, `P2 BREACHED\s+\d+ after pause`)
			requireHeld(t, runDrill(t, "../../scenarios/lines/"+name+".yaml"))
		})
	}
}
