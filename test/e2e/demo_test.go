package e2e

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/adminclient"
	"github.com/hitless/hitless/internal/meshtest"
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
		if !strings.Contains(demo.Log(), "from backup") {
			return errors.New("the demo has shown no failover")
		}
		return nil
	})
	video := regexp.MustCompile(`HLS: +http://([^/]+)(\S+)`).FindStringSubmatch(demo.Log())
	if playlist, err := (adminclient.Client{Addr: video[1]}).Get(t.Context(), video[2]); err != nil || !strings.Contains(string(playlist), "avc1") {
		t.Errorf("the video's playlist: %s, %v", playlist, err)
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
}
