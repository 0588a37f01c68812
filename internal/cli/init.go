package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/config"
)

func newInit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init NAME=HOST[:PORT]...",
		Short: "Create a mesh: its file, certificates and token key",
		Long: `Create a mesh of the named relays, each linked to all the others.

Beside the mesh file go a certificate authority, the key that signs tokens, and
relays/NAME with each relay's credentials. HOST is where others reach the relay.`,
		Example: "  hitless init lon=lon.example.com fra=fra.example.com nyc=nyc.example.com",
		Args:    cobra.MinimumNArgs(1),
	}
	path := meshFileFlag(cmd)
	egress := cmd.Flags().String("egress", "1Gbit/s", "the `RATE` of each relay's network towards viewers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		egressLine := config.AssumedEgress
		if cmd.Flags().Changed("egress") {
			egressLine = "egress: " + *egress
		}
		text, err := meshFileText(args, egressLine)
		if err != nil {
			return usageError{err}
		}
		mesh, err := config.Parse(*path, []byte(text))
		if err != nil {
			return usageError{err}
		}
		dir := mesh.Dir()
		if have, err := os.ReadFile(*path); !errors.Is(err, fs.ErrNotExist) && (!dir.Unfinished() || string(have) != text) {
			return fmt.Errorf("%s already exists; to add a relay, list it there and run 'hitless certs'", *path)
		}
		steps := []func() error{func() error { return auth.WriteFile(*path, []byte(text), 0o644) }}
		for _, r := range mesh.Relays {
			steps = append(steps, func() error { return issueRelay(mesh, r, nil) })
		}
		if err := dir.Init(steps...); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Created %[1]s, and credentials for: %[2]s
Its egress limits each relay to %[8]s. Correct that if their ports differ.

Keep %[3]s and %[4]s here. No relay needs them.
Give each relay %[1]s and its own %[5]s, then start it:
    hitless relay --config %[1]s --name %[6]s
Sources and viewers need %[7]s and a token:
    hitless token --config %[1]s --publish news/one
    hitless token --config %[1]s --watch news
`, *path, strings.Join(mesh.Names(), " "), dir.Path(auth.CAKeyFile), dir.Path(auth.SigningKeyFile),
			dir.RelayDir("NAME"), mesh.Relays[0].Name, dir.Path(auth.CAFile), *egress)
		return nil
	}
	return cmd
}

// meshFileFlag adds --config to a command that works in a mesh's directory.
func meshFileFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("config", envOr("config", "mesh.yaml"), "the mesh `FILE`")
}

// envOr returns the variable that stands for a flag, or a fallback if it is unset.
func envOr(flag, fallback string) string {
	if v := os.Getenv(config.Variable(flag)); v != "" {
		return v
	}
	return fallback
}

func meshFileText(relays []string, egressLine string) (string, error) {
	var b strings.Builder
	fmt.Fprintf(&b, `# Give this file to every relay. They reread it when it changes.
# After an edit, run 'hitless check'; after adding a relay, 'hitless certs'.

# Any of these keys may also be set under one relay.
defaults:
  # The rate of the network towards viewers. A relay fills about three fifths of it.
  %s
  # Prefixes of the channels that anyone may watch without a token.
  public: []
  # A certificate that browsers trust, for sources and viewers.
  # public-cert: /etc/hitless/public/fullchain.pem
  # public-key: /etc/hitless/public/privkey.pem

relays:
`, egressLine)
	var names []string
	sharing := map[string]int{} // relays so far on each host
	for _, arg := range relays {
		name, addr, ok := strings.Cut(arg, "=")
		if !ok {
			return "", fmt.Errorf("%q is not NAME=HOST[:PORT]", arg)
		}
		if !strings.Contains(addr, ":") || net.ParseIP(addr) != nil {
			addr = net.JoinHostPort(addr, config.DefaultPort)
		}
		if err := errors.Join(config.CheckName(name), config.CheckAddress(addr)); err != nil {
			return "", err
		}
		host, _, _ := net.SplitHostPort(addr)
		if strings.HasPrefix(addr, "[") {
			addr = strconv.Quote(addr)
		}
		fmt.Fprintf(&b, "  %s:\n    address: %s\n", name, addr)
		if config.IsLoopback(host) {
			host = "localhost"
		}
		if n := sharing[host]; n > 0 {
			admin, _ := net.ResolveTCPAddr("tcp", config.DefaultAdmin)
			admin.Port += n
			fmt.Fprintf(&b, "    admin: %s\n", admin)
		}
		sharing[host]++
		names = append(names, name)
	}
	if len(names) > 1 {
		fmt.Fprintf(&b, `
# Each item links every pair of the relays that it names.
links:
  - between: [%s]
    cost: 1
`, strings.Join(names, ", "))
	}
	fmt.Fprintf(&b, `
# The line-up states what relays would otherwise guess. The first entry that matches applies.
# channels:
#   - match: news/*
#     period: 2s
#     sources: {main: [%s], backup: [%s]} # and the relays at which each may enter
#     tracks: {video: h264, audio: {codec: aac, language: eng}}
`, names[0], names[len(names)-1])
	return config.Sealed(b.String()), nil
}
