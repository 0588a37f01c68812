// Command hitless is a relay mesh for live channels, and the tools around it.
package main

import (
	"os"
	"runtime"

	"github.com/hitless/hitless/internal/cli"
)

func main() {
	runtime.MemProfileRate = 4 << 20 // at the usual rate, recording frames for the heap's profile took 0.6% of an edge
	os.Exit(cli.Main())
}
