//go:build !linux

package lastmile

import (
	"context"
	"errors"
	"os/exec"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

var errNeedsLinux = errors.New("a scenario with ports or lines needs Linux")

// IsIsolated is false, since only Linux has network namespaces.
func IsIsolated() bool { return false }

// Isolated fails, for the same reason.
func Isolated(context.Context) (*exec.Cmd, error) { return nil, errNeedsLinux }

// Open fails, for the same reason.
func Open(context.Context, *plan.Plan, func()) (func(func() error) error, error) {
	return nil, errNeedsLinux
}
