// Package ffmpegtest lets tests make media with ffmpeg, and judge media by it.
package ffmpegtest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Command returns an ffmpeg with the given space-separated arguments. Without
// ffmpeg it skips the test, except in CI.
func Command(t testing.TB, args string) *exec.Cmd {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") == "" {
		t.Skip("ffmpeg is not installed")
	}
	return exec.Command("ffmpeg", strings.Fields("-hide_banner -nostdin -loglevel error "+args)...)
}

// Recipe returns the value of a shell variable that docs/publishing.md sets, such as "COPY".
func Recipe(t testing.TB, name string) string {
	t.Helper()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "docs", "publishing.md"))
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]string{}
	for _, m := range regexp.MustCompile(`(?m)^(\w+)="([^"]*)"`).FindAllStringSubmatch(string(page), -1) {
		values[m[1]] = os.Expand(m[2], func(name string) string { return values[name] })
	}
	if values[name] == "" {
		t.Fatalf("docs/publishing.md doesn't set %s", name)
	}
	return " " + values[name] + " "
}

// Output runs ffmpeg and returns what it wrote.
func Output(t testing.TB, args string) []byte {
	t.Helper()
	out, _ := run(t, Command(t, args), nil)
	return out
}

func run(t testing.TB, cmd *exec.Cmd, in []byte) (stdout []byte, stderr string) {
	t.Helper()
	var log bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(in), &log
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &log)
	}
	return out, log.String()
}

// Filter runs ffmpeg with a movie on its standard input, and returns what it wrote and logged.
func Filter(t testing.TB, movie []byte, args string) (stdout []byte, log string) {
	t.Helper()
	return run(t, Command(t, args), movie)
}

// Decode fails the test unless every stream of a movie decodes with no complaint
// and no missing or repeated frame. It returns each stream's number of frames.
func Decode(t testing.TB, movie []byte) []int {
	t.Helper()
	if _, log := run(t, Command(t, "-xerror -err_detect explode -i - -map 0 -vsync passthrough -enc_time_base -1 -f null -"), movie); log != "" {
		t.Errorf("ffmpeg complains:\n%.1000s", log)
	}
	out, _ := run(t, exec.Command("ffprobe", "-v", "error", "-show_entries", "frame=stream_index,pts", "-of", "json", "-"), movie)
	var probe struct {
		Frames []struct {
			Stream int `json:"stream_index"`
			PTS    int64
		}
	}
	if err := json.Unmarshal(out, &probe); err != nil {
		t.Fatal(err)
	}
	times := map[int][]int64{}
	for _, f := range probe.Frames {
		times[f.Stream] = append(times[f.Stream], f.PTS)
	}
	counts := make([]int, len(times))
	for stream := range counts {
		pts := times[stream]
		if counts[stream] = len(pts); len(pts) < 2 {
			t.Fatalf("stream %d has %d frames", stream, len(pts))
		}
		var steps []int64
		for i := range pts[1:] {
			steps = append(steps, pts[i+1]-pts[i])
		}
		usual := slices.Sorted(slices.Values(steps))[len(steps)/2]
		for i, step := range steps {
			// A quarter allows for timestamps that passed through milliseconds. Opus
			// decoders trim their first frame.
			if step < usual*3/4 && (i > 0 || step <= 0) || step > usual*5/4 {
				t.Errorf("stream %d: frame %d of %d comes %d ticks after the last, not %d", stream, i+1, len(pts), step, usual)
				break
			}
		}
	}
	return counts
}
