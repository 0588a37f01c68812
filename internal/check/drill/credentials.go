package drill

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/format/textfile"
)

const (
	publishToken  = "publish.jwt"
	watchToken    = "watch.jwt"
	operateToken  = "operate.jwt"
	tokenLifetime = 7 * 24 * time.Hour
)

// Credentials is a mesh's directory, with a token each for sources, viewers and takes.
type Credentials string

func (c Credentials) relayDir(name string) string { return auth.Mesh(c).RelayDir(name) }

// Make creates a mesh of its own for a drill: an authority, each relay's
// certificate, and the tokens.
func (c Credentials) Make(p *plan.Plan, hosts []string) error {
	mesh := auth.Mesh(c)
	if err := os.MkdirAll(string(c), 0o700); err != nil {
		return err
	}
	if err := mesh.Vacant(publishToken, watchToken, operateToken); err != nil {
		return err
	}
	return mesh.Init(func() error { return issue(mesh, p, hosts) })
}

func issue(mesh auth.Mesh, p *plan.Plan, hosts []string) error {
	for i, relay := range p.Relays {
		host, _, _ := net.SplitHostPort(hosts[i])
		if err := mesh.IssueRelay(relay.Name, []string{host}); err != nil {
			return err
		}
	}
	expiry := jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(tokenLifetime))}
	for file, scope := range map[string]auth.Scope{publishToken: {Publish: []string{""}}, watchToken: {Watch: []string{""}}, operateToken: {Operate: []string{""}}} {
		token, err := auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: scope, RegisteredClaims: expiry})
		if err != nil {
			return err
		}
		if err := auth.WriteFile(mesh.Path(file), []byte(token+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// client returns how a source or viewer verifies the relays, and its token.
func (c Credentials) client(tokenFile string, hosts []string) (*tls.Config, string, error) {
	if c == "" {
		for _, addr := range hosts {
			if host, _, _ := net.SplitHostPort(addr); !net.ParseIP(host).IsLoopback() {
				return nil, "", fmt.Errorf("%s is not a loopback address, so --credentials is required", addr)
			}
		}
		// A --dev relay makes up its certificate.
		return &tls.Config{InsecureSkipVerify: true}, "", nil
	}
	roots, err := auth.LoadRoots(auth.Mesh(c).Path(auth.CAFile))
	if err != nil {
		return nil, "", err
	}
	token, err := textfile.Read(auth.Mesh(c).Path(tokenFile))
	return &tls.Config{RootCAs: roots}, strings.TrimSpace(string(token)), err
}

var placeholder = regexp.MustCompile(`\{(name|i(\+\d{1,9})?)\}`)

// ParseHosts returns the address of each relay of a plan, from a list separated
// by commas or spaces, from @FILE that holds one, or from one pattern in which
// {name}, {i} and {i+N} stand for the relay's name and index.
func ParseHosts(p *plan.Plan, text string) ([]string, error) {
	if path, ok := strings.CutPrefix(text, "@"); ok {
		list, err := textfile.Read(path)
		if err != nil {
			return nil, err
		}
		text = string(list)
	}
	hosts := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if len(hosts) == 1 && placeholder.MatchString(text) {
		pattern := hosts[0]
		hosts = nil
		for i, relay := range p.Relays {
			hosts = append(hosts, placeholder.ReplaceAllStringFunc(pattern, func(field string) string {
				if field == "{name}" {
					return relay.Name
				}
				offset, _ := strconv.Atoi(strings.Trim(field, "{i}")) // none is 0
				return strconv.Itoa(i + offset)
			}))
		}
	}
	if len(hosts) != len(p.Relays) {
		return nil, fmt.Errorf("%d addresses for the scenario's %d relays", len(hosts), len(p.Relays))
	}
	for _, addr := range hosts {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}
