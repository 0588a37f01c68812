package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// maxTakeRequest has room for the longest names, with every byte escaped.
	maxTakeRequest = 8 << 10
	// maxStamp is the end of the year 9999. It leaves room above any take for the next.
	maxStamp = 253_402_300_800_000
	// clocksAgree is how far a stamp may be from the relay's clock without a remark.
	clocksAgree = 5 * time.Second
)

// Controls are what an operator's token allows on the admin port.
type Controls struct {
	Taker
	Authorize func(path, token string) (auth.Grant, error)
	// StateBlank is relay.Relay's.
	StateBlank func(channel, source string, blank bool, stands time.Duration) error
	HLS        http.Handler // the relay's, which checks tokens itself
}

// Taker makes takes; see relay.Relay.Take.
type Taker interface {
	Take(ctx context.Context, take status.Take) (status.Receipts, error)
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

func (s *server) serveLatestTake(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, s.controls.TakeOf(media.CleanPath(r.URL.Query().Get("channel"))))
}

func (s *server) serveTake(w http.ResponseWriter, r *http.Request) {
	var req report.TakeRequest
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTakeRequest)).Decode(&req)
	if req.Channel = media.CleanPath(req.Channel); err != nil || req.Channel == "" || req.Auto == (req.Source != "") {
		http.Error(w, `send {"channel": PATH, "source": NAME} or {"channel": PATH, "auto": true}`, http.StatusBadRequest)
		return
	}
	switch grant, allowed := s.operator(w, r, req.Channel, "a take"); {
	case !allowed:
	case s.process().Pooled:
		http.Error(w, "this relay belongs to a pool, which makes no takes; ask one that the mesh file names", http.StatusConflict)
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

// operator reports whether a request's token may operate a channel, and answers it if not.
func (s *server) operator(w http.ResponseWriter, r *http.Request, channel, what string) (auth.Grant, bool) {
	token := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
	grant, err := s.controls.Authorize("/", token)
	switch {
	case err != nil && token != "":
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case !grant.CanOperate(channel):
		http.Error(w, "unauthorized: "+what+" needs a token for its channel from 'hitless token --operate'", http.StatusForbidden)
	default:
		return grant, true
	}
	return grant, false
}

func (s *server) take(ctx context.Context, req report.TakeRequest, holder string) (result report.TakeResult, err error) {
	p, now, latest := s.process(), time.Now(), s.controls.TakeOf(req.Channel)
	take := status.Take{Channel: req.Channel, Source: req.Source, Holder: holder, Version: cmp.Or(req.Stamp, status.Stamp(now, latest))}
	var f facts
	f.setRoutes(s.relay.Routes(req.Channel))
	switch c := describeChannel(req.Channel, f, p.Lineup, now); {
	case take.Version > max(maxStamp, latest.Version+1):
		err = errors.New("the stamp must be in milliseconds since 1970")
	case len(c.Up) == 0 && (!req.Auto || latest.Source == "" && !p.Lineup.Find(req.Channel).Manual):
		err = fmt.Errorf("this relay knows no source of %s just now, so nothing was taken", req.Channel)
	case !req.Auto && (req.Source != media.Slate || len(f.slates) == 0):
		result.Warnings, err = vetTake(c, f.routes, req.Source, now)
	}
	if err != nil {
		return result, err
	}
	if result.Receipts, err = s.controls.Take(ctx, take); errors.Is(err, route.ErrLaterTake) {
		return result, fmt.Errorf("%w. %s", err, report.DescribeTake(s.controls.TakeOf(req.Channel)))
	} else if err != nil {
		return result, err
	}
	for _, relay := range relays(s.relay.Topology(), s.relay.Links(), p) {
		if relay.State == "unreachable" {
			result.Unreachable = append(result.Unreachable, relay.Name)
		} else if !slices.Contains(result.Unconfirmed, relay.Name) {
			result.Confirmed++
		}
	}
	warn := func(format string, relays []string) {
		if len(relays) > 0 {
			result.Warnings = append(result.Warnings, fmt.Sprintf(format, strings.Join(relays, ", ")))
		}
	}
	warn("Not confirmed, and perhaps not saved, by %s. A relay can't confirm while it or its disk hangs, or while it is linked only through one that does.", result.Unconfirmed)
	warn("Not saved at %s, so a restart of every relay may lose the take. A relay that can't write its file of takes logs why, and under --dev it has none.", result.Unsaved)
	warn("Out of reach: %s. Each learns of the take when it is back.", result.Unreachable)
	if apart := stampedAt(take).Sub(now).Abs(); apart > clocksAgree {
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"The take's stamp is %v from this relay's clock. Check the operators' clocks, which decide between takes made on two sides of a cut.", apart.Round(time.Second)))
	}
	return result, nil
}

