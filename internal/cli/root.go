// Package cli is the hitless command line, with one file for each command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/clients/ingest"
)

// version is set by the release build. Other builds report their module version.
var version string

func commands() []*cobra.Command {
	return []*cobra.Command{
		// One command a line, in alphabetical order.
		newCerts(),
		newCheck(),
		newDemo(),
		newDrill(),
		newEvents(), newTake(),
		newIngest(),
		newInit(),
		newMend(),
		newPublish(),
		newRecord(),
		newRelay(),
		newRoutes(),
		newStatus(),
		newToken(),
		newWatch(),
	}
}

// Main runs the command that the process's arguments name, and returns its exit
// code: 0 on success, 2 for a mistake in the command line, 3 for an inconclusive drill, and 1 otherwise.
//
// The command's context ends at the first SIGINT or SIGTERM. A second one kills
// the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return execute(ctx, newRoot())
}

// survivePipes keeps a closed pipe on standard output or error from killing the process.
// Ctrl-C on "hitless relay 2>&1 | tee log" ends tee first.
func survivePipes() { signal.Ignore(syscall.SIGPIPE) }

// interruptible starts work and yields its result. Work that is stuck on a pipe
// can't see ctx end, so after that and a grace period the result is nil.
func interruptible(ctx context.Context, grace time.Duration, work func(context.Context) error) <-chan error {
	result := make(chan error, 2)
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(grace, func() { result <- nil }) })
	go func() {
		defer stop()
		result <- work(ctx)
	}()
	return result
}

// oneArg takes exactly one argument, and names it if it is missing.
func oneArg(name string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			// The arguments are not quoted, since one of them may be a token.
			return fmt.Errorf("needs one %s, and got %s", name, count(len(args), "argument"))
		}
		return nil
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "hitless",
		Short:         "A relay mesh that keeps live channels playing while sources and relays fail",
		Version:       buildVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(_ *cobra.Command, args []string) error {
			if slices.ContainsFunc(args, auth.HoldsToken) { // it would be taken for a channel, and logged
				return errors.New("an argument holds a token, which belongs after --token or in HITLESS_TOKEN")
			}
			return nil
		},
	}
	root.AddCommand(commands()...)
	return root
}

func execute(ctx context.Context, root *cobra.Command) int {
	// Cobra reports a bad command, flag or argument before it calls RunE.
	ran := false
	noteRun(root, &ran)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code, chosen := errors.AsType[exitCode](err)
	if error(code) != err { //nolint:errorlint // a bare code has nothing to say
		root.PrintErrf("%s: %s\n", cmd.CommandPath(), ingest.Redact(err.Error())) // it may quote a mistyped argument
	}
	if chosen {
		return int(code)
	}
	if !ran || errors.As(err, new(usageError)) {
		root.PrintErrf("Run '%s --help' for usage.\n", cmd.CommandPath())
		return 2
	}
	return 1
}

// exitCode is an error that picks the process's exit code.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

func noteRun(cmd *cobra.Command, ran *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*ran = true
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		noteRun(sub, ran)
	}
}

// usageError is a mistake in the command line that only the command can see.
type usageError struct{ error }

func usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

func buildVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
