package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/monitor"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// longestWord is the most that an outside monitor's word may stand, so that one which has died is soon forgotten.
const longestWord = 10 * time.Minute

// blankness says which of a source's tracks are blank, or returns "". It leaves out what is usual in a programme: a still
// picture beside a source that is not clearly moving, or of a lone one that never has, and the pauses of a sound track with a role, such as audio description.
func (s source) blankness(all []source) string {
	var says []string
	alone := !slices.ContainsFunc(all, func(other source) bool { return other.name != s.name })
	for _, t := range s.tracks {
		if t.Blank.By == 0 {
			continue
		}
		shared := slices.ContainsFunc(all, func(other source) bool {
			theirs, has := other.record().Counterpart(s.record(), t)
			return other.name != s.name && has && !theirs.Shows.Refutes(t.Blank)
		})
		switch {
		case t.Blank.Still && shared, t.Unmoved && alone, t.Role != "" && !s.route.Outshone:
		case t.Blank.Still:
			says = append(says, t.Name+" is frozen")
		case t.Video:
			says = append(says, t.Name+" is black or one colour")
		default:
			says = append(says, t.Name+" is silent")
		}
	}
	return strings.Join(says, ", ")
}

// comparedSources returns the best of a channel's sources.
func comparedSources(routes []status.Route) (sources []source) {
	for i := range routes[:min(len(routes), maxCompared)] {
		sources = append(sources, newSource(&routes[i]))
	}
	return sources
}

// serveBlank takes an outside monitor's word on a source's picture.
func (s *server) serveBlank(w http.ResponseWriter, r *http.Request) {
	req := struct {
		Channel, Source, For string
		Blank                bool
	}{Blank: true}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTakeRequest)).Decode(&req)
	stands, unreadable := time.ParseDuration(cmp.Or(req.For, "10s"))
	if req.Channel = media.CleanPath(req.Channel); cmp.Or(err, unreadable) != nil || req.Channel == "" || req.Source == "" || stands <= 0 || stands > longestWord {
		http.Error(w, `send {"channel": PATH, "source": NAME, "for": "10s"}, for up to 10m, and add "blank": false for a picture that clearly is not`, http.StatusBadRequest)
		return
	}
	if _, allowed := s.operator(w, r, req.Channel, "a monitor's word"); !allowed {
		return
	}
	switch err := s.controls.StateBlank(req.Channel, req.Source, req.Blank, stands); {
	case errors.Is(err, monitor.ErrNotHere):
		routes := s.relay.Routes(req.Channel)
		if i := slices.IndexFunc(routes, func(r status.Route) bool { return r.Source == req.Source }); i >= 0 {
			http.Error(w, fmt.Sprintf("%v; tell relay %s", err, routes[i].Ingress()), http.StatusMisdirectedRequest)
		} else {
			http.Error(w, "no such source is connected", http.StatusNotFound)
		}
	case err != nil:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
