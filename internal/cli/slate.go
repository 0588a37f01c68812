package cli

import (
	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/slate"
	"github.com/hitless/hitless/internal/clients/transmux"
	"github.com/hitless/hitless/internal/machine"
)

// publishSlate is publish --slate.
func publishSlate(cmd *cobra.Command, mesh client.Mesh, feed transmux.Config, path string, channels []string) error {
	for _, flag := range []string{"source", "cost", "input", "synthetic", "fps", "bitrate"} {
		if cmd.Flags().Changed(flag) {
			return usagef("--slate takes no --%s", flag)
		}
	}
	file, err := slate.Open(path, feed.Program, feed.Log)
	if err != nil {
		return usagef("--slate %s: %w", path, err)
	}
	mesh.InOrder = true
	machine.Frugal()
	go warnOfExpiry(cmd.Context(), mesh.Token, feed.Log)
	return advise(mesh, slate.Publish(cmd.Context(), slate.Config{Mesh: mesh, File: file, Channels: channels, Group: feed.Group}))
}
