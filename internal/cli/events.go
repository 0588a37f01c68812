package cli

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func newEvents() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events [CHANNEL]",
		Short: "Tell what has lately happened to a channel, or to all",
		Long: `Tell what a running relay remembers, oldest first: sources that came, stalled or went,
channels that went off the air, its own switches, and relays that it lost.`,
		Args: cobra.MaximumNArgs(1),
	}
	relay, asJSON := adminFlags(cmd)
	since := cmd.Flags().Duration("since", time.Hour, "how far to look back")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *since <= 0 {
			return usagef("--since must be positive, such as 10m")
		}
		events, err := relay.Events(cmd.Context(), strings.Join(args, ""), *since)
		switch {
		case err != nil:
			return adminError(err)
		case *asJSON:
			return json.NewEncoder(cmd.OutOrStdout()).Encode(events)
		case len(events) == 0:
			cmd.PrintErrf("This relay remembers no such event in the last %v.\n", *since)
		}
		var rows [][]any
		for _, e := range events {
			rows = append(rows, []any{e.At.Local().Format("2006-01-02 15:04:05 MST"), orDash(e.Channel), e.Text})
		}
		return printTable(cmd.OutOrStdout(), rows)
	}
	return cmd
}
