package knownbug_test

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

var planted = flag.Bool("planted", false, "run the marked tests that TestMarks judges")

var cases = []struct {
	name    string
	mark    func(*testing.T, string)
	body    func(*testing.T)
	verdict string
}{
	{"fails", knownbug.Always, func(t *testing.T) { t.Error("lost 3 groups") }, "SKIP"},
	{"panics", knownbug.Always, func(*testing.T) { panic("lost 3 groups") }, "SKIP"},
	{"skips", knownbug.Always, func(t *testing.T) { t.Skip("no ffmpeg") }, "SKIP"},
	{"passes", knownbug.Always, func(*testing.T) {}, "FAIL"},
	{"fails-otherwise", knownbug.Always, func(t *testing.T) { t.Error("no relay") }, "FAIL"},
	{"passes-by-chance", knownbug.Sometimes, func(*testing.T) {}, "SKIP"},
	{"fails-otherwise-by-chance", knownbug.Sometimes, func(t *testing.T) { t.Error("no relay") }, "FAIL"},
}

func TestMarks(t *testing.T) {
	if *planted {
		for _, c := range cases {
			t.Run(c.name, func(t *testing.T) {
				c.mark(t, `lost \d+ groups`)
				c.body(t)
			})
		}
		return
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-planted")
	run.Env = append(os.Environ(), "HITLESS_KNOWN_BUGS=")
	output, _ := run.CombinedOutput() // Some of the cases fail.
	for _, c := range cases {
		if !strings.Contains(string(output), "\n    --- "+c.verdict+": TestMarks/"+c.name+" ") {
			t.Errorf("%s: want %s in:\n%s", c.name, c.verdict, output)
		}
	}
}
