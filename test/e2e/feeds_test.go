package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/catalog"
)

// groupsOf subscribes at the edge, and returns a function that gives the track's next group.
func (s studio) groupsOf(track string) func() *client.Group {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{s.Relay("edge").URL()}}})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { w.Close() })
	sub, err := w.Subscribe("tv", track, client.SubscribeOptions{})
	if err != nil {
		s.t.Fatal(err)
	}
	ctx := meshtest.Context(s.t)
	return func() *client.Group {
		s.t.Helper()
		for {
			event, err := sub.Next(ctx)
			if err != nil {
				s.t.Fatalf("waiting for a group of %s: %v", track, err)
			}
			if g, ok := event.(*client.Group); ok {
				return g
			}
		}
	}
}

func TestTheCatalogDescribesEachTrackByItsSupplierAndSettles(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	from := func(t time.Duration) string {
		return encode + fmt.Sprintf("-tune zerolatency -output_ts_offset %.0f ", 1000+t.Seconds())
	}
	noWait := strings.Replace(toMP4, "delta 500000", "delta 50000", 1) // for the missing sound, which would make the picture late
	// The main source's sound stops, so the picture stays with it and the sound goes to the standby.
	_, _, main := s.loaded("main", 0, strings.Replace(testCard, "sine=", "sine=d=11:", 1)+from(0)+"-ac 6 "+noWait)
	began := time.Now()
	main.Close()
	video, audio := s.groupsOf("video"), s.groupsOf("audio")
	video() // before there is a standby, whose first group might come sooner
	later := time.Since(began).Truncate(2*time.Second) + 4*time.Second
	_, _, standby := s.loaded("standby", 10, testCard+from(later)+"-profile:v baseline -pix_fmt yuv420p -ac 2 -map 0 -map 1 -map 1 "+toMP4)
	time.Sleep(time.Until(began.Add(later))) // so that the two are in step
	standby.Close()
	for apart := 0; apart < 2; {
		if apart++; video().Source != "main" {
			apart = 0
		}
		if audio().Source != "standby" {
			apart = 0
		}
	}
	first := s.groupsOf(catalog.Track)()
	list, err := catalog.Parse(first.Frames[0].Payload)
	if err != nil {
		t.Fatal(err)
	}
	formats := fmt.Sprint(list.Formats())
	if want := "map[audio:AAC 48000 Hz 2 ch audio1:AAC 48000 Hz 2 ch video:H.264]"; formats != want || strings.HasPrefix(list.Video.Renditions["video"].Codec, "avc1.42") {
		t.Errorf("the catalog has %s and %s, want %s and the main source's profile", formats, list.Video.Renditions["video"].Codec, want)
	}
	video()
	audio()
	if now := s.groupsOf(catalog.Track)(); now.Seq != first.Seq {
		t.Errorf("the catalog has changed %d times", now.Seq-first.Seq)
	}
}

func TestAReceiverThatStartsAfterAWrapIsAStandby(t *testing.T) {
	t.Parallel()
	const threeWraps = 3 * float64(1<<33) / 90000
	s := newStudio(t)
	args := testCard + encode + "-tune zerolatency -video_track_timescale 90000 "
	// They see one feed, but the first has been counting for three days. The second's sender skips
	// the 2 s that the first needs for a group.
	video := s.groupsOf("video")
	main, startStandby := s.staggered(args+fmt.Sprintf("-output_ts_offset %f ", 5000+threeWraps)+toMP4, args+"-output_ts_offset 5002 "+toMP4)
	video()
	awaitOutput(t, startStandby(), `wraps=3`)
	last := video()
	main.Kill()
	next := video()
	for ; next.Source != "standby"; next = video() {
		last = next
	}
	// The two encoders need not have started in step, so groups may be skipped. The grid must be the same.
	groups, ticks := int64(next.Seq-last.Seq), next.Frames[0].Timestamp-last.Frames[0].Timestamp
	if off := ticks - groups*2*90000; groups > 10 || off < -90 || off > 90 {
		t.Errorf("the standby's first group is %d groups and %d ticks after the main source's last", groups, ticks)
	}
}

