package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
)

// maxTakeRequest has room for the longest names, with every byte escaped.
const maxTakeRequest = 8 << 10

// Controls are what an operator's token allows on the admin port.
type Controls struct {
	Taker
	Authorize func(path, token string) (auth.Grant, error)
	HLS       http.Handler // the relay's, which checks tokens itself
}

// Taker makes takes; see relay.Relay.Take.
type Taker interface {
	Take(ctx context.Context, channel, source, holder string) (take status.Take, unconfirmed []string, err error)
	TakeOf(channel string) status.Take
}

// servePreview gives the live page its pictures, since the browser may neither reach the public port nor trust its certificate.
func (s *server) servePreview(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Get("source") == "" {
		http.Error(w, "the admin port serves HLS only with ?source=NAME; viewers use the --listen port", http.StatusNotFound)
		return
	}
	s.controls.HLS.ServeHTTP(w, r)
}

func (s *server) serveTake(w http.ResponseWriter, r *http.Request) {
	var req report.TakeRequest
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTakeRequest)).Decode(&req)
	if req.Channel = media.CleanPath(req.Channel); err != nil || req.Channel == "" || req.Auto == (req.Source != "") {
		http.Error(w, `send {"channel": PATH, "source": NAME} or {"channel": PATH, "auto": true}`, http.StatusBadRequest)
		return
	}
	token := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
	switch grant, err := s.controls.Authorize("/", token); {
	case err != nil && token != "":
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case !grant.CanOperate(req.Channel):
		http.Error(w, "unauthorized: a take needs a token for its channel from 'hitless token --operate'", http.StatusForbidden)
	case s.state() == "starting":
		http.Error(w, "this relay has not caught up with the mesh yet", http.StatusServiceUnavailable)
	default:
		result, err := s.take(r.Context(), req, grant.Holder())
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		writeJSON(w, result)
	}
}

func (s *server) take(ctx context.Context, req report.TakeRequest, holder string) (result report.TakeResult, err error) {
	p, routes := s.process(), s.relay.Routes(req.Channel)
	c, entry := describeChannel(req.Channel, facts{routes: routes}, p.Lineup, time.Now()), entryOf(routes, p.Lineup.Find(req.Channel))
	warn := func(format string, args ...any) {
		result.Warnings = append(result.Warnings, fmt.Sprintf(format, args...))
	}
	switch up, known := c.Up[req.Source]; {
	case len(c.Up) == 0 && (!req.Auto || s.controls.TakeOf(req.Channel).Source == ""):
		return result, fmt.Errorf("this relay knows no source of %s", req.Channel)
	case req.Auto:
	case !known:
		return result, fmt.Errorf("%s has no source %q, only %.500s", req.Channel, req.Source, strings.Join(slices.Sorted(maps.Keys(c.Up)), ", "))
	case !up && entry.Manual:
		return result, fmt.Errorf("source %s is not sending, and with failback: manual nothing would return to it; take it once it works", req.Source)
	case !up:
		warn("Source %s is not sending. Viewers will get it once it does.", req.Source)
	case slices.Contains(c.Risks, report.Misaligned):
		warn("The channel's sources are misaligned. Viewers who are watching one can't change to the other, unless you stop theirs.")
	case slices.Contains(c.Risks, report.Mismatched):
		warn("The channel's sources differ in their tracks or formats, so some players may not follow.")
	}
	if result.Take, result.Unconfirmed, err = s.controls.Take(ctx, req.Channel, req.Source, holder); err != nil {
		return result, err
	}
	if latest := s.controls.TakeOf(req.Channel); latest != result.Take {
		return result, fmt.Errorf("it was replaced at once. %s", report.DescribeTake(latest))
	}
	for _, relay := range relays(s.relay.Topology(), s.relay.Links(), p) {
		if relay.State == "unreachable" {
			result.Unreachable = append(result.Unreachable, relay.Name)
		} else if !slices.Contains(result.Unconfirmed, relay.Name) {
			result.Confirmed++
		}
	}
	if len(result.Unconfirmed) > 0 {
		warn("Not confirmed by %s. A relay can't obey while it is paused, runs a release without takes, or is linked only through such relays.", strings.Join(result.Unconfirmed, ", "))
	}
	if len(result.Unreachable) > 0 {
		warn("Out of reach: %s. Each learns of the take when it is back.", strings.Join(result.Unreachable, ", "))
	}
	return result, nil
}

// Took notes a take that has come into force.
func (h *History) Took(k status.Take) {
	h.add(report.Event{At: time.Now(), Channel: k.Channel, Kind: report.Took, Text: report.DescribeTake(k)})
}
