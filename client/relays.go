package client

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/auth"
)

// Check returns the error that NewPublisher or NewWatcher would have for m. It connects to nothing.
func (m Mesh) Check() error {
	_, err := m.prepare()
	return err
}

// LookAhead keeps the relays' names looked up until stop is called. A Watcher or Publisher does that
// itself, so this is for a server that makes them later, perhaps when its name server is down.
func (m Mesh) LookAhead() (stop func()) {
	relays, _ := m.prepare() // they will report a bad config
	return newDirectory(&m, relays, nil).close
}

// prepare validates m and fills in its defaults. It returns the relays in the order in which to try them.
func (m *Mesh) prepare() ([]string, error) {
	if len(m.Relays) == 0 {
		return nil, errors.New("no relays are listed")
	}
	queue := make([]string, 0, len(m.Relays))
	for _, relay := range m.Relays {
		if auth.HoldsToken(withoutQuery(relay)) {
			return nil, errors.New("a relay's URL holds a token, which belongs after ?jwt=")
		}
		u, err := url.Parse(relay)
		if err != nil || u.Host == "" || !slices.Contains(schemes, u.Scheme) {
			return nil, fmt.Errorf("relay %q is not a URL such as tls://HOST:PORT; the schemes are %s",
				withoutQuery(relay), strings.Join(schemes, ", "))
		}
		if !slices.Contains(queue, relay) {
			queue = append(queue, relay)
		}
	}
	if !m.InOrder {
		rand.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	}
	if m.Logger == nil {
		m.Logger = silent
	}
	return queue, nil
}

var (
	schemes = []string{"tls", "wss", "ws", "moql", "moqt", "https"}
	silent  = slog.New(slog.DiscardHandler)
)

// withoutQuery makes a relay's URL fit for a log: its query may hold a token.
func withoutQuery(relay string) string {
	base, _, _ := strings.Cut(urlOf(relay), "?")
	return base
}

// seed keeps one client's jitter apart from another's.
func seed() uint32 { return rand.Uint32() }
