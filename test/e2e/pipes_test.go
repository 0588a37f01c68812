package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// fullPipe returns a pipe whose reader has stopped reading.
func fullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close(); writer.Close() })
	for written := 1; written > 0; {
		if err := writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)); err != nil {
			t.Fatal(err)
		}
		written, _ = writer.Write(make([]byte, 1<<20)) // it times out
	}
	return reader, writer
}

// startWithPipes starts a command whose output is not a log file. stop sends it
// SIGTERM, and fails the test unless it exits with 0.
func startWithPipes(t *testing.T, cmd *exec.Cmd) (stop func()) {
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	return func() {
		t.Helper()
		_ = cmd.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(meshtest.Patience, func() { _ = cmd.Process.Kill() }).Stop()
		if err := cmd.Wait(); err != nil {
			t.Errorf("hitless %s: %v", cmd.Args[1], err)
		}
	}
}

func TestNobodyNeedsToReadTheLog(t *testing.T) {
	t.Parallel()
	m := meshtest.New(t, "in-out")
	in, out := m.Relay("in"), m.Relay("out")
	reader, log := fullPipe(t)
	relay := m.Command(in.Args...)
	publish := m.Command("publish", "--synthetic", "--group", "200ms", "--bitrate", "100000", "--relay", in.URL(), "news")
	relay.Stderr, publish.Stderr = log, log
	stopRelay, stopPublish := startWithPipes(t, relay), startWithPipes(t, publish)
	m.Restart("out")
	watch := m.Hitless("watch", "watch", "--relay", out.URL(), "news")
	awaitOutput(t, watch, `check=ok`)

	reader.Close()
	stopPublish()
	awaitOutput(t, watch, `signal=ended`)
	stopRelay()
}

func TestWatchStopsThoughItsReaderIsStuck(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "one")
	one := m.Relay("one")
	m.Hitless("publish", "publish", "--synthetic", "--group", "200ms", "--bitrate", "100000", "--relay", one.URL(), "news")
	watch := m.Command("watch", "--relay", one.URL(), "news")
	_, watch.Stdout = fullPipe(t)
	stop := startWithPipes(t, watch)
	// By the time that another viewer has had ten groups, the first has one to write.
	awaitOutput(t, m.Hitless("other", "watch", "--relay", one.URL(), "news"), `(?s)(check=ok.*){10}`)
	stop()
}

func TestDemoCleansUpWhenItsReaderLeaves(t *testing.T) {
	t.Parallel()
	m, tmp := meshtest.New(t, ""), t.TempDir()
	cmd := m.Command("demo", "--loop", "--video=false")
	reader, writer := fullPipe(t)
	reader.Close()
	cmd.Env, cmd.Stdout = append(os.Environ(), "TMPDIR="+tmp), writer
	err := m.Exec("demo", cmd).Wait(meshtest.Context(t))
	if left, _ := os.ReadDir(tmp); err != nil || len(left) > 0 {
		t.Errorf("the demo exited with %v, and left %v", err, left)
	}
}

func TestPublishRefusesAFileThatIsNotPlayedInRealTime(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "one")
	cmd := m.Command("publish", "--relay", m.Relay("one").URL(), "news")
	cmd.Stdin = bytes.NewReader(ffmpegtest.Output(t, "-f lavfi -i sine=r=8000 -t 50 -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1 -"))
	publish := m.Exec("publish", cmd)
	if err := publish.Wait(meshtest.Context(t)); err == nil || !strings.Contains(publish.Log(), "give ffmpeg -re") {
		t.Errorf("exited with %v, having written:\n%s", err, publish.Log())
	}
}
