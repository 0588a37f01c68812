package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/check/drill"
	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/lastmile"
	"github.com/hitless/hitless/internal/check/drill/load"
	"github.com/hitless/hitless/internal/check/drill/plan"
)

func newDrill() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill SCENARIO [-- RELAY FLAGS]",
		Short: "Check the promises from outside, under a scenario's faults",
		Long: `Start the scenario's relays, sources and viewers on this machine, apply its
faults, and judge what the viewers got. It exits with 0 only if every promise
held, with 1 if one was breached, and with 3 if the run was incomplete, or the
load itself ran too late to tell. Targets are reported as met or missed.

The subcommands run one part each, for a drill across many machines.`,
		Example: "  hitless drill scenarios/faults/source.yaml",
		Args:    scenarioArgs,
	}
	asJSON := jsonReportFlag(cmd)
	options := relayOptionFlags(cmd)
	out := cmd.Flags().String("out", "", "keep the records and logs in `DIR` (default: kept only if the drill fails)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		p, err := readPlan(cmd, args[0])
		if err != nil {
			return err
		}
		if lastmile.Needed(p) && !lastmile.IsIsolated() {
			return runIsolated(cmd, p)
		}
		dir := *out
		if dir == "" {
			if dir, err = os.MkdirTemp("", "hitless-drill-"); err != nil {
				return err
			}
		}
		report, err := drill.Local(cmd.Context(), p, options(args), dir, cmd.ErrOrStderr())
		if err == nil {
			err = printReport(cmd, report, *asJSON)
		}
		if *out == "" && (err == nil || cmd.Context().Err() != nil) {
			return cmp.Or(err, os.RemoveAll(dir))
		} else if err != nil {
			return fmt.Errorf("%w; the logs are in %s", err, dir)
		}
		return nil
	}
	cmd.AddCommand(newDrillMachine(), newDrillCredentials(), newDrillRelays(), newDrillSources(), newDrillViewers(), newDrillJudge())
	return cmd
}

// scenarioArgs takes one argument, and any number more after "--".
func scenarioArgs(cmd *cobra.Command, args []string) error {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		args = args[:dash]
	}
	return oneArg("SCENARIO")(cmd, args)
}

func jsonReportFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print the report as JSON")
}

func hostsFlag(cmd *cobra.Command) func(*plan.Plan) ([]string, error) {
	text := cmd.Flags().String("hosts", "", "each relay's HOST:PORT in the scenario's order: a `LIST`, @FILE, or a pattern with {name}, {i} or {i+N}")
	return func(p *plan.Plan) ([]string, error) {
		hosts, err := drill.ParseHosts(p, *text)
		if err != nil {
			return nil, usagef("--hosts: %w", err)
		}
		return hosts, nil
	}
}

func relayOptionFlags(cmd *cobra.Command) func(args []string) drill.RelayOptions {
	var o drill.RelayOptions
	cmd.Flags().StringVar(&o.Binary, "binary", "", "run the relays with the hitless at `PATH` (default: this one)")
	cmd.Flags().IntVar(&o.AdminPort, "admin-port", 0, "give the relays admin ports from `PORT` upwards, on loopback (default: free ones)")
	return func(args []string) drill.RelayOptions {
		self, _ := os.Executable() // without it, starting a relay fails with the reason
		o.Binary, o.Args = cmp.Or(o.Binary, self), args[1:]
		return o
	}
}

func printReport(cmd *cobra.Command, report *judge.Report, asJSON bool) error {
	if asJSON {
		if err := json.NewEncoder(cmd.OutOrStdout()).Encode(report); err != nil {
			return err
		}
	} else {
		fmt.Fprint(cmd.OutOrStdout(), report)
	}
	switch report.Outcome {
	case judge.Failed:
		return errors.New("the drill failed")
	case judge.Inconclusive:
		return fmt.Errorf("the drill was inconclusive (%w)", exitCode(3))
	}
	return nil
}

// readPlan reads a scenario, or takes its text from the process that has read it for runIsolated.
func readPlan(cmd *cobra.Command, path string) (*plan.Plan, error) {
	if !lastmile.IsIsolated() {
		return plan.Read(path)
	}
	text, err := io.ReadAll(cmd.InOrStdin())
	if err != nil {
		return nil, err
	}
	return plan.Parse(path, text)
}

// runIsolated hands the whole command to a copy of this process with a network of its own.
func runIsolated(cmd *cobra.Command, p *plan.Plan) error {
	child, err := lastmile.Isolated(cmd.Context())
	if err != nil {
		return err
	}
	child.Stdin, child.Stdout, child.Stderr = strings.NewReader(p.Text), cmd.OutOrStdout(), cmd.ErrOrStderr()
	err = child.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exitCode(exit.ExitCode())
	} else if err != nil {
		return fmt.Errorf("ports and lines need a network namespace: %w", err)
	}
	return nil
}

