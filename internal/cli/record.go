package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/clients/ingest"
	"github.com/hitless/hitless/internal/clients/record"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/daemon/admin"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/session/hls"
)

func newRecord() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record --relay URL... --to DIR|s3://BUCKET/PREFIX [--keep DURATION] [--listen HOST:PORT] CHANNEL...",
		Short: "Record channels, and serve them as HLS for rewind and start-over",
		Long: `Record every track of some channels, with cues and subtitles. Recorders that share a folder
or a bucket fill each other's holes. With --listen it serves what any of them has saved:

  /hls/CHANNEL/index.m3u8?start=TIME[&end=TIME]   TIME is RFC 3339 or Unix seconds
  /hls/CHANNEL/index.m3u8?window=DURATION

S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`,
		Example: `  hitless record --relay ws://127.0.0.1:4443 --to recordings --keep 2h --listen 127.0.0.1:8080 news/one
  ffplay 'http://127.0.0.1:8080/hls/news/one/index.m3u8?window=30m'`,
	}
	var (
		cfg  record.Config
		door = recorderDoor{reloadFailed: admin.ReloadFailed()}
	)
	readMesh, flags := clientFlags(cmd), cmd.Flags()
	to := flags.String("to", "", "the `place` for the recordings: a folder, or s3://BUCKET/PREFIX")
	// See record.Config.Keep for what --keep gains, and why it is off.
	flags.DurationVar(&cfg.Keep, "keep", 0, "remove what is older than this, such as 2h or 168h (default: keep everything)")
	flags.StringVar(&door.address, "listen", "", "the `address` for HLS, which is HTTPS with --config (default: none)")
	flags.StringVar(&door.file, "config", "", "the mesh `file`; --listen admits the viewers that the relay --name would")
	flags.StringVar(&door.name, "name", "", "the `relay` in --config whose credentials --listen uses")
	adminAddress := flags.String("admin", "", "the `address` for /healthz and /metrics; keep it private (default: none)")
	cmd.MarkFlagsRequiredTogether("config", "name")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		survivePipes()
		ctx := cmd.Context()
		log, flush := clientLog(cmd)
		defer flush()
		mesh, err := readMesh(log)
		if err != nil {
			return err
		}
		switch {
		case len(args) == 0:
			return usagef("needs at least one CHANNEL")
		case cfg.Keep != 0 && cfg.Keep < record.MinKeep:
			return usagef("--keep must be at least %v", record.MinKeep)
		}
		for _, arg := range args {
			name := media.CleanPath(arg)
			if err := record.CheckChannel(name); err != nil {
				return usageError{err}
			}
			cfg.Channels = append(cfg.Channels, name)
		}
		if err := cmp.Or(mesh.Check(), door.check(mesh)); err != nil {
			return usageError{err}
		}
		cfg.Log = log
		machine.Frugal()
		go warnOfExpiry(ctx, mesh.Token, log)
		for {
			if err := runRecorder(ctx, cfg, *to, *adminAddress, door, mesh); !errors.Is(err, store.ErrMounted) {
				return err
			}
			log.Warn("a volume was mounted over the store, and hides what was saved beneath it; recording there from now on", "to", *to)
			time.Sleep(time.Second) // for its ports to close
		}
	}
	return cmd
}

func runRecorder(ctx context.Context, cfg record.Config, to, adminAddress string, door recorderDoor, mesh client.Mesh) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cfg.Store, err = store.Open(to, store.S3{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), Region: os.Getenv("AWS_REGION"),
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	})
	if err != nil {
		return usagef("--to: %w", err)
	}
	recorder, err := record.Open(ctx, cfg)
	if err != nil {
		return fmt.Errorf("--to %s: %w", to, err)
	}
	if adminAddress != "" {
		if err := serveAdmin(ctx, adminAddress, recorder.Admin(ingest.Admin(recorder.Metrics(), admin.OwnToken(mesh.Token), door.reloadFailed))); err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
	}
	if door.address != "" {
		if err := door.open(ctx, recorder, mesh, cfg.Log); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
	}
	cfg.Log.Info("recording", "channels", len(cfg.Channels), "to", to)
	return advise(mesh, recorder.Run(ctx, mesh))
}

// recorderDoor is where a recorder serves HLS, and to whom.
type recorderDoor struct {
	address, file, name string
	reloadFailed        prometheus.Gauge
}

// check lets a recorder serve without tokens only what anybody on its machine could watch anyway.
func (d recorderDoor) check(mesh client.Mesh) error {
	host, _, err := net.SplitHostPort(d.address)
	switch {
	case d.address == "" && d.file != "":
		return usagef("--config needs --listen")
	case d.address == "":
		return nil
	case err != nil:
		return usagef("--listen must be HOST:PORT")
	case d.file == "" && (!config.IsLoopback(host) || mesh.Token != "" || slices.ContainsFunc(mesh.Relays, holdsToken)):
		return usagef("--listen needs --config and --name, to check viewers' tokens; only a recorder that has no token and listens on loopback does without")
	}
	return nil
}

func (d recorderDoor) open(ctx context.Context, recording *record.Recorder, mesh client.Mesh, log *slog.Logger) error {
	var handler atomic.Pointer[http.Handler]
	port, err := net.Listen("tcp", d.address)
	if err != nil {
		return err
	}
	if d.file == "" {
		handler.Store(new(hls.Recorded(recording, auth.Dev("record").AuthorizeRequest, nil, log)))
	} else {
		credentials, err := followRelay(ctx, d.file, d.name, mesh, log, d.reloadFailed, func(credentials *auth.Store, s config.Settings) {
			handler.Store(new(hls.Recorded(recording, credentials.AuthorizeRequest, s.CookieOrigins, log)))
		})
		if err != nil {
			port.Close()
			return err
		}
		port = tls.NewListener(port, credentials.ServerTLS())
	}
	server := recording.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*handler.Load()).ServeHTTP(w, r) }))
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(port) //nolint:errcheck // it ends only when it is closed
	return nil
}
