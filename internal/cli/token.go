package cli

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/clients/ingest"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/format/media"
)

// longToken leaves a stream id room for the names of a channel and a source.
const longToken = 420

func newToken() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token (--publish PREFIX | --watch PREFIX | --operate PREFIX)...",
		Short: "Issue a token for a source, a viewer or an operator",
		Long: `Print a token that allows publishing, watching or operating the channels under each prefix.
An operator may take a source, preview one, and watch.

A prefix matches whole segments: news covers news/one, and not newsroom. The
prefix / covers everything. A relay closes a connection when its token expires,
or when its id is listed under revoked-tokens in the mesh file.`,
		Example: `  hitless token --publish news/one --expires 8760h
  hitless token --watch news --watch sport
  hitless token --watch sport/one --expires 1m --hls-session 4h
  hitless token --operate / --subject alice`,
		Args: cobra.NoArgs,
	}
	path := meshFileFlag(cmd)
	var claims auth.Claims
	flags := cmd.Flags()
	flags.StringArrayVar((*[]string)(&claims.Publish), "publish", nil, "allow publishing under `PREFIX`; repeatable")
	flags.StringArrayVar((*[]string)(&claims.Watch), "watch", nil, "allow watching under `PREFIX`; repeatable")
	flags.StringArrayVar((*[]string)(&claims.Operate), "operate", nil, "allow takes and previews under `PREFIX`; repeatable")
	flags.StringVar(&claims.Root, "root", "", "the `PATH` that the prefixes are relative to")
	flags.StringVar(&claims.Subject, "subject", "", "the `NAME` of the holder, which relays log beside the token's id")
	// --seats keeps a token's holders from filling a relay. It is off because a whole audience may share one token. Set it
	// when each viewer has their own. It has no gain to measure. See journal/bugs/session-that-reads-nothing-takes-every-seat.md.
	flags.IntVar(&claims.Seats, "seats", 0, "allow all its holders `N` subscriptions at each relay, catalogs aside (default: any number)")
	lifetime := flags.Duration("expires", 0, "the token's lifetime, such as 720h for 30 days, or 0 for no end (default 24h, or 8760h with --publish)")
	// --hls-session lets a token be short, and so of no use once it has leaked. It is off because it lets viewers watch past
	// the token's expiry. Set it when a site issues a token each time that somebody presses play. See journal/hls-sessions.md.
	session := flags.Duration("hls-session", 0, "let an HLS player that starts before the token expires go on for this long, such as 4h")
	key := flags.String("key", "", "the signing key's `FILE` (default "+auth.SigningKeyFile+" beside the mesh file)")
	keys := flags.String("stream-key", "", "print a short key in place of the token, and add both to this `FILE`, for 'hitless ingest --keys'")
	source := flags.String("source", "", "with --stream-key: the `NAME` of the source that the key stands for")
	cmd.MarkFlagsOneRequired("publish", "watch", "operate")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for _, prefixes := range [][]string{claims.Publish, claims.Watch, claims.Operate} {
			if slices.ContainsFunc(prefixes, func(p string) bool { return p == "" || strings.Contains(p, "*") }) {
				return usagef("a prefix can't be empty or hold *; / covers every channel")
			}
			for i, prefix := range prefixes {
				if doubt := config.Doubt(prefix); doubt != "" {
					cmd.PrintErrf("warning: %s; repeat the flag for each prefix\n", doubt)
				}
				prefixes[i] = media.CleanPath(prefix)
			}
		}
		switch {
		case claims.Seats < 0:
			return usagef("--seats %d is negative", claims.Seats)
		case *session != 0 && (*session < time.Second || *session > auth.MaxSession):
			return usagef("--hls-session must be from 1s to %.0fh, not %v", auth.MaxSession.Hours(), *session)
		case *keys != "" && (len(claims.Publish) != 1 || claims.Publish[0] == ""):
			return usagef("--stream-key needs one --publish, with the channel's whole path")
		case *keys == "" && *source != "":
			return usagef("--source needs --stream-key")
		}
		if !flags.Changed("expires") {
			// Both sources of a channel tend to get their tokens together, so a
			// short default would take both off the air at one moment.
			if *lifetime = 24 * time.Hour; len(claims.Publish) > 0 {
				*lifetime *= 365
			}
		}
		now := time.Now()
		claims.HLSSession = int(session.Seconds())
		claims.ID, claims.IssuedAt = rand.Text()[:16], jwt.NewNumericDate(now)
		if *lifetime < 0 {
			return usagef("--expires %v is negative", *lifetime)
		} else if *lifetime > 0 {
			claims.ExpiresAt = jwt.NewNumericDate(now.Add(*lifetime))
		}
		if *key == "" {
			*key = filepath.Join(filepath.Dir(*path), auth.SigningKeyFile)
			if missing(*key) {
				return fmt.Errorf("%s is missing; run this where 'hitless init' ran, or pass --config or --key", *key)
			}
		}
		token, err := auth.Sign(*key, claims)
		if err != nil {
			return err
		}
		if *keys != "" {
			if token, err = ingest.AddKey(*keys, ingest.Key{Channel: media.CleanPath(claims.Root + "/" + claims.Publish[0]), Source: *source, Token: token}); err != nil {
				return err
			}
		} else if len(claims.Publish) > 0 && len(token) > longToken {
			cmd.PrintErrln("warning: this token may not fit in an SRT stream id, which has 512 bytes at most; --stream-key gives a short key")
		}
		cmd.PrintErrln("id", claims.ID)
		if claims.ExpiresAt != nil {
			cmd.PrintErrln("expires", claims.ExpiresAt.UTC().Format(time.RFC3339))
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
		return err
	}
	return cmd
}
