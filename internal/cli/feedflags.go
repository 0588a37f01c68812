package cli

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/clients/transmux"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/socket"
)

var frameRates = map[string]grouping.FrameRate{"auto": grouping.AutoRate, "constant": grouping.ConstantRate, "variable": grouping.VariableRate}

// feedFlags adds the flags with which publish and ingest cut a feed into groups. The function
// that reads them also returns how long a feed may be silent, or 0 if that is for ever.
func feedFlags(cmd *cobra.Command) func() (transmux.Config, time.Duration, error) {
	flags := cmd.Flags()
	group := flags.Duration("group", 2*time.Second, "how long a group lasts: the encoder's keyframe interval, or a multiple of it")
	timeout := flags.Duration("input-timeout", 30*time.Second, "fail the source when input that has begun is this long overdue; 0 waits for ever")
	frameRate := flags.String("frame-rate", "auto", "constant drops each group with a gap in its pictures, auto prefers a partner's copy of it, variable ignores gaps")
	return func() (cfg transmux.Config, silence time.Duration, err error) {
		rate, isRate := frameRates[*frameRate]
		switch {
		case !isRate:
			err = usagef("--frame-rate must be auto, constant or variable, not %q", *frameRate)
		case *group < 10*time.Millisecond || *group > media.MaxBudget:
			err = usagef("--group must be between 10ms and %v", media.MaxBudget)
		case *timeout < 0:
			err = usagef("--input-timeout can't be negative")
		case *timeout > 0:
			silence = *group + *timeout // an encoder may write a group at a time
		}
		return transmux.Config{Group: *group, FrameRate: rate}, silence, err
	}
}

// warnOfSlowTCP says so if a source would send to a real mesh over TCP without BBR.
func warnOfSlowTCP(mesh client.Mesh) {
	isTLS := func(url string) bool { return strings.HasPrefix(url, "tls:") || strings.HasPrefix(url, "wss:") }
	if err := socket.CheckBBR(); err != nil && slices.ContainsFunc(mesh.Relays, isTLS) {
		mesh.Logger.Warn(err.Error())
	}
}