func TestAReceiverThatStartsCutOffCountsTheWrapsOnceItIsLinked(t *testing.T) {
	t.Parallel()
	const oneWrap = float64(1<<33) / 90000
	s := newStudio(t)
	s.Relay("mid1").Kill()
	args := testCard + encode + "-tune zerolatency "
	_, _, standbyGate := s.loaded("standby", 10, args+fmt.Sprintf("-output_ts_offset %f ", 4998+oneWrap)+toMP4)
	_, main, mainGate := s.loaded("main", 0, args+"-output_ts_offset 5000 "+toMP4)
	standbyGate.Close() // the one that has counted a wrap was there first
	time.Sleep(2 * time.Second)
	mainGate.Close()
	own := s.Hitless("own", "watch", "--lines", "--track", "video", "--relay", s.Relay("main").URL(), "tv")
	awaitOutput(t, own, `(?s)(group=25\d\d .*){2}`) // by when it has seen its own group
	s.Restart("mid1")
	awaitOutput(t, main, `wraps=1`)
	awaitOutput(t, own, `group=502\d\d track=video source=main`)
}

func TestWatchPlaysOnWhenTheEncoderSendsAnotherHeader(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	part := func(from int, sound string) string {
		cmd := ffmpegtest.Command(t, testCard+encode+fmt.Sprintf("-tune zerolatency -t 4 %s -output_ts_offset %d ", sound, from)+ffmpegtest.Recipe(t, "MP4")+"-")
		// Each starts by the clock. One after another, their starts and exits would add up to a source that is late.
		return fmt.Sprintf(" <(sleep %d; exec '%s')", from-100000, strings.Join(cmd.Args, "' '"))
	}
	path := filepath.Join(t.TempDir(), "watched.mp4")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cmd := s.Command("watch", "--relay", s.Relay("edge").URL(), "tv")
	cmd.Stdout = file
	watch := s.Exec("watch", cmd)
	s.pipe("main", 0, exec.Command("bash", "-c", "exec cat"+part(100000, "-ac 6")+part(100004, "-ac 2 -ar 44100")+part(100008, "-ac 2 -ar 44100")))
	awaitOutput(t, watch, `format has changed.*44100`)
	s.groupsOf("audio")() // by then it has written the group that it logged
	if err := watch.Stop(meshtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	movie, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	_, log := ffmpegtest.Filter(t, movie, "-loglevel level+info -i - -af ashowinfo -f null -")
	if strings.Contains(log, "[error]") || !strings.Contains(log, "channels:6 ") || !strings.Contains(log, "rate:44100 ") {
		t.Errorf("ffmpeg did not decode both kinds of sound:\n%.4000s", log)
	}
}

func TestWatchWritesNoTextWhileANamedTrackIsMissing(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	args := testCard + encode + "-tune zerolatency -output_ts_offset 5000 "
	s.source("standby", 10, args+toMP4)
	path := filepath.Join(t.TempDir(), "watched.mp4")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cmd := s.Command("watch", "--relay", s.Relay("edge").URL(), "--track", "video", "--track", "audio1", "tv")
	cmd.Stdout = file
	watch := s.Exec("watch", cmd)
	awaitOutput(t, watch, `lacks a track.*audio1`)
	video := s.groupsOf("video")
	video()
	video() // so that its wait for a catalog is over
	s.source("main", 0, args+"-map 0 -map 1 -map 1 "+toMP4)
	meshtest.Eventually(t, func() error {
		if movie, err := os.ReadFile(path); err != nil || len(movie) < 8 || string(movie[4:8]) != "ftyp" {
			return fmt.Errorf("it wrote %.40q: %w", movie, err)
		}
		return nil
	})
}
