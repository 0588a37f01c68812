package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/daemon/config"
)

func newCerts() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs [RELAY]...",
		Short: "Issue or renew relays' certificates, or add a token key",
		Long: `Bring relays/NAME up to date for each relay in the mesh file.

Relays without a valid certificate for their address get one, and those named are
renewed. A certificate keeps its key, and its hosts unless --host gives others.
Changes to ca.crt and token-keys.json are carried over to each relay's copies,
which keep what you added to them.

Copy the directories to the relays, which reload them without dropping anyone.`,
		Example: `  hitless certs                  # after adding a relay to mesh.yaml
  hitless certs edge-lon-7       # for a relay of the pool edge-lon-*
  hitless certs --all            # renew every certificate
  hitless certs --new-token-key  # sign with a new key; earlier tokens stay valid`,
	}
	path := meshFileFlag(cmd)
	all := cmd.Flags().Bool("all", false, "renew every relay's certificate")
	hosts := cmd.Flags().StringArray("host", nil, "another `HOST` by which sources and viewers reach the relays; repeatable")
	newKey := cmd.Flags().Bool("new-token-key", false, "add a token key, and sign with it from now on")
	restore := cmd.Flags().String("restore-from", "", "first make ca.crt and token-keys.json what was last copied to `RELAY`")
	cmd.RunE = func(cmd *cobra.Command, renew []string) error {
		mesh, err := config.Load(*path)
		if err != nil {
			return err
		}
		for _, name := range renew {
			if mesh.Entry(name) == nil || config.CheckName(name) != nil {
				return usagef("%s has no relay %q, and no pool for it; list it there first", *path, name)
			}
		}
		for _, host := range *hosts {
			if config.CheckAddress(net.JoinHostPort(strings.TrimPrefix(host, "*."), config.DefaultPort)) != nil || strings.Contains(host, ":") && net.ParseIP(host) == nil {
				return usagef("--host %q is not one DNS name or IP address, without a port", host)
			}
		}
		if len(*hosts) > 0 && len(renew) == 0 && !*all {
			return usagef("--host needs the relays to renew, or --all")
		}
		dir, out := mesh.Dir(), cmd.OutOrStdout()
		if *restore != "" {
			if err := restoreTrust(mesh, *restore); err != nil {
				return err
			}
		}
		if err := ensureAuthority(cmd, dir); err != nil {
			return err
		}
		if *newKey {
			if err := dir.AddTokenKey(); err != nil {
				return err
			}
			fmt.Fprintf(out, "New token key. Copy each relay's whole directory, with its %s, before you hand out a token.\n", auth.TokenKeysFile)
		}
		// One relay's trouble must not keep a retired key in the others' files.
		names := relayNames(mesh, renew...)
		failures := dir.NoteRetiredKeys(names)
		for _, name := range names {
			r := &config.Relay{Name: name, Address: mesh.Entry(name).Address}
			failures = errors.Join(failures, updateRelay(out, mesh, r, *all || slices.Contains(renew, r.Name), *hosts))
		}
		return failures
	}
	return cmd
}

func restoreTrust(mesh *config.Mesh, from string) error {
	if !slices.Contains(relayNames(mesh), from) {
		return usagef("--restore-from: the mesh file has no relay %q", from)
	}
	return mesh.Dir().Restore(from, relayNames(mesh))
}

// relayNames returns those that the file names, and those of its pools that have credentials or are about to.
func relayNames(mesh *config.Mesh, further ...string) (names []string) {
	issued, _ := os.ReadDir(mesh.Dir().RelayDir("")) // there may be none yet
	candidates := mesh.Names()
	for _, dir := range issued {
		candidates = append(candidates, dir.Name())
	}
	for _, name := range append(candidates, further...) {
		if mesh.Entry(name) != nil && config.CheckName(name) == nil && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// updateRelay leaves a relay with credentials that it can start with. A renewal is for hosts, if there are any.
func updateRelay(out io.Writer, mesh *config.Mesh, r *config.Relay, renew bool, hosts []string) error {
	dir := mesh.Dir()
	before := trusted(dir, r.Name)
	notes, err := dir.Share(r.Name)
	for _, note := range notes {
		fmt.Fprintln(out, note)
	}
	if err != nil {
		return err
	}
	if !renew || len(hosts) == 0 {
		hosts = dir.RelayHosts(r.Name)
	}
	did := "kept"
	if trusted(dir, r.Name) != before {
		did = "edited"
	}
	lacks := slices.ContainsFunc(addressHosts(mesh, r), func(host string) bool { return !slices.Contains(hosts, host) })
	if renew || lacks || dir.CheckRelay(r.Name) != nil {
		if err := issueRelay(mesh, r, hosts); err != nil {
			return err
		}
		did = "issued"
	}
	fmt.Fprintf(out, "%-6s %s\n", did, dir.RelayDir(r.Name))
	return nil
}

// trusted returns the text of a relay's authorities and token keys.
func trusted(dir auth.Mesh, relay string) (texts [2]string) {
	for i, file := range []string{auth.CAFile, auth.TokenKeysFile} {
		text, _ := os.ReadFile(filepath.Join(dir.RelayDir(relay), file)) // a new relay has none
		texts[i] = string(text)
	}
	return texts
}

// ensureAuthority starts one for a mesh file that was written without init. It
// never starts a second beside credentials that another has issued.
func ensureAuthority(cmd *cobra.Command, dir auth.Mesh) error {
	if !missing(dir.Path(auth.CAKeyFile)) && !dir.Unfinished() {
		return nil
	}
	if err := dir.Init(); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is missing; run this where the mesh was created, or see the runbook if the key is lost", dir.Path(auth.CAKeyFile))
	} else if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Created a new certificate authority and token key.")
	return nil
}

func issueRelay(mesh *config.Mesh, r *config.Relay, hosts []string) error {
	return mesh.Dir().IssueRelay(r.Name, append(addressHosts(mesh, r), hosts...))
}

// addressHosts returns those at which peers and viewers are told to reach a relay, spelt as its certificate does.
func addressHosts(mesh *config.Mesh, r *config.Relay) (hosts []string) {
	s, _ := mesh.Settings(r.Name) // the file has been checked
	for _, address := range []string{r.Address, strings.ReplaceAll(s.PublicAddress, "{name}", r.Name)} {
		host, _, _ := net.SplitHostPort(address)
		if ip := net.ParseIP(host); ip != nil {
			host = ip.String()
		}
		if host != "" && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
