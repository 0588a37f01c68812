package localmesh

import (
	"context"
	"os"
)

// Child is a Process, or something that stands in for one.
type Child interface {
	Signal(os.Signal)
	Kill()
	Pause()
	Resume()
	Wait(context.Context) error
	Exited() bool
	Log() string
}
