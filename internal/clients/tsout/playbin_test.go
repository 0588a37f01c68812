package tsout

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// See journal/bugs/new-map-keeps-its-version-after-a-restart.md.
func TestPlaybin3HasTheSoundOfAnOutputThatRestarts(t *testing.T) {
	for _, element := range []string{"playbin3", "tsdemux", "avdec_h264"} {
		if exec.Command("gst-inspect-1.0", "--exists", element).Run() != nil {
			t.Skip("it needs GStreamer's", element)
		}
	}
	knownbug.Sometimes(t, "of 8 s of sound") // it depends on GStreamer's version
	var ts []byte
	for i, options := range []string{plain, x264 + "-c:a mp2"} {
		c := encode(t, "4", options)
		c.names = c.names[:2]
		ts = append(ts, broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, time.Duration(1+i)*time.Hour, 0, 4) }).ts...)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	sound := filepath.Join(t.TempDir(), "sound")
	player := exec.CommandContext(ctx, "gst-launch-1.0", "-q", "playbin3", "uri=fd://0", "video-sink=fakesink sync=false",
		"audio-sink=audioconvert ! audio/x-raw,format=S16LE,channels=1 ! filesink sync=false async=false buffer-mode=unbuffered location="+sound)
	player.Stdin = bytes.NewReader(ts)
	log, err := player.CombinedOutput()
	samples, _ := os.ReadFile(sound)
	if heard := float64(len(samples)) / 96_000; heard < 7 {
		t.Errorf("it played %.1f of 8 s of sound: %v %s", heard, err, log)
	}
}
