package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/daemon/report"
)

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [MATCH]",
		Short: "Show a running relay's links, channels at risk and recent switches",
		Long: `Show a running relay's links, its channels with those at risk first, and its recent
switches. With MATCH, show only channels whose names contain it, in any case,
and fail if there is none.`,
		Args: cobra.MaximumNArgs(1),
	}
	relay, asJSON := adminFlags(cmd)
	limit := cmd.Flags().Uint("limit", 20, "show at most `N` channels and switches")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r, err := relay.Status(cmd.Context(), strings.Join(args, ""), int(*limit))
		if err != nil {
			return adminError(err)
		}
		r.Switches = r.Switches[:min(int(*limit), len(r.Switches))]
		if len(args) > 0 && r.Matching == 0 { // an empty list would read as no risk
			err = fmt.Errorf("no channel at %s matches %q", inert(r.Name), args[0])
		}
		if *asJSON {
			return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(r), err)
		} else if err != nil {
			return err
		}
		return printStatus(cmd.OutOrStdout(), r)
	}
	return cmd
}

func printStatus(w io.Writer, r report.Report) error {
	fmt.Fprintf(w, "%s: %s, up %v, version %s\n", r.Name, r.State, r.Now.Sub(r.Started).Round(time.Second), r.Version)
	fmt.Fprintf(w, "%s; %s, %d at risk; %s; groups: %d spliced, %d skipped, %d stale\n",
		count(len(r.Relays), "relay"), count(r.Totals.Channels, "channel"), r.Totals.AtRisk, count(r.Viewers+r.Totals.Players, "viewer"),
		r.Counters.Delivered, r.Counters.Skipped, r.Counters.Stale)
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "!", inert(problem))
	}
	for _, relay := range r.Relays {
		if relay.State != "up" {
			fmt.Fprintf(w, "! Relay %s is %s.\n", inert(relay.Name), relay.State)
		}
	}
	for _, c := range r.Channels {
		if c.Choice != "" {
			fmt.Fprintf(w, "* %s: %s\n", inert(c.Name), inert(c.Choice))
		}
		for _, reason := range c.Reasons {
			fmt.Fprintf(w, "! %s: %s\n", inert(c.Name), inert(reason))
		}
	}

	peers := [][]any{{"PEER", "COST", "RTT", "LINK"}}
	for _, p := range r.Peers {
		peers = append(peers, []any{p.Name, p.Cost, p.RTT.Round(10 * time.Microsecond), strings.TrimSuffix(p.State+": "+p.Error, ": ")})
	}
	switches := [][]any{{"AGO", "CHANNEL", "TRACK", "CAUSE", "FROM", "TO", "HIT", "VIEWERS", "FAILED"}}
	for _, s := range r.Switches {
		if s.Paused {
			s.Failed = "this relay, by a pause"
		}
		switches = append(switches, []any{
			r.Now.Sub(s.At).Round(time.Second), s.Channel, s.Track, s.Cause, s.From.Source, s.To.Source, s.Hit.Round(time.Millisecond), s.Viewers,
			orDash(s.Failed),
		})
	}
	for _, rows := range [][][]any{peers, channelRows(r), switches} {
		if len(rows) > 1 {
			fmt.Fprintln(w)
			if err := printTable(w, rows); err != nil {
				return err
			}
		}
	}
	return nil
}

func channelRows(r report.Report) [][]any {
	rows := [][]any{{"CHANNEL", "VIEWERS", "RISK", "SOURCE", "STATE", "HEALTH", "TIMING", "HOPS"}}
	for _, c := range r.Channels {
		row := []any{c.Name, c.Viewers, orDash(strings.Trim(fmt.Sprint(c.Risks), "[]"))}
		if c.Ended {
			rows, row = append(rows, append(row, "-", "ended", "-", "-", "-")), []any{"", "", ""}
		} else if len(c.Routes) == 0 {
			rows = append(rows, append(row, "-", "-", "-", "-", "-"))
		}
		for _, route := range c.Routes {
			rows = append(rows, append(row, route.Source, route.State, orDash(route.Health), orDash(route.Timing), hopList(route.Hops)))
			row = []any{"", "", ""}
		}
	}
	if more := r.Matching - len(r.Channels); more > 0 {
		rows = append(rows, []any{fmt.Sprintf("and %d more; see --limit", more)})
	}
	return rows
}
