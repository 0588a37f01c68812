package admin

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/monitor"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

func showing(name string, outshone bool, track health.Track) status.Route {
	return status.Route{Channel: "news", Source: name, Hops: []string{"edge", "lon"}, Outshone: outshone, Record: health.Record{Tracks: []health.Track{track}}.Encode()}
}

var (
	blackVideo  = health.Track{Name: "video", Video: true, Blank: health.Blank{By: 7}}
	stillVideo  = health.Track{Name: "video", Video: true, Blank: health.Blank{By: 7, Still: true}}
	movingVideo = health.Track{Name: "video", Video: true, Shows: health.Shows{By: 7, Moving: 20, Detail: 20}}
)

func TestWhatIsBlankIsARiskUnlessItIsUsualInAProgramme(t *testing.T) {
	silence := health.Track{Name: "audio", Format: "AAC", Blank: health.Blank{By: 7}}
	pause, logo := silence, stillVideo
	logo.Unmoved = true
	pause.Role = "description"
	for want, routes := range map[string][]status.Route{
		"[blank no_standby] blank main is blank: video is black or one colour": {showing("main", true, blackVideo), showing("backup", false, movingVideo)},
		"[blank no_standby] blank main is blank: video is frozen":              {showing("main", true, stillVideo), showing("backup", false, movingVideo)},
		"[blank no_standby] working main is blank: video is frozen":            {showing("main", false, stillVideo)},
		"[blank] working backup is blank: video is black or one colour":        {showing("main", false, blackVideo), showing("backup", false, blackVideo)},
		"[blank] working backup is blank: audio is silent":                     {showing("main", false, silence), showing("backup", false, silence)},
		"[no_standby] working": {showing("main", false, logo), showing("main", false, logo)},
		"[] working ":          {showing("main", false, stillVideo), showing("backup", false, stillVideo)},
		"[] working":           {showing("main", false, pause), showing("backup", false, pause)},
	} {
		c := getStatus(t, fakeRelay{routes: routes}, "").Channels[0]
		got := fmt.Sprint(c.Risks, " ", c.Routes[0].Health, " ")
		if reason, ok := strings.CutPrefix(want, strings.TrimSpace(got)); !ok || !strings.Contains(strings.Join(c.Reasons, " "), strings.TrimSpace(reason)) {
			t.Errorf("got %s%q, want %s", got, c.Reasons, want)
		}
	}
}

func TestABlankSourceHasAnEventAtEachEnd(t *testing.T) {
	start, history := time.Now(), NewHistory(slog.New(slog.DiscardHandler))
	o := observer{server: server{process: func() Process { return Process{} }}, history: history}
	for i, track := range []health.Track{movingVideo, blackVideo, movingVideo} {
		o.relay = fakeRelay{routes: []status.Route{showing("main", false, track)}}
		o.look(start.Add(time.Duration(i) * time.Minute))
	}
	var kinds []report.EventKind
	for _, e := range history.since(start.Add(time.Second), "news") {
		kinds = append(kinds, e.Kind)
	}
	if !slices.Equal(kinds, []report.EventKind{report.SourceBlank, report.SourceShows}) {
		t.Errorf("the events are %v", kinds)
	}
}

func TestOnlyAnOperatorMaySayThatASourceIsBlank(t *testing.T) {
	var stated string
	handler := Handler(fakeRelay{routes: []status.Route{showing("backup", false, movingVideo)}}, func() Process { return Process{} }, NewSwitches(slog.Default(), NewHistory(slog.Default())), Controls{
		Authorize: func(_, token string) (auth.Grant, error) {
			if token != "alice" {
				return auth.Grant{}, errors.New("bad token")
			}
			return auth.Dev("a").AuthorizeRequest("/", "")
		},
		StateBlank: func(channel, source string, blank bool, stands time.Duration) error {
			if source != "main" {
				return monitor.ErrNotHere
			}
			stated = fmt.Sprint(channel, " ", blank, " ", stands)
			return nil
		},
	})
	for _, c := range []struct {
		token, body string
		code        int
		says        string
	}{
		{"alice", `"source": "main"`, http.StatusNoContent, "news true 10s"},
		{"alice", `"source": "main", "for": "1m", "blank": false`, http.StatusNoContent, "news false 1m0s"},
		{"", `"source": "main"`, http.StatusForbidden, "--operate"},
		{"eve", `"source": "main"`, http.StatusUnauthorized, "bad token"},
		{"alice", `"source": "main", "for": "1h"`, http.StatusBadRequest, "up to 10m"},
		{"alice", `"source": "backup"`, http.StatusMisdirectedRequest, "tell relay lon"},
		{"alice", `"source": "mian"`, http.StatusNotFound, "no such source"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/blank", strings.NewReader(`{"channel": "/news", `+c.body+"}"))
		r.Header.Set("Authorization", "Bearer "+c.token)
		stated = ""
		if handler.ServeHTTP(w, r); w.Code != c.code || !strings.Contains(stated+w.Body.String(), c.says) || (stated != "") != (c.code == http.StatusNoContent) {
			t.Errorf("%+v: %d %s, and %q was stated", c, w.Code, w.Body, stated)
		}
	}
}
