package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// awaitOutput waits until a process has written something that matches pattern.
func awaitOutput(t *testing.T, p *localmesh.Process, pattern string) {
	t.Helper()
	meshtest.Eventually(t, func() error {
		if !regexp.MustCompile(pattern).MatchString(p.Log()) {
			return fmt.Errorf("no output matches %q", pattern)
		}
		return nil
	})
}

func TestPublishAndWatchOutliveTheirRelaysAndEndCleanly(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "in-hub out-hub")
	hub := m.Relay("hub").URL()
	publish := m.Hitless("publish", "publish", "--synthetic", "--group", "500ms", "--bitrate", "100000", "--source", "main",
		"--relay", m.Relay("in").URL(), "--relay", hub, "news")
	watch := m.Hitless("watch", "watch", "--in-order", "--relay", m.Relay("out").URL(), "--relay", hub, "news")
	awaitOutput(t, watch, `group=\d+ track=video source=main frames=15 .* check=ok`)

	m.Relay("out").Kill()
	m.Relay("in").Kill()
	awaitOutput(t, watch, `(?s)(relay=`+regexp.QuoteMeta(hub)+` check=ok.*){3}`)
	ctx := meshtest.Context(t)
	if err := publish.Stop(ctx); err != nil {
		t.Errorf("hitless publish: %v", err)
	}
	// A source may be live at a relay that is missing.
	m.Restart("out")
	m.Restart("in")
	if err := watch.Wait(ctx); err != nil || strings.Count(watch.Log(), "signal=ended") != 1 {
		t.Errorf("hitless watch exited with %v, having written:\n%s", err, watch.Log())
	}
}

func TestWatchPrintsLinesForAChannelWithoutACatalog(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "one")
	url := m.Relay("one").URL()
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: client.Mesh{Relays: []string{url}}, Channel: "bare", Source: "a b"})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Abort()
	track, err := p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1000})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for seq := uint64(0); track.Begin(seq) == nil && track.Write(time.Now().UnixMilli(), []byte("x")) == nil && track.Finish() == nil; seq++ {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	awaitOutput(t, m.Hitless("watch", "watch", "--relay", url, "bare"), `group=\d+ track=video source="a b" frames=1 bytes=1 `)
}

func TestPublishNamesWhatIsWrongWithItsInput(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "one")
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte("G@ this is no MP4"), 0o600); err != nil {
		t.Fatal(err)
	}
	input, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	cmd := m.Command("publish", "--relay", m.Relay("one").URL(), "news")
	cmd.Stdin = input
	publish := m.Exec("publish", cmd)
	if err := publish.Wait(meshtest.Context(t)); err == nil || !strings.Contains(publish.Log(), "give ffmpeg -f mp4") {
		t.Errorf("exited with %v, having written:\n%s", err, publish.Log())
	}
}
