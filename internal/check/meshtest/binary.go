package meshtest

import (
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Binary returns the path of the hitless to test: $HITLESS_TEST_BINARY, or else
// one built from this checkout, with the race detector if the test has it.
// It skips the test under -short.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts processes")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build leaves the binary in Go's build cache, which test packages share and
// which needs no cleaning up. The first run puts it there, and the second names it.
var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("HITLESS_TEST_BINARY"); path != "" {
		return path, nil
	}
	const pkg = "github.com/hitless/hitless/cmd/hitless"
	run := []string{"run"}
	if Racing() {
		run = append(run, "-race")
	}
	if out, err := exec.Command("go", append(run, pkg, "--version")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build hitless: %w\n%s", err, out)
	}
	out, err := exec.Command("go", append(run, "-exec", "echo", pkg)...).Output()
	if err != nil {
		return "", fmt.Errorf("find the built hitless: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
})

// Racing reports whether the test has the race detector.
func Racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
