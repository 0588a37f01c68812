package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/play"
	"github.com/hitless/hitless/internal/format/media"
)

func newWatch() *cobra.Command {
	var (
		player   play.Player
		cfg      client.WatcherConfig
		inOrder  bool
		delivery string
		source   string
	)
	cmd := &cobra.Command{
		Use:   "watch --relay URL... [--source NAME] [--output OUTPUT] CHANNEL",
		Short: "Watch a channel: fragmented MP4 on standard output, a line a group, or MPEG-TS",
		Long: `Watch a channel, moving to another of the relays when one fails.

On a pipe or a file, an MP4 channel is written as playable fragmented MP4, with its first
video rendition and every audio track, the main one first. On a terminal, and for any
other channel, each group of that video and the main audio is a line. It waits while the
channel is unavailable, and exits when the channel ends.

With --output it sends one MPEG-TS programme at a constant rate, with every language, the
captions, subtitles and SCTE-35, and pads it while the channel is unavailable.`,
		Example: `  hitless watch --relay ws://127.0.0.1:4443 news/one
  hitless watch --relay tls://a.example.com:4443 --relay tls://b.example.com:4443 news/one | ffplay -
  hitless watch --relay ws://127.0.0.1:4443 --output 'srt://127.0.0.1:9000?mode=listener' news/one`,
		Args: oneArg("CHANNEL"),
	}
	mesh := clientFlags(cmd)
	flags := cmd.Flags()
	// See client.Mesh.InOrder, client.WatcherConfig.ListedOnly and client.Delivery for what
	// --in-order, --listed-only and --delivery gain, and why they are off.
	flags.BoolVar(&inOrder, "in-order", false, "try the relays in the order given, instead of at random")
	flags.BoolVar(&cfg.ListedOnly, "listed-only", false, "use only the relays given, and none that they name")
	flags.StringArrayVar(&player.Tracks, "track", nil, "watch the track with this `name`; may be repeated (default: from the catalog, or \"video\")")
	flags.DurationVar(&player.Budget, "budget", media.DefaultBudget, "drop groups that are older than this")
	flags.DurationVar(&player.Age, "age", client.UsualAge, "keep whole groups back until this age, and no longer than the budget less 1.1s; 0 writes them at once")
	flags.StringVar(&delivery, "delivery", "ahead", "how the relay sends groups: ahead, whole or stream")
	flags.StringVar(&source, "source", "", "watch only the source with this `name`, with no failover; it needs an operator's token")
	flags.BoolVar(&player.Lines, "lines", false, "print a line a group even on a pipe")
	withOutput := outputFlags(cmd, &player)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		log, flush := clientLog(cmd)
		defer flush()
		if cfg.Mesh, err = mesh(log); err != nil {
			return err
		}
		cfg.InOrder = inOrder
		for i, relay := range cfg.Relays {
			if u, err := url.Parse(relay); err == nil && source != "" { // NewWatcher explains a bad one
				query := u.Query()
				query.Set("preview", source)
				u.RawQuery = query.Encode()
				cfg.Relays[i] = u.String()
			}
		}
		switch {
		case player.Age < 0 || player.Age > client.UsualAge:
			return usagef("--age must be between 0 and %v", client.UsualAge)
		case player.Budget < time.Millisecond || player.Budget > media.MaxBudget:
			return usagef("--budget must be between 1ms and %v", media.MaxBudget)
		case delivery == "stream":
			cfg.Delivery = client.DeliveryStream
		case delivery == "whole":
			cfg.Delivery = client.DeliveryWhole
		case delivery != "ahead":
			return usagef("--delivery must be ahead, whole or stream, not %q", delivery)
		}
		player.Age = cmp.Or(player.Age, client.AtOnce)
		w, err := client.NewWatcher(cfg)
		if err != nil {
			return usageError{err}
		}
		defer w.Close()
		player.Watcher, player.Channel, player.Log = w, args[0], cfg.Logger
		player.Out, player.Lines = cmd.OutOrStdout(), player.Lines || isTerminal(cmd.OutOrStdout())
		run, err := withOutput(cfg.Token)
		if err != nil {
			return err
		}
		switch err := <-interruptible(cmd.Context(), time.Second, run); {
		case source != "" && errors.Is(err, client.ErrRefused):
			return fmt.Errorf("%w\n--source needs a token from 'hitless token --operate'", err)
		case !errors.Is(err, context.Canceled):
			return advise(cfg.Mesh, err)
		}
		return nil
	}
	return cmd
}
