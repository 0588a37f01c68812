package hlsplayer

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const period = 2 * time.Second

// origin is the relays a and b. Number 100 has ended as it begins.
type origin struct {
	began time.Time
	// change may replace an answer, 10 s later and from then on.
	change func(r *http.Request, body string) (string, error)
}

func (o origin) RoundTrip(r *http.Request) (*http.Response, error) {
	var body strings.Builder
	switch body.WriteString("#EXTM3U\n"); {
	case strings.HasSuffix(r.URL.Path, "index.m3u8"):
		fmt.Fprintf(&body, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"data:application/json;base64,%s\"\n", base64.StdEncoding.EncodeToString([]byte(`{"PATHWAY-PRIORITY":["a","b"]}`)))
		for _, host := range []string{"b", "a"} {
			fmt.Fprintf(&body, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"%[1]s\",NAME=\"audio\",URI=\"http://%[1]s/audio.list.m3u8\"\n", host)
			fmt.Fprintf(&body, "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"%[1]s\",PATHWAY-ID=\"%[1]s\"\nhttp://%[1]s/video.list.m3u8\n", host)
		}
	case strings.HasSuffix(r.URL.Path, ".m3u8"):
		first := 95 + int(time.Since(o.began)/period)
		fmt.Fprintf(&body, "#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", first)
		for n := range 6 {
			fmt.Fprintf(&body, "#EXTINF:2,\n%d.m4s\n", first+n)
		}
	}
	text, err := body.String(), error(nil)
	if time.Since(o.began) >= 10*time.Second {
		text, err = o.change(r, text)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(text)), Request: r}, err
}

// course is what a player came to in 40 s.
type course struct {
	first   uint64
	frozen  time.Duration
	skipped uint64
	host    string // of its last segment
	flaw    string
	err     error
}

func watch(t *testing.T, profile Profile, change func(*http.Request, string) (string, error)) (c course) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var turns []Turn
		p := Player{
			Client: &http.Client{Transport: origin{time.Now().Add(-period / 4), change}}, Profile: profile,
			Listed:  func(l Listing) { mu.Lock(); defer mu.Unlock(); c.flaw = cmp.Or(c.flaw, l.Flaw) },
			Fetched: func(s Segment) { mu.Lock(); defer mu.Unlock(); c.host = s.Host },
			Played:  func(turn Turn) { turns = append(turns, turn) },
		}
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		if c.err = p.Play(ctx, "http://a/index.m3u8"); ctx.Err() != nil {
			c.err = nil
		}
		c.first = turns[0].Number
		for i, turn := range turns[1:] {
			c.frozen, c.skipped = c.frozen+turn.At.Sub(turns[i].At)-period, c.skipped+turn.Number-turns[i].Number-1
		}
	})
	return c
}

var errRefused = errors.New("refused")

func at(fault func(*http.Request) error, hosts ...string) func(*http.Request, string) (string, error) {
	return func(r *http.Request, body string) (string, error) {
		if slices.Contains(hosts, r.URL.Host) {
			return "", fault(r)
		}
		return body, nil
	}
}

func edit(old, replacement string, hosts ...string) func(*http.Request, string) (string, error) {
	return func(r *http.Request, body string) (string, error) {
		if slices.Contains(hosts, r.URL.Host) {
			body = strings.Replace(body, old, replacement, 1)
		}
		return body, nil
	}
}

func TestWhatBefallsAPlayer(t *testing.T) {
	refusing := func(*http.Request) error { return errRefused }
	silent := func(r *http.Request) error { <-r.Context().Done(); return r.Context().Err() }
	const segment, gap = "#EXTINF:2,\n107", "#EXT-X-GAP\n#EXTINF:2,\n107"
	hlsjs, shaka := ProfileOf("hls.js", false, false), ProfileOf("shaka", false, false)
	for name, c := range map[string]struct {
		Profile
		change func(*http.Request, string) (string, error)
		want   course
	}{
		"no fault":                     {hlsjs, edit("", ""), course{first: 98, host: "a"}},
		"a crash":                      {hlsjs, at(refusing, "a"), course{first: 98, host: "b"}},
		"a crash, in Shaka":            {shaka, at(refusing, "a"), course{first: 98, host: "b"}},
		"both crash":                   {hlsjs, at(refusing, "a", "b"), course{first: 98, host: "a", err: errRefused}},
		"silence":                      {hlsjs, at(silent, "a"), course{first: 98, host: "b", frozen: 6 * time.Second}},
		"silence, tuned":               {ProfileOf("hls.js", true, false), at(silent, "a"), course{first: 98, host: "b"}},
		"silence, in Shaka tuned":      {ProfileOf("shaka", true, false), at(silent, "a"), course{first: 97, host: "b"}},
		"a gap at one relay":           {hlsjs, edit(segment, gap, "a"), course{first: 98, host: "b"}},
		"a gap at both":                {hlsjs, edit(segment, gap, "a", "b"), course{first: 98, host: "b", skipped: 1}},
		"a gap at one relay, in Shaka": {shaka, edit(segment, gap, "a"), course{first: 98, host: "a", skipped: 1, frozen: period}},
		"the end":                      {hlsjs, edit("107.m4s\n", "107.m4s\n#EXT-X-ENDLIST\n", "a"), course{first: 98, host: "a", err: ErrEnded}},
	} {
		got := watch(t, c.Profile, c.change)
		if errors.Is(got.err, c.want.err) {
			got.err = c.want.err
		}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAPlaylistThatBreaksTheRulesIsFound(t *testing.T) {
	for want, change := range map[string]func(*http.Request, string) (string, error){
		"number 103 changed": edit("103.m4s", "103.b.m4s", "a"),
		"(gap: true)":        edit("#EXTINF:2,\n103", "#EXT-X-GAP\n#EXTINF:2,\n103", "a"),
		"went back":          edit("SEQUENCE:102", "SEQUENCE:50", "a"),
		"malformed":          edit("#EXTINF:2", "#EXTINF:two", "a"),
	} {
		if got := watch(t, ProfileOf("hls.js", false, false), change).flaw; !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
