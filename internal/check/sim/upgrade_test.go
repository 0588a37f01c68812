package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

func TestANarrowLinkOfTheLastVersionKeepsThePromises(t *testing.T) {
	for name, fault := range map[string]string{
		"hiccup":    "do: stall, for: 400ms, " + main,
		"stall":     sourceStalls,
		"restart":   "do: kill, for: 2s, " + main,
		"slow":      sourceSlows,
		"lag":       "do: lag, by: 600ms, for: 20s, " + main,
		"brief cut": "do: cut, links: [[edge, near]], for: 700ms",
	} {
		for _, percent := range []int{150, 180} {
			for at := 20100 * ms; at < 22*time.Second; at += 400 * ms {
				t.Run(fmt.Sprint(name, "/", percent, "/", at), func(t *testing.T) {
					t.Parallel()
					w, err := newWorld(name, narrowLink{percent: percent, upstream: true}.with(fmt.Sprint(fault, ", at: ", at)), nil)
					if err != nil {
						t.Fatal(err)
					}
					w.Host("near").LinkTo("gateway").Version = wire.OldestVersion
					if w.play(); w.result.Breach != nil {
						t.Error(w.result.Breach)
					}
				})
			}
		}
	}
}
