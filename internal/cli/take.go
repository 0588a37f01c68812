package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/clients/adminclient"
	"github.com/hitless/hitless/internal/daemon/report"
)

func newTake() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "take CHANNEL (SOURCE | --auto)",
		Short: "Make the whole mesh prefer one source of a channel",
		Long: `Make the whole mesh prefer a source, through any relay. Viewers change at a group
boundary and skip nothing. The source still fails over if it dies.

It needs a token from 'hitless token --operate', except under --dev. It fails if
viewers could not get the source. It warns of any relay that has not confirmed or
saved the take, which stands all the same. Of two takes the later wins, by the
clocks of the machines that ran this command.`,
		Example: `  hitless take news/one backup
  hitless take news/one --auto`,
	}
	relay, asJSON := adminFlags(cmd)
	token := cmd.Flags().String("token", "", "an operator's `JWT` (default $HITLESS_TOKEN)")
	auto := cmd.Flags().Bool("auto", false, "end the take, so that the line-up and costs choose again")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *auto && len(args) != 1 || !*auto && (len(args) != 2 || args[1] == "") {
			return usagef("give a CHANNEL, and either a SOURCE or --auto")
		}
		take := report.TakeRequest{Channel: args[0], Source: strings.Join(args[1:], ""), Auto: *auto}
		result, err := relay.Take(cmd.Context(), strings.TrimSpace(cmp.Or(*token, envOr("token", ""))), take)
		var refusal *adminclient.Refusal
		switch refused := errors.As(err, &refusal); {
		case refused:
			return fmt.Errorf("%.1000s", inert(refusal.Reason))
		case err != nil:
			return adminError(err)
		}
		for _, warning := range result.Warnings {
			cmd.PrintErrln("warning:", inert(warning))
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s Confirmed by %d of %s.\n", inert(result.Channel), inert(report.DescribeTake(result.Take)),
			result.Confirmed, count(result.Confirmed+len(result.Unconfirmed)+len(result.Unreachable), "relay"))
		return err
	}
	return cmd
}
