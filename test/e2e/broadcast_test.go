package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// The broadcast's events, by the picture before which they come.
const (
	viewersCome  = 150
	takeComes    = 330
	outageBegins = 590
	outageEnds   = 720
	edgeDies     = 1010
	lastShown    = 1200
	// The keyframes on either side of the outage.
	lostFrom, lostUntil = 568, 768
)

func TestViewersOfABroadcastLoseNothingButItsOutage(t *testing.T) {
	t.Parallel()
	f := shoot(t, 54, 262, 339, 418, 868, 1003, 1095)
	o := operateAlone(t, "", "a,b,c,d")
	token, operator := o.run("token", "--publish", "tv", "--watch", "tv"), o.run("token", "--operate", "tv")
	receiver := func(name, cost, relay string) string {
		addr := freeAddress(t)
		o.Hitless(name, "publish", "--ca", o.dir.Path(auth.CAFile), "--token", token, "--relay", "tls://"+o.Relay(relay).Addr, "--source", name, "--cost", cost, "--input", "udp://"+addr, "tv")
		o.awaitLog(relay, "source="+name)
		return addr
	}
	main, backup := receiver("main", "0", "a"), receiver("backup", "100", "b")

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	got := map[string]*showing{"library": {sources: map[int]string{}}, "HLS": {}}
	mesh := o.reach(token, "c", "d")
	stalled, sent := meshtest.WatchStalls(t), map[int]time.Time{}
	o.broadcast(f, func(picture int) bool {
		sent[picture] = time.Now()
		switch picture {
		case viewersCome:
			running.Go(func() { got["library"].byLibrary(ctx, f, mesh) })
			running.Go(func() { got["HLS"].byHLS(ctx, f, mesh) })
		case takeComes:
			running.Go(func() {
				if out, err := o.Command("take", "--admin", o.Relay("d").AdminAddr, "--token", operator, "tv", "backup").CombinedOutput(); err != nil {
					t.Errorf("take: %v: %s", err, out)
				}
			})
		case edgeDies:
			running.Go(o.Relay("c").Kill)
		}
		return picture < outageBegins || picture >= outageEnds
	}, main, backup)
	stop()
	running.Wait()

	var cues []string
	for i := range f.cues {
		cues = append(cues, fmt.Sprintf("%X", f.cue(i)))
	}
	for name, s := range got {
		if len(s.pictures) == 0 || s.pictures[0] > viewersCome || slices.Max(s.pictures) < lastShown {
			t.Fatalf("the %s viewer got only pictures %v", name, s.pictures)
		}
		for i, n := range s.pictures[1:] {
			if before := s.pictures[i]; n != before+1 && (before+1 < lostFrom || n > lostUntil || n <= before) {
				t.Errorf("the %s viewer got picture %d after %d", name, n, before)
			}
		}
		if !slices.Equal(s.cues, cues) {
			t.Errorf("the %s viewer got the cues\n%q, want\n%q", name, s.cues, cues)
		}
	}
	var untaken []int
	for n, source := range got["library"].sources {
		// A take has two groups to be obeyed.
		if n > takeComes+4*filmRate && source != "backup" {
			untaken = append(untaken, n)
		}
	}
	if slices.Sort(untaken); len(untaken) > 0 && !t.Failed() {
		// An edge rightly leaves a taken source that falls silent, and returns within two groups.
		if !slices.ContainsFunc(untaken, func(n int) bool {
			return !stalled(100*time.Millisecond, sent[n].Add(-4*time.Second), sent[n].Add(3*time.Second))
		}) {
			t.Skipf("void: the machine stalled near each group that is not the taken source's, at pictures %v", untaken)
		}
		t.Errorf("the take was not obeyed in the groups that begin with pictures %v", untaken)
	}
}

func (s *showing) byLibrary(ctx context.Context, f *film, mesh client.Mesh) {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	if err != nil {
		f.t.Error(err)
		return
	}
	defer w.Close()
	var tracks sync.WaitGroup
	follow := func(track string, take func(*client.Group)) {
		sub, err := w.Subscribe("tv", track, client.SubscribeOptions{Sparse: track == "scte35"})
		for err == nil {
			var event client.Event
			event, err = sub.Next(ctx)
			if g, ok := event.(*client.Group); ok {
				take(g)
			} else if signal, ok := event.(client.Signal); ok && signal.Kind != client.Unavailable {
				f.t.Errorf("%s: %+v", track, signal)
			}
		}
		if ctx.Err() == nil {
			f.t.Errorf("%s: %v", track, err)
		}
	}
	tracks.Go(func() {
		follow("scte35", func(g *client.Group) { s.cues = append(s.cues, fmt.Sprintf("%X", g.Frames[0].Payload)) })
	})
	follow("video", func(g *client.Group) {
		first := len(s.pictures)
		for _, frame := range g.Frames {
			s.pictures = append(s.pictures, f.pictures(frame.Payload)...)
		}
		s.sources[s.pictures[first]] = g.Source
	})
	tracks.Wait()
}

var (
	videoPlaylist = regexp.MustCompile(`(?m)^video\.list\.m3u8.*$`)
	videoSegment  = regexp.MustCompile(`(?m)(^#EXT-X-GAP\n(?:#.*\n)*)?^(video\.(\d+)\.m4s.*)$`)
	listedCue     = regexp.MustCompile(`SCTE35-(?:OUT|IN)=0x(\w+)`)
)

// byHLS fetches each segment once, and asks the next relay after a failure.
func (s *showing) byHLS(ctx context.Context, f *film, mesh client.Mesh) {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: mesh.TLS.Clone()}}
	defer web.CloseIdleConnections()
	ask := func(relay, file string) (string, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.Replace(relay, "tls", "https", 1)+"/hls/tv/"+file, http.NoBody)
		if err != nil {
			return "", err
		}
		request.Header.Set("Authorization", "Bearer "+mesh.Token)
		r, err := web.Do(request)
		if err != nil {
			return "", err
		}
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		if r.StatusCode != http.StatusOK {
			f.t.Errorf("%s: %s: %s", file, r.Status, body)
		}
		return string(body), err
	}
	get := func(file string) string {
		for _, relay := range mesh.Relays {
			if body, err := ask(relay, file); err == nil {
				return body
			}
		}
		return ""
	}
	list := videoPlaylist.FindString(get("index.m3u8"))
	for next := 0; !s.over(ctx, lastShown) && !f.t.Failed(); time.Sleep(500 * time.Millisecond) {
		text := get(list)
		for _, m := range videoSegment.FindAllStringSubmatch(text, -1) {
			if seq, _ := strconv.Atoi(m[3]); seq >= next && m[1] == "" {
				s.pictures, next = append(s.pictures, f.pictures([]byte(get(m[2])))...), seq+1
			}
		}
		for _, m := range listedCue.FindAllStringSubmatch(text, -1) {
			if cue := strings.ToUpper(m[1]); !slices.Contains(s.cues, cue) {
				s.cues = append(s.cues, cue)
			}
		}
	}
}
