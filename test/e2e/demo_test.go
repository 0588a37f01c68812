package e2e

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/adminclient"
)

// scripts/check-install runs the demo to its end.
func TestDemoServesVideoAndCleansUpOnInterrupt(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Fatal(err)
	}
	m, tmp := meshtest.New(t, ""), t.TempDir()
	cmd := m.Command("demo", "--loop")
	cmd.Env = append(os.Environ(), "TMPDIR="+tmp)
	demo := m.Exec("demo", cmd)
	meshtest.Eventually(t, func() error {
		_, after, _ := strings.Cut(demo.Log(), "The active source crashes")
		if other := map[bool]string{true: "backup", false: "main"}[strings.HasPrefix(after, ": SIGKILL to main")]; !strings.Contains(after, "from "+other) {
			return errors.New("the demo has shown no failover")
		}
		return nil
	})
	video := regexp.MustCompile(`HLS: +http://([^/]+)(\S+)`).FindStringSubmatch(demo.Log())
	if playlist, err := (adminclient.Client{Addr: video[1]}).Get(t.Context(), video[2]); err != nil || !strings.Contains(string(playlist), "avc1") {
		t.Errorf("the video's playlist: %s, %v", playlist, err)
	}
	player := regexp.MustCompile(`Player: +(\S+)`).FindStringSubmatch(demo.Log())[1]
	for path, want := range map[string]string{"": "<hitless-player", "player.js": "web/embedded", "main.js": "EventSource", "groups": `"codec":"avc1.`} {
		request, _ := http.NewRequestWithContext(meshtest.Context(t), http.MethodGet, player+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		start, _ := io.ReadAll(io.LimitReader(response.Body, 16<<10)) // the groups never end
		if response.Body.Close(); !strings.Contains(string(start), want) {
			t.Errorf("the player's /%s has no %s:\n%.300s", path, want, start)
		}
	}

	demo.Signal(os.Interrupt)
	if err := demo.Wait(meshtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(tmp); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
	if conn, err := net.Dial("tcp", video[1]); err == nil {
		conn.Close()
		t.Error("a relay outlived the demo")
	}
	if !strings.Contains(demo.Log(), "Video: skipped") {
		t.Error("the summary leaves out the video")
	}
}