// newDrillPart adds the flags that every part of a drill takes.
func newDrillPart(cmd *cobra.Command, run func(ctx context.Context, job *drill.Job, args []string) error) *cobra.Command {
	job := &drill.Job{Shard: plan.Shard{Count: 1}}
	hosts := hostsFlag(cmd)
	start := cmd.Flags().String("start", "", "the `TIME` at which the drill starts, the same for every part: Unix seconds or RFC 3339")
	cmd.Flags().Var(&job.Shard, "shard", "do part I of N, counting from 0")
	cmd.Flags().StringVar(&job.Dir, "out", ".", "write the record and logs in `DIR`")
	cmd.Flags().StringVar((*string)(&job.Credentials), "credentials", "", "the `DIR` that 'drill credentials' made; needed beyond loopback")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if seconds, err := strconv.ParseInt(*start, 10, 64); err == nil {
			job.Start = time.Unix(seconds, 0)
		} else if job.Start, err = time.Parse(time.RFC3339Nano, *start); err != nil {
			return usagef("--start %q is neither Unix seconds nor RFC 3339", *start)
		}
		if job.Plan, err = plan.Read(args[0]); err != nil {
			return err
		}
		if time.Since(job.Start) > job.Plan.Duration {
			return usagef("--start %s: that drill is over", *start)
		}
		if job.Hosts, err = hosts(job.Plan); err != nil {
			return err
		}
		job.Progress = cmd.OutOrStdout()
		return run(cmd.Context(), job, args)
	}
	return cmd
}

func newDrillRelays() *cobra.Command {
	cmd := &cobra.Command{
		Use: "relays SCENARIO [-- RELAY FLAGS]", Args: scenarioArgs,
		Short: "Run a shard of a drill's relays, and apply their faults",
	}
	options := relayOptionFlags(cmd)
	return newDrillPart(cmd, func(ctx context.Context, job *drill.Job, args []string) error { return job.Relays(ctx, options(args)) })
}

func newDrillSources() *cobra.Command {
	cmd := &cobra.Command{
		Use: "sources SCENARIO", Args: oneArg("SCENARIO"),
		Short: "Play the sources that publish to a shard of a drill's relays",
	}
	life := cmd.Flags().IntSlice("life", nil, "play only this SOURCE,LIFE")
	cmd.Flag("life").Hidden = true
	return newDrillPart(cmd, func(ctx context.Context, job *drill.Job, _ []string) error {
		if len(*life) == 2 {
			return job.Life(ctx, (*life)[0], (*life)[1])
		}
		return job.Sources(ctx)
	})
}

func newDrillViewers() *cobra.Command {
	cmd := &cobra.Command{Use: "viewers SCENARIO [-- RELAY FLAGS]", Args: scenarioArgs, Short: "Play and judge a shard of a drill's viewers"}
	audience := cmd.Flags().String("audience", "", "play only the viewers of this `NAME`, on a machine that has their line")
	return newDrillPart(cmd, func(ctx context.Context, job *drill.Job, args []string) error {
		job.HeedEgress(args[1:])
		if *audience != "" && !slices.ContainsFunc(job.Plan.Audiences, func(a *plan.Audience) bool { return a.Name == *audience }) {
			return usagef("--audience: the scenario has no viewers called %q", *audience)
		}
		job.Shard.Audience = *audience
		return job.Viewers(ctx)
	})
}

func newDrillMachine() *cobra.Command {
	cmd := &cobra.Command{
		Use: "machine", Args: cobra.NoArgs,
		Short: "Check that this machine is steady enough for a part of a drill",
		Long: `Keep every core busy, and print their speed and how much of them a virtual machine's
host withholds. It exits with 1 if the machine should be replaced before a drill.`,
	}
	length := cmd.Flags().Duration("for", 10*time.Second, "how long to measure")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *length < time.Second {
			return usagef("--for must be a second at least")
		}
		fitness := load.MeasureMachine(cmd.Context(), *length)
		fmt.Fprintln(cmd.OutOrStdout(), fitness)
		return cmp.Or(cmd.Context().Err(), fitness.Check())
	}
	return cmd
}

func newDrillCredentials() *cobra.Command {
	cmd := &cobra.Command{Use: "credentials SCENARIO DIR", Args: cobra.ExactArgs(2), Short: "Create certificates and tokens for a drill across machines"}
	hosts := hostsFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		p, err := plan.Read(args[0])
		if err != nil {
			return err
		}
		list, err := hosts(p)
		if err != nil {
			return err
		}
		return drill.Credentials(args[1]).Make(p, list)
	}
	return cmd
}

func newDrillJudge() *cobra.Command {
	cmd := &cobra.Command{Use: "judge SCENARIO DIR...", Args: cobra.MinimumNArgs(2), Short: "Merge the records under some directories, and report"}
	asJSON := jsonReportFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := plan.Read(args[0])
		if err != nil {
			return err
		}
		report, err := drill.Judge(p, args[1:]...)
		if err != nil {
			return err
		}
		return printReport(cmd, report, *asJSON)
	}
	return cmd
}
