//go:build world

// Command engine runs one world. Only world.Build can build it.
package main

import (
	"runtime"

	"github.com/hitless/hitless/internal/check/world"
)

func main() {
	world.Serve(runtime.Simulate, func() world.Threads { return new(runtime.Process) })
}
