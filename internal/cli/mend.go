package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/format/mpegts"
)

func newMend() *cobra.Command {
	var program uint16
	cmd := &cobra.Command{
		Use:   "mend",
		Short: "Copy an MPEG-TS feed for ffmpeg, and mark its losses for 'hitless publish'",
		Long: `Copy MPEG-TS from standard input to standard output, ahead of the ffmpeg that feeds
'hitless publish'. A group that has lost a picture of H.264 or H.265 is then left to the
standby, and a splice that resets the continuity counters costs no picture.

'hitless publish' reads MPEG-TS itself, so this is needed only where ffmpeg transcodes the sound.`,
		Example: `  ffmpeg -f data -i udp://0.0.0.0:5000 -map 0 -c copy -f data - | hitless mend |
    ffmpeg -fflags +discardcorrupt -copyts -i - ... | hitless publish ...`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if isTerminal(cmd.InOrStdin()) {
				return usagef("pipe MPEG-TS to standard input")
			}
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return <-interruptible(cmd.Context(), 0, func(context.Context) error {
				return mpegts.Mend(cmd.OutOrStdout(), cmd.InOrStdin(), int(program), log)
			})
		},
	}
	programFlag(cmd, &program)
	return cmd
}
