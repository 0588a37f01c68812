package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/config"
)

func newCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check [FILE]",
		Short: "Find mistakes and single points of failure in a mesh file",
		Long: `Name the line and key of each mistake in a mesh file, and warn of each relay,
link or site whose loss would split the mesh, or stop both sources of a channel.
Notes ask for facts that the file lacks. The exit code is 1 for a mistake.`,
		Example: `  hitless check
  hitless check /etc/hitless/mesh.yaml --name lon   # and lon's credentials`,
		Args: cobra.MaximumNArgs(1),
	}
	path := meshFileFlag(cmd)
	name := cmd.Flags().String("name", "", "also check the credentials of the relay `NAME`")
	// --strict stops a rollout of a mesh that one loss would split. It is off because a small mesh
	// may be meant so. Turn it on in a pipeline. It has no gain to measure. See journal/configuration.md.
	strict := cmd.Flags().Bool("strict", false, "exit with 1 for a warning too")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			*path = args[0]
		}
		out := cmd.OutOrStdout()
		mesh, err := config.Load(*path)
		if mistakes, ok := errors.AsType[config.Problems](err); ok {
			fmt.Fprintln(out, mistakes)
			return fmt.Errorf("%s has %s", *path, count(len(mistakes), "mistake"))
		} else if err != nil {
			return err
		}
		warnings := append(mesh.Warnings(), mesh.WithoutEgress()...)
		for _, w := range warnings {
			w.Text = "warning: " + w.Text
			fmt.Fprintln(out, w)
		}
		for _, note := range mesh.Notes() {
			note.Text = "note: " + note.Text
			fmt.Fprintln(out, note)
		}
		if *name != "" {
			settings, err := mesh.Settings(*name)
			if err != nil {
				return err
			}
			store, err := auth.Load(settings.Auth())
			if err != nil {
				return err
			}
			// A relay runs with such a certificate, since its peers don't see it.
			if _, expiry := store.Expiry(); !expiry.IsZero() && time.Now().After(expiry) {
				return fmt.Errorf("%s expired at %s, so sources and viewers will refuse it", settings.PublicCert, expiry.Format(time.RFC3339))
			} else if err := store.CheckPublicDates(); err != nil {
				return fmt.Errorf("%s: %w", settings.PublicCert, err)
			}
		}
		sizes := count(len(mesh.Relays), "relay") + ", " + count(len(mesh.Links), "link")
		if len(mesh.Channels) > 0 {
			sizes += ", a line-up of " + strconv.Itoa(len(mesh.Channels))
		}
		fmt.Fprintf(out, "%s: %s, %s\n", *path, sizes, count(len(warnings), "warning"))
		if *strict && len(warnings) > 0 {
			return errors.New("--strict allows no warnings")
		}
		return nil
	}
	return cmd
}

// count puts a number before a noun whose plural ends in s.
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
