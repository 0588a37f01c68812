package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/daemon"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/relay"
)

func newRelay() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Run a relay",
		Long: `Run one relay of a mesh.

A flag beats its environment variable (HITLESS_LOG_LEVEL for --log-level),
which beats the mesh file. The relay rereads that file and its credentials when
they change, and on SIGHUP. On SIGTERM it moves its traffic away, and then exits.`,
		Example: `  hitless relay --config mesh.yaml --name lon
  hitless relay --dev --name a
  hitless relay --dev --name b --listen :4444 --admin :4481 --peer localhost:4443`,
		Args: cobra.NoArgs,
	}
	input := config.NewInput(cmd.Flags(), os.Getenv)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		survivePipes()
		return daemon.Run(cmd.Context(), relay.ThisMachine(), input, buildVersion(), cmd.ErrOrStderr())
	}
	return cmd
}
