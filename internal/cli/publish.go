package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/clients/transmux"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/mpegts"
	"github.com/hitless/hitless/internal/transport/socket"
)

func newPublish() *cobra.Command {
	var (
		cfg         client.PublisherConfig
		isSynthetic bool
		group       time.Duration
		timeout     time.Duration
		frameRate   string
		input       string
		program     uint16
		fps         float64
		bitrate     int
	)
	cmd := &cobra.Command{
		Use:   "publish --relay URL... [--source NAME] [--cost N] [--input INPUT] CHANNEL",
		Short: "Publish an encoder's MPEG-TS or fragmented MP4, or synthetic frames",
		Long: `Publish one source of a channel. Groups are numbered from the input's timestamps, so two
sources with aligned keyframes form a pair. Relays are tried in the order given.

The source finishes cleanly when the encoder does, or at the next group boundary after
SIGINT or SIGTERM. If the encoder is killed, the mesh counts the source as lost.`,
		Example: `  hitless publish --relay ws://127.0.0.1:4443 --synthetic news/one
  ffmpeg -re -i film.mp4 -c:v libx264 -c:a aac -force_key_frames 'expr:gte(t,n_forced*2)' \
    -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1 - |
    hitless publish --relay ws://127.0.0.1:4443 news/one`,
		Args: oneArg("CHANNEL"),
	}
	mesh := clientFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&cfg.Source, "source", "", "this source's `name`; the two of a pair need different ones (default: random)")
	flags.Uint32Var(&cfg.Cost, "cost", 0, "the mesh plays the cheapest source that works")
	flags.StringVar(&input, "input", "-", "where the encoder's output comes from: - is standard input")
	programFlag(cmd, &program)
	flags.DurationVar(&group, "group", 2*time.Second, "how long a group lasts: the encoder's keyframe interval, or a multiple of it")
	flags.DurationVar(&timeout, "input-timeout", 30*time.Second, "exit when input that has begun is this long overdue; 0 waits for ever")
	flags.StringVar(&frameRate, "frame-rate", "auto", "constant drops each group with a gap in its pictures, variable takes gaps for the encoder's own, auto judges by the past")
	flags.BoolVar(&isSynthetic, "synthetic", false, "publish numbered frames, aligned on Unix time, on the track \"video\"")
	flags.Float64Var(&fps, "fps", 30, "frames a second, with --synthetic")
	flags.IntVar(&bitrate, "bitrate", 3_000_000, "bits a second, with --synthetic")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		survivePipes()
		log, flush := clientLog(cmd)
		defer flush()
		if cfg.Mesh, err = mesh(log); err != nil {
			return err
		}
		cfg.Channel, cfg.InOrder = args[0], true
		source := synthetic.Source{Group: group, Frames: int(math.Round(fps * group.Seconds())), Bitrate: bitrate}
		rate, isRate := frameRates[frameRate]
		switch err := source.Validate(); {
		case !isRate:
			return usagef("--frame-rate must be auto, constant or variable, not %q", frameRate)
		case group < 10*time.Millisecond || group > media.MaxBudget:
			return usagef("--group must be between 10ms and %v", media.MaxBudget)
		case input != "-":
			return usagef("--input must be -, not %q", input)
		case isSynthetic && (flags.Changed("input") || program != 0):
			return usagef("--synthetic takes no --input or --program")
		case timeout < 0:
			return usagef("--input-timeout can't be negative")
		case isSynthetic && err != nil:
			return usagef("--fps and --bitrate: %w", err)
		case !isSynthetic && (flags.Changed("fps") || flags.Changed("bitrate")):
			return usagef("--fps and --bitrate need --synthetic")
		case !isSynthetic && isTerminal(cmd.InOrStdin()):
			return usagef("pipe MPEG-TS or fragmented MP4 to standard input, or give --synthetic")
		}
		p, err := client.NewPublisher(cfg)
		if err != nil {
			return usageError{err}
		}
		if err := socket.CheckBBR(); err != nil && slices.ContainsFunc(cfg.Relays, isTLS) {
			log.Warn(err.Error())
		}
		go warnOfExpiry(cmd.Context(), cfg.Token, log)
		err = publish(cmd.Context(), p, group, func(ctx context.Context) error {
			if isSynthetic {
				return publishSynthetic(ctx, p, source)
			}
			in := cmd.InOrStdin()
			if timeout > 0 {
				in = grouping.FailWhenSilent(in, group+timeout) // an encoder may write a group at a time
			}
			return publishStream(ctx, transmux.Config{Publisher: p, Group: group, FrameRate: rate, Program: int(program), Log: log}, in)
		})
		return advise(cfg.Mesh, err)
	}
	return cmd
}

