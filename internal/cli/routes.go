package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/clients/adminclient"
	"github.com/hitless/hitless/internal/daemon/config"
)

func newRoutes() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "routes [CHANNEL]",
		Short: "List a running relay's routes, in rank order",
		Args:  cobra.MaximumNArgs(1),
	}
	relay, asJSON := adminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		routes, err := relay.Routes(cmd.Context(), strings.Join(args, ""))
		if err != nil {
			return adminError(err)
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(routes)
		}
		rows := [][]any{{"CHANNEL", "SOURCE", "STATE", "HEALTH", "TIMING", "COST", "HOPS"}}
		for _, r := range routes {
			if r.HeldHops != nil {
				r.Hops, r.Cost = r.HeldHops, r.HeldCost
			}
			rows = append(rows, []any{r.Channel, r.Source, r.State, orDash(r.Health), orDash(r.Timing), r.Cost, hopList(r.Hops)})
		}
		return printTable(cmd.OutOrStdout(), rows)
	}
	return cmd
}

// adminFlags adds the flags of a command that reads a relay's admin port.
func adminFlags(cmd *cobra.Command) (relay *adminclient.Client, asJSON *bool) {
	relay = new(adminclient.Client)
	cmd.Flags().StringVar(&relay.Addr, "admin", envOr("admin", config.DefaultAdmin), "the relay's admin `HOST:PORT`")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		// The relay logs its admin port as a URL, which is what people paste.
		relay.Addr = strings.TrimSuffix(strings.TrimPrefix(relay.Addr, "http://"), "/")
		if err := config.CheckHostPort(relay.Addr); err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		return nil
	}
	return relay, cmd.Flags().Bool("json", false, "print JSON")
}

func adminError(err error) error {
	return fmt.Errorf("%w\nIs a relay running there? --admin HOST:PORT names its admin port", err)
}

func orDash(text string) string { return cmp.Or(text, "-") }

// hopList reads from this relay to the ingress, against the flow of the data.
func hopList(hops []string) string { return strings.Join(hops, " < ") }

func printTable(w io.Writer, rows [][]any) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = inert(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// inert quotes text that could drive a terminal, since sources choose names.
func inert(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
