package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/ingest"
	"github.com/hitless/hitless/internal/clients/play"
	"github.com/hitless/hitless/internal/clients/tsout"
	"github.com/hitless/hitless/internal/daemon/admin"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/machine"
)

// outputFlags adds watch's flags for MPEG-TS. Once the player is set up, its result opens any output, and returns what to run.
func outputFlags(cmd *cobra.Command, player *play.Player) func(token string) (func(context.Context) error, error) {
	flags := cmd.Flags()
	output := flags.String("output", "", "send MPEG-TS to this `place`: srt://HOST:PORT, udp://HOST:PORT or a file that ends in .ts")
	rate := flags.String("rate", "", "the constant `rate` of --output, such as 8Mbit/s (default: what the channel has needed so far)")
	adminAddress := flags.String("admin", "", "the `address` for /healthz and /metrics, with --output; keep it private (default: none)")
	return func(token string) (func(context.Context) error, error) {
		switch {
		case !flags.Changed("output") && *rate+*adminAddress != "":
			return nil, usagef("--rate and --admin need --output")
		case !flags.Changed("output"):
			return player.Run, nil
		case flags.Changed("lines") || flags.Changed("age"):
			return nil, usagef("--output takes neither --lines nor --age; --budget sets its delay")
		}
		cfg := tsout.Config{Name: player.Channel, Tracks: player.Tracks, Budget: player.Budget, Log: player.Log}
		if *rate != "" {
			bits, err := config.ParseRate(*rate)
			if err != nil || bits < tsout.MinRate || bits > tsout.MaxRate {
				return nil, usagef("--rate must be between %gMbit/s and %dMbit/s, such as 8Mbit/s", tsout.MinRate/1e6, tsout.MaxRate/1_000_000)
			}
			cfg.Rate = int64(bits)
		}
		survivePipes()
		machine.Frugal()
		to, err := tsout.Open(*output, os.Getenv("HITLESS_SRT_PASSPHRASE"), player.Log)
		if err != nil {
			return nil, usagef("--output: %w", err)
		}
		programme := tsout.New(cfg, to)
		if *adminAddress != "" {
			if err := serveAdmin(cmd.Context(), *adminAddress, ingest.Admin(programme.Metrics(), admin.OwnToken(token))); err != nil {
				to.Close()
				return nil, fmt.Errorf("--admin: %w", err)
			}
		}
		// The programme holds each group until its time, and goes by its age.
		player.Sink, player.Tracks, player.Lines, player.Age = programme, nil, false, client.AtOnce
		return func(ctx context.Context) error {
			defer to.Close()
			go warnOfExpiry(ctx, token, player.Log)
			return programme.Run(ctx, player.Run)
		}, nil
	}
}
