package client

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
)

const (
	// A relay that fails is left alone for this long at most, so that one that
	// restarts is found well within the three seconds that playback may take.
	firstBackoff, maxBackoff = 50 * time.Millisecond, time.Second
	// A relay that is full or draining, or that rejects the token, is left for longer.
	maxRefusedBackoff = 8 * time.Second
	// A connection that lasted this long wipes its relay's record of failures.
	stableAfter = 3 * time.Second
)

// roster decides which relay to try next: the one tried longest ago, among those
// that are not being backed off from. Its owner does the locking.
type roster struct {
	queue   []string
	backoff map[string]backoff
}

type backoff struct {
	until    time.Time
	failures int
}

// prepare validates m and fills in its defaults.
func (m *Mesh) prepare() (roster, error) {
	if len(m.Relays) == 0 {
		return roster{}, errors.New("no relays are listed")
	}
	queue := make([]string, 0, len(m.Relays))
	for _, relay := range m.Relays {
		if auth.HoldsToken(withoutQuery(relay)) {
			return roster{}, errors.New("a relay's URL holds a token, which belongs after ?jwt=")
		}
		u, err := url.Parse(relay)
		if err != nil || u.Host == "" || !slices.Contains(schemes, u.Scheme) {
			return roster{}, fmt.Errorf("relay %q is not a URL such as tls://HOST:PORT; the schemes are %s",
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
	return roster{queue: queue}, nil
}

var (
	schemes = []string{"tls", "wss", "ws", "moql", "moqt", "https"}
	silent  = slog.New(slog.DiscardHandler)
)

// withoutQuery makes a relay's URL fit for a log: its query may hold a token.
func withoutQuery(relay string) string {
	base, _, _ := strings.Cut(relay, "?")
	return base
}

// take returns the next relay that skip does not rule out. If there is none, it
// returns "" and when to ask again, or the zero time if waiting will not help.
func (r *roster) take(now time.Time, skip func(relay string) bool) (string, time.Time) {
	var again time.Time
	for i, relay := range r.queue {
		if skip(relay) {
			continue
		}
		if until := r.backoff[relay].until; until.After(now) {
			again = earlier(again, until)
			continue
		}
		r.queue = append(slices.Delete(r.queue, i, i+1), relay)
		return relay, time.Time{}
	}
	return "", again
}

// news reports whether a failure, of which failed has not been told yet, is worth a line in the log.
func (r *roster) news(relay string, since, now time.Time) bool {
	const repeatEvery = 30
	return r.backoff[relay].failures%repeatEvery == 0 || now.Sub(since) > stableAfter
}

// failed backs off from a relay whose connection, dialled at since, is over.
func (r *roster) failed(relay string, since, now time.Time, refused bool) {
	b := r.backoff[relay]
	if now.Sub(since) > stableAfter {
		b.failures = 0
	}
	delay := min(firstBackoff<<min(b.failures, 8), maxBackoff)
	switch {
	case refused:
		delay = min(time.Second<<min(b.failures, 8), maxRefusedBackoff)
	case now.Sub(since) > maxBackoff:
		delay = firstBackoff // a dial that timed out was its own pause
	}
	if r.backoff == nil {
		r.backoff = map[string]backoff{}
	}
	r.backoff[relay] = backoff{now.Add(delay/2 + rand.N(delay/2)), b.failures + 1}
}

// earlier returns the earlier of two deadlines, where the zero time means none.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
