package cli

import (
	"context"
	"io"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/cli/demo"
)

func newDemo() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a mesh on this machine, break it, and show what its viewers saw",
		Long: `Run six relays, two sources and ten viewers on loopback for half a minute. Kill a
source, stall one, and kill two relays, and show each group as the viewers get it.

With ffmpeg installed there is also a channel of real video, with ten viewers of its
own and a page that plays it. One of its sources also goes black. The exit code is 1 if
a viewer missed a group.`,
		Args: cobra.NoArgs,
	}
	var o demo.Options
	cmd.Flags().BoolVar(&o.Loop, "loop", false, "repeat the faults until interrupted")
	video := cmd.Flags().Bool("video", true, "add a channel of real video, if ffmpeg is installed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
		if path, err := exec.LookPath("ffmpeg"); err == nil && *video {
			o.FFmpeg = path
		}
		// "hitless demo | head" must clean up too.
		survivePipes()
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		o.Out = untilClosed{cmd.OutOrStdout(), stop}
		return demo.Run(ctx, o)
	}
	return cmd
}

// untilClosed calls stop when a write fails.
type untilClosed struct {
	out  io.Writer
	stop func()
}

func (u untilClosed) Write(b []byte) (int, error) {
	n, err := u.out.Write(b)
	if err != nil {
		u.stop()
	}
	return n, err
}
