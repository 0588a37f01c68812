package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/logqueue"
)

// clientFlags is meshFlags for a command that has a token of its own.
func clientFlags(cmd *cobra.Command) func(*slog.Logger) (client.Mesh, error) {
	read := meshFlags(cmd)
	token := cmd.Flags().String("token", "", "the `JWT` that grants the channel (default $HITLESS_TOKEN)")
	return func(log *slog.Logger) (client.Mesh, error) {
		mesh, err := read(log)
		// A token that was read from a file or pasted often brings a line end along.
		mesh.Token = strings.TrimSpace(cmp.Or(*token, os.Getenv("HITLESS_TOKEN")))
		return mesh, err
	}
}

// meshFlags adds the flags with which a client reaches a mesh, and returns the function that reads them.
func meshFlags(cmd *cobra.Command) func(*slog.Logger) (client.Mesh, error) {
	var mesh client.Mesh
	var ca string
	flags := cmd.Flags()
	flags.StringArrayVar(&mesh.Relays, "relay", nil, "a relay's `URL`, such as tls://HOST:PORT, or ws://HOST:PORT with --dev; repeat it to have others to move to")
	flags.StringVar(&ca, "ca", "", "a PEM `file` with the authority that signed the relays' certificates (default: the system's)")
	return func(log *slog.Logger) (client.Mesh, error) {
		if len(mesh.Relays) == 0 {
			return mesh, usagef("--relay is required, such as --relay ws://127.0.0.1:4443")
		}
		for _, relay := range mesh.Relays {
			if base, _, _ := strings.Cut(relay, "?"); strings.Count(base, "://") > 1 {
				return mesh, usagef("--relay takes one URL; repeat it for each relay")
			}
		}
		mesh.Logger = log
		if ca != "" {
			roots, err := auth.LoadRoots(ca)
			if err != nil {
				return mesh, usagef("--ca: %w", err)
			}
			mesh.TLS = &tls.Config{RootCAs: roots}
		}
		return mesh, nil
	}
}

// advise names the flag that a refused client lacks.
func advise(mesh client.Mesh, err error) error {
	if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); untrusted {
		return fmt.Errorf("%w\nGive --ca the mesh's %s, or no --ca if the relay has a public-cert", err, auth.CAFile)
	}
	if !errors.Is(err, client.ErrRefused) || mesh.Token != "" {
		return err
	}
	// A reason that begins with the channel is about the source's name or tracks.
	if _, why, ok := strings.Cut(err.Error(), auth.ErrUnauthorized.Error()); ok && !strings.HasPrefix(why, ": channel ") {
		return fmt.Errorf("%w\nGive --token, or set HITLESS_TOKEN; 'hitless token' issues one", err)
	}
	return err
}

// clientLog returns the log of publish or watch.
func clientLog(cmd *cobra.Command) (log *slog.Logger, flush func()) {
	return logqueue.New(cmd.ErrOrStderr(), func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
