// Package knownbug marks a test as expected to fail, because it shows a bug
// that journal/known-issues.md lists.
//
// A testing.T cannot take back a failure, so the marked test runs in a process
// of its own, and is skipped if it fails there for the expected reason. With
// HITLESS_KNOWN_BUGS=show the marks do nothing, and each test fails as it is.
package knownbug

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const setting = "HITLESS_KNOWN_BUGS"

// Always marks a test that fails every time, with output that matches the
// regular expression reason. It is an error if it passes, or fails otherwise.
// Call it first in a test or subtest, or just after Parallel.
func Always(t *testing.T, reason string) {
	t.Helper()
	expect(t, reason, t.Fatal)
}

// Sometimes is Always for a bug that shows only now and then: to pass is no error.
func Sometimes(t *testing.T, reason string) {
	t.Helper()
	expect(t, reason, t.Skip)
}

func expect(t *testing.T, reason string, passed func(...any)) {
	t.Helper()
	if os.Getenv(setting) == "show" {
		return
	}
	if testing.Short() {
		t.Skip("known bug: not run with -short")
	}
	expected := regexp.MustCompile(reason)
	child := exec.CommandContext(t.Context(), os.Args[0], arguments(t)...)
	child.Env = append(os.Environ(), setting+"=show")
	output, err := child.CombinedOutput()
	switch {
	case err != nil && expected.Match(output):
		t.Skipf("known bug: %s", expected.Find(output))
	case err != nil:
		t.Fatalf("the test of a known bug failed (%v), but not with %q:\n%s", err, reason, output)
	case strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of a known bug was skipped:\n%s", output)
	}
	passed("the test of a known bug passed; if the bug is fixed, take the mark off")
}

// arguments selects only t, and passes on the flags that its package defines.
func arguments(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.timeout" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}