func stampedAt(k status.Take) time.Time { return time.UnixMilli(int64(k.Version)) }

// Took notes a take that has come into force. One that the relay learns of late, as after a restart, says so.
func (h *History) Took(k status.Take) {
	now, text := time.Now(), report.DescribeTake(k)
	if made := stampedAt(k); now.Sub(made) > clocksAgree && made.Year() > 2000 { // an old file of takes counts from 1
		text = fmt.Sprintf("This relay learnt what was decided at %s: %s", made.UTC().Format(time.RFC3339), text)
	}
	h.add(report.Event{At: now, Channel: k.Channel, Kind: report.Took, Text: text})
}

// Failed notes a failure that manual failback follows.
func (h *History) Failed(f status.Failure) {
	if !f.Cleared {
		h.add(report.Event{At: time.Now(), Channel: f.Channel, Kind: report.Took, Text: report.DescribeFailure(f.Source)})
	}
}

// addChoices adds the channels whose next programme a take or a manual failover will decide, whether or not they have a source.
func addChoices(all map[string]facts, choices status.Choices, own *lineup.Lineup) {
	versions := map[string]uint64{}
	for _, k := range choices.Takes {
		versions[k.Channel] = k.Version
		if _, listed := all[k.Channel]; !listed && inForce(k, own.Find(k.Channel)) {
			all[k.Channel] = facts{}
		}
	}
	slices.SortFunc(choices.Failures, func(a, b status.Failure) int { return cmp.Compare(a.Place, b.Place) })
	for _, failure := range choices.Failures {
		if f := all[failure.Channel]; !failure.Cleared && failure.Under == versions[failure.Channel] && own.Find(failure.Channel).Manual {
			f.failed = failure.Source
			all[failure.Channel] = f
		}
	}
}

func inForce(k status.Take, entry lineup.Entry) bool {
	return k.Source != "" && (k.Holder != "" || entry.Manual)
}

// collectTakes names the operators' takes of the most urgent channels.
func collectTakes(out samples, list []report.Channel) {
	taken := slices.DeleteFunc(slices.Clone(list), func(c report.Channel) bool { return c.Take.Holder == "" })
	for _, c := range taken[:min(len(taken), maxSeries)] {
		out.gauge("take_timestamp_seconds", "When an operator made a take that still stands.", float64(stampedAt(c.Take).Unix()), "channel", c.Name, "source", c.Take.Source)
	}
}

// describeChoice returns the take in force, if any, and sentences about whatever outranks the costs of a channel's sources.
func describeChoice(f facts, entry lineup.Entry) (take status.Take, text string) {
	var says []string
	if inForce(f.take, entry) {
		take, says = f.take, []string{report.DescribeTake(f.take)}
	} else if entry.Prefer != "" {
		says = []string{"The line-up prefers source " + entry.Prefer + "."}
	}
	s := status.Standing{Failed: f.failed}
	if len(f.routes) > 0 {
		s = f.routes[0].Standing
	}
	switch others := onAirInstead(slices.Concat(f.routes, f.slates), take.Source); {
	case s.Stays != "":
		says = append(says, fmt.Sprintf("This relay failed over to source %s and stays there, as the channel's failback is manual.", s.Stays))
	case s.Failed != "":
		says = append(says, report.DescribeFailure(s.Failed))
	case take.Source != "" && others != "":
		says = append(says, fmt.Sprintf("Viewers here have %s just now.", others))
	}
	return take, strings.Join(says, " ")
}