func programFlag(cmd *cobra.Command, program *uint16) {
	cmd.Flags().Uint16Var(program, "program", 0, "the programme's `number`, if the MPEG-TS has several")
}

var frameRates = map[string]grouping.FrameRate{"auto": grouping.AutoRate, "constant": grouping.ConstantRate, "variable": grouping.VariableRate}

// isTLS reports whether a relay is reached by TLS over TCP, as one of a real mesh is unless by QUIC.
func isTLS(url string) bool { return strings.HasPrefix(url, "tls:") || strings.HasPrefix(url, "wss:") }

// publish runs feed, and finishes cleanly only if feed does or ctx ends it.
func publish(ctx context.Context, p *client.Publisher, group time.Duration, feed func(context.Context) error) error {
	defer p.Abort()
	select {
	case <-p.Done():
		return p.Err()
	case err := <-interruptible(ctx, group+time.Second, feed): // it stops at a boundary
		if errors.Is(err, grouping.ErrGoBack) {
			p.AbortCount()
		}
		// Ctrl-C reaches the encoder too, which may then stop without its trailer.
		if err != nil && (ctx.Err() == nil || !errors.Is(err, fmp4.ErrCutOff) && !errors.Is(err, errFeedEnded)) {
			return err
		}
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	return p.Close(closing)
}

// publishStream publishes a stream of MPEG-TS or of fragmented MP4.
func publishStream(ctx context.Context, cfg transmux.Config, stream io.Reader) (err error) {
	if cfg.Catalog, err = grouping.AddCatalog(cfg.Publisher); err != nil { // before any input, so that relays can tell if none comes
		return err
	}
	in := bufio.NewReaderSize(stream, 64<<10)
	if grouping.AwaitInput(in, cfg.Log) {
		err := transmux.Publish(ctx, cfg, func(f *transmux.Feed) error {
			_, err := in.WriteTo(f)
			return cmp.Or(err, errFeedEnded)
		})
		if errors.Is(err, mpegts.ErrNotTS) {
			return errors.New("the input is not MP4 or MPEG-TS; give ffmpeg -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1, or -f mpegts")
		}
		return err
	}
	reader, err := fmp4.NewReader(in)
	if err != nil {
		return err
	}
	if cfg.Program != 0 {
		return errors.New("--program is for MPEG-TS, and the input is MP4")
	}
	return grouping.Publish(ctx, reader, grouping.Config{Publisher: cfg.Publisher, Catalog: cfg.Catalog, Group: cfg.Group, FrameRate: cfg.FrameRate, Log: cfg.Log})
}

var errFeedEnded = errors.New("the input has stopped, and MPEG-TS cannot show that the encoder finished")

func publishSynthetic(ctx context.Context, p *client.Publisher, source synthetic.Source) error {
	track, err := p.AddTrack(client.TrackConfig{Name: synthetic.Track, Timescale: synthetic.Timescale, Period: source.Group})
	if err != nil {
		return err
	}
	list, err := grouping.AddCatalog(p)
	if err != nil {
		return err
	}
	err = list.Set(&catalog.Catalog{Video: catalog.Section{Renditions: map[string]catalog.Rendition{
		synthetic.Track: {Codec: "synthetic", Container: catalog.Container{Kind: "synthetic"}},
	}}})
	if err != nil {
		return err
	}
	source.Name = p.Source()
	if err := source.Run(ctx, track); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
