package daemon

import (
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/takefile"
)

// openTakes returns the takes that the relay has saved, and how to save more. Under --dev nothing tells one mesh from the next, so none are.
func (d *daemon) openTakes() (saved status.Choices, save func(status.Choices) error) {
	if d.started.Dev {
		return saved, nil
	}
	file := takefile.File{Path: takefile.Path(d.input.StateDir(d.started), d.started.Name), Authorities: d.auth.Authorities}
	saved, err := file.Load()
	if err != nil {
		d.log.Error("ignoring the file of takes; the relay learns them from the mesh, and writes it anew", "error", err)
	}
	return saved, file.Save
}
