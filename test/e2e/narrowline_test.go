package e2e

import (
	"flag"
	"testing"
)

var lineDrills = flag.Bool("lines", false, "run the drills of moves on narrow lines; they need network namespaces, /dev/net/tun and four idle cores")

func TestDrillAViewerOnAModestLineMovesInTime(t *testing.T) {
	if !*lineDrills {
		t.Skip("run with -lines")
	}
	for _, name := range []string{"several-tracks", "narrow-move", "lossy-move"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireHeld(t, runDrill(t, "../../scenarios/lines/"+name+".yaml"))
		})
	}
}
