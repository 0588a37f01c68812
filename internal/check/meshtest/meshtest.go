// Package meshtest runs real hitless processes in Go tests.
//
//	m := meshtest.Start(t, "edge-mid mid-in1 edge-in2:5")
//	src := m.Hitless("main", "publish", "--synthetic", "--relay", m.Relay("in1").URL(), "news")
//	m.WaitRoutes("edge", "news", 1)
//	src.Pause()
//	m.Relay("mid").Kill()
//	m.Restart("mid")
//
// Everything is killed when the test ends. A failed test prints the logs, and a
// panic or data race in any of the processes fails the test.
package meshtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/core/status"
)

// Patience bounds each wait. It is there to end a broken test, and so is long
// enough for a busy machine.
const Patience = 60 * time.Second

// Mesh is a localmesh.Mesh whose errors fail a test.
type Mesh struct {
	*localmesh.Mesh
	t testing.TB
}

// New adds the relays of a topology (see localmesh.Mesh.AddTopology) without
// starting them, so that the caller can change their Args before StartAll.
func New(t testing.TB, topology string) *Mesh {
	t.Helper()
	dir := t.TempDir()
	m := &Mesh{Mesh: localmesh.New(Binary(t), dir), t: t}
	t.Cleanup(func() {
		m.Close()
		reviewLogs(t, dir)
	})
	m.must(m.AddTopology(topology))
	return m
}

// Start runs a topology of --dev relays, and returns when all are ready.
func Start(t testing.TB, topology string) *Mesh {
	t.Helper()
	m := New(t, topology)
	m.StartAll()
	return m
}

// StartAll starts every relay, and returns when all are ready.
func (m *Mesh) StartAll() {
	m.t.Helper()
	m.must(m.Start(Context(m.t)))
}

// Restart starts a relay, killing it first if it runs, and returns when it is ready.
func (m *Mesh) Restart(name string) {
	m.t.Helper()
	r := m.Relay(name)
	m.must(r.Start())
	m.must(r.WaitReady(Context(m.t)))
}

// Hitless starts a hitless command, logged under a name.
func (m *Mesh) Hitless(name string, args ...string) *localmesh.Process {
	m.t.Helper()
	return m.Exec(name, m.Command(args...))
}

// Exec starts any command, logged under a name.
func (m *Mesh) Exec(name string, cmd *exec.Cmd) *localmesh.Process {
	m.t.Helper()
	p, err := m.Run(name, cmd)
	m.must(err)
	return p
}

// WaitRoutes waits until a relay lists exactly n routes for a channel.
func (m *Mesh) WaitRoutes(relay, channel string, n int) []status.Route {
	m.t.Helper()
	var routes []status.Route
	Eventually(m.t, func() (err error) {
		routes, err = m.Relay(relay).Admin().Routes(m.t.Context(), channel)
		if err == nil && len(routes) != n {
			err = fmt.Errorf("%s has routes %v for %s; want %d", relay, routes, channel, n)
		}
		return err
	})
	return routes
}

func (m *Mesh) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

// Context returns a context that ends after Patience, or with the test.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Eventually calls check until it returns nil. After Patience it fails the test
// with the last error.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

var crash = regexp.MustCompile(`(?ms)^(WARNING: DATA RACE|panic: |fatal error: ).*`)

func reviewLogs(t testing.TB, dir string) {
	const tail = 40 // lines
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	logs := make([]string, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Error(err)
		}
		logs[i] = strings.TrimSpace(string(data))
		if found := crash.FindString(logs[i]); found != "" {
			t.Errorf("%s:\n%.6000s", filepath.Base(path), found)
		}
	}
	if !t.Failed() {
		return
	}
	for i, path := range paths {
		lines := strings.Split(logs[i], "\n")
		t.Logf("%s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-tail):], "\n"))
	}
}
