package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/clients/ingest"
	"github.com/hitless/hitless/internal/machine"
)

func newIngest() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ingest --relay URL... [--srt HOST:PORT] [--rtmp HOST:PORT]",
		Short: "Publish encoders' SRT and RTMP feeds, for any number of channels",
		Long: `Take feeds from encoders, and publish each as a source. A sender names its channel and brings
its own token, or a stream key that stands for one. The relays judge it before it goes on air.

  SRT stream id   publish:CHANNEL[:SOURCE[:TOKEN]]  or  #!::m=publish,r=CHANNEL[,u=SOURCE][,s=TOKEN]
  RTMP            rtmp://HOST:PORT/CHANNEL[?source=NAME&jwt=TOKEN]`,
		Example: `  hitless ingest --relay ws://127.0.0.1:4443 --srt 127.0.0.1:8890 --rtmp 127.0.0.1:1935
  ffmpeg -re -i film.mp4 -c:v libx264 -c:a aac -force_key_frames 'expr:gte(t,n_forced*2)' \
    -f mpegts 'srt://127.0.0.1:8890?streamid=publish:news/one:main'`,
		Args: cobra.NoArgs,
	}
	cfg := ingest.Config{Admitted: warnOfExpiry}
	mesh, feeds, flags := meshFlags(cmd), feedFlags(cmd), cmd.Flags()
	flags.StringVar(&cfg.SRT, "srt", "", "the UDP `address` for SRT callers")
	flags.StringVar(&cfg.RTMP, "rtmp", "", "the TCP `address` for RTMP, and for RTMPS with --rtmp-cert")
	// A passphrase encrypts the feeds, and keeps out whoever has only read a token. It is off because every encoder must
	// have it first. Set it on a public network. Its cost was not measured. journal/ingest-door.md has how senders are let in.
	flags.StringVar(&cfg.Passphrase, "srt-passphrase", "", "the `text` that every SRT sender must encrypt with (default $HITLESS_SRT_PASSPHRASE)")
	flags.StringVar(&cfg.Cert, "rtmp-cert", "", "a PEM `file` with the certificate for RTMPS")
	flags.StringVar(&cfg.Key, "rtmp-key", "", "a PEM `file` with that certificate's key")
	// Keys let in encoders whose fields are too short for a token. There are none by default, since the file holds tokens
	// and must be guarded. Give one for such encoders. It has no gain to measure. See journal/ingest-door.md.
	flags.StringVar(&cfg.Keys, "keys", "", "a `file` of stream keys, from 'hitless token --stream-key'; it is read again when it changes")
	flags.StringVar(&cfg.Source, "source", "", "the `name` of sources whose senders give none (default: random)")
	flags.Uint32Var(&cfg.Cost, "cost", 0, "the cost of sources whose senders give none; the mesh plays the cheapest that works")
	admin := flags.String("admin", "", "the `address` for /healthz and /metrics; keep it private (default: none)")
	cmd.MarkFlagsOneRequired("srt", "rtmp")
	cmd.MarkFlagsRequiredTogether("rtmp-cert", "rtmp-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		survivePipes()
		log, flush := clientLog(cmd)
		defer flush()
		if cfg.Mesh, err = mesh(log); err != nil {
			return err
		}
		if cfg.Media, cfg.Timeout, err = feeds(); err != nil {
			return err
		}
		cfg.Mesh.InOrder, cfg.Passphrase = true, cmp.Or(cfg.Passphrase, os.Getenv("HITLESS_SRT_PASSPHRASE"))
		if err := cmp.Or(ingest.CheckPassphrase(cfg.Passphrase), cfg.Mesh.Check()); err != nil {
			return usageError{err}
		}
		if slices.ContainsFunc(cfg.Mesh.Relays, holdsToken) {
			return usagef("a token in --relay would let in every sender; each brings its own")
		}
		warnOfSlowTCP(cfg.Mesh)
		cfg.Load = machine.NewShare().Read
		machine.Frugal()
		server, err := ingest.Listen(cfg)
		if err != nil {
			return err
		}
		if *admin != "" {
			if err := serveAdmin(cmd.Context(), *admin, server.Admin()); err != nil {
				return fmt.Errorf("--admin: %w", err)
			}
		}
		return server.Serve(cmd.Context())
	}
	return cmd
}

func holdsToken(relay string) bool {
	u, err := url.Parse(relay)
	return err == nil && u.Query().Has("jwt")
}

func serveAdmin(ctx context.Context, address string, handler http.Handler) error {
	port, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(port) //nolint:errcheck // it ends only when it is closed
	return nil
}
