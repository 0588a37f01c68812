package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// These encode as docs/publishing.md does, and write a trailer at the end.
const (
	testCard = "-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=r=48000 "
	encode   = "-c:v libx264 -preset veryfast -threads 1 -force_key_frames expr:gte(t,n_forced*2) -c:a aac "
	toMP4    = "-avoid_negative_ts disabled -use_editlist 0 -max_interleave_delta 500000 -f mp4 " +
		"-movflags empty_moov+delay_moov+default_base_moof+frag_discont -frag_duration 1 -"
)

// studio is a mesh whose viewer is two hops from both sources of a real channel.
type studio struct {
	*meshtest.Mesh
	t *testing.T
}

// studios admits one for every two cores. Each keeps up to one and a half busy under the race detector, and encoders that
// lack CPU fall behind the clock until their groups are stale.
var studios = make(chan struct{}, max(runtime.NumCPU()/2, 1))

func newStudio(t *testing.T) studio {
	ffmpegtest.Command(t, "")
	studios <- struct{}{}
	t.Cleanup(func() { <-studios })
	return studio{meshtest.Start(t, "edge-mid1 edge-mid2 mid1-main mid2-standby"), t}
}

// source pipes an ffmpeg into hitless publish, at the ingress of the same name.
func (s studio) source(name string, cost int, args string) (encoder, publisher *localmesh.Process) {
	return s.pipe(name, cost, ffmpegtest.Command(s.t, args))
}

// loaded is source for an ffmpeg that waits until its gate is closed. On a busy machine one can take over half
// a second longer to load than another, and a main source that trails by that is rightly never played.
func (s studio) loaded(name string, cost int, args string) (encoder, publisher *localmesh.Process, gate *os.File) {
	args, awaitLoaded := s.gated(name, args)
	encoder, publisher = s.source(name, cost, args)
	return encoder, publisher, awaitLoaded()
}

// gated adds a gate to an ffmpeg's arguments. awaitLoaded returns it once that ffmpeg waits there.
func (s studio) gated(name, args string) (withGate string, awaitLoaded func() *os.File) {
	// -re counts from when the last input is open, and this one has no streams.
	path := filepath.Join(s.t.TempDir(), name)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		s.t.Fatal(err)
	}
	return strings.Replace(args, encode, "-f ffmetadata -i "+path+" "+encode, 1), func() (gate *os.File) {
		meshtest.Eventually(s.t, func() (err error) {
			gate, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err
		})
		return gate
	}
}

// pair starts a main source and a standby in step.
func (s studio) pair(mainArgs, standbyArgs string) (encoder, publisher *localmesh.Process) {
	encoder, publisher, main := s.loaded("main", 0, mainArgs)
	_, _, standby := s.loaded("standby", 10, standbyArgs)
	_, _ = main.Close(), standby.Close()
	return encoder, publisher
}

// staggered starts a main source, and its standby's encoder one group later by the clock. Only that one's publisher
// waits for the caller, since a standby that trails by 1.5 s is rightly not played for 20 s.
func (s studio) staggered(mainArgs, standbyArgs string) (main *localmesh.Process, startStandby func() *localmesh.Process) {
	standbyArgs, awaitLoaded := s.gated("standby", standbyArgs)
	encoder, publish := ffmpegtest.Command(s.t, standbyArgs), s.publishCommand("standby", 10)
	s.t.Cleanup(s.join(encoder, publish))
	s.Exec("standby-ffmpeg", encoder)
	standbyGate := awaitLoaded()
	main, _, mainGate := s.loaded("main", 0, mainArgs)
	_ = mainGate.Close()
	time.Sleep(2 * time.Second)
	_ = standbyGate.Close()
	return main, func() *localmesh.Process { return s.Exec("standby-publish", publish) }
}

func (s studio) publishCommand(name string, cost int) *exec.Cmd {
	return s.Command("publish", "--relay", s.Relay(name).URL(), "--source", name, "--cost", fmt.Sprint(cost), "tv")
}

func (s studio) pipe(name string, cost int, ffmpeg *exec.Cmd) (encoder, publisher *localmesh.Process) {
	publish := s.publishCommand(name, cost)
	defer s.join(ffmpeg, publish)()
	return s.Exec(name+"-ffmpeg", ffmpeg), s.Exec(name+"-publish", publish)
}

// join puts a pipe between two commands. Call release once both have started.
func (s studio) join(from, to *exec.Cmd) (release func()) {
	r, w, err := os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	from.Stdout, to.Stdin = w, r
	return func() { _, _ = r.Close(), w.Close() }
}

// receiveTS starts the manual's receiver of MPEG-TS, and returns the ffmpeg that writes its MP4.
func (s studio) receiveTS(name string, cost int, url, output string) *localmesh.Process {
	raw, mend := ffmpegtest.Command(s.t, "-f data -i "+url+ffmpegtest.Recipe(s.t, "RAW")+"-"), s.Command("mend")
	ffmpeg := ffmpegtest.Command(s.t, ffmpegtest.Recipe(s.t, "TS")+"-i -"+ffmpegtest.Recipe(s.t, "UNWRAP")+output)
	defer s.join(raw, mend)()
	defer s.join(mend, ffmpeg)()
	s.Exec(name+"-raw", raw)
	s.Exec(name+"-mend", mend)
	encoder, _ := s.pipe(name, cost, ffmpeg)
	return encoder
}

var soundIsWatched = regexp.MustCompile(`(?m)^hitless_subscriptions [4-9]$`) // the test's video, and three tracks

// playThrough runs hitless watch across a fault of the main source, and decodes
// what it wrote.
func (s studio) playThrough(fault func()) {
	t := s.t
	s.WaitRoutes("edge", "tv", 2)
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{s.Relay("edge").URL()}}})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	video, err := w.Subscribe("tv", "video", client.SubscribeOptions{})
	if err != nil {
		t.Fatal(err)
	}
	ctx := meshtest.Context(t)
	await := func(source string, groups int) {
		t.Helper()
		for groups > 0 {
			event, err := video.Next(ctx)
			if err != nil {
				t.Fatalf("waiting for groups from %s: %v", source, err)
			}
			if g, ok := event.(*client.Group); ok && g.Source == source {
				groups--
			}
		}
	}
	await("main", 1)

	file, err := os.Create(filepath.Join(t.TempDir(), "watched.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cmd := s.Command("watch", "--relay", s.Relay("edge").URL(), "tv")
	cmd.Stdout = file
	watch := s.Exec("watch", cmd)
	// It asks for the sound only once it has the catalog, and must then have two groups of it.
	meshtest.Eventually(t, func() error {
		metrics, err := s.Relay("edge").Admin().Get(ctx, "/metrics")
		if err == nil && !soundIsWatched.Match(metrics) {
			err = errors.New("the relay has not been asked for all three tracks")
		}
		return err
	})
	for asked := time.Now(); time.Since(asked) < 3*time.Second; {
		await("main", 1)
	}
	time.Sleep(700 * time.Millisecond) // into the middle of a group
	fault()
	await("standby", 3)
	if err := watch.Stop(ctx); err != nil {
		t.Errorf("hitless watch: %v", err)
	}

	movie, err := os.ReadFile(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	// Four groups of each track cannot all be from one side of the fault.
	if frames := ffmpegtest.Decode(t, movie); len(frames) != 2 || frames[0] < 4*60 || frames[1] < 4*93 {
		t.Errorf("decoded %v frames of video and audio, want at least four groups of each", frames)
	}
}

func onUnixTime() string { return fmt.Sprintf("-output_ts_offset %d ", time.Now().Unix()/2*2) }

func TestWatchDecodesWholeAfterTheActiveEncoderIsKilled(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	args := testCard + encode + "-tune zerolatency " + onUnixTime() + toMP4
	encoder, publisher := s.pair(args, "-re -f lavfi -i smptebars=s=320x180:r=30 "+args[strings.LastIndex(args, "-re "):])
	s.playThrough(encoder.Kill)

	if err := publisher.Wait(meshtest.Context(t)); err == nil || !strings.Contains(publisher.Log(), "the encoder did not finish") {
		t.Errorf("hitless publish exited with %v after its encoder was killed, and logged:\n%s", err, publisher.Log())
	}
}

func TestUnlikeEncodersSpliceWhenTheActiveOneStalls(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	offset := onUnixTime()
	encoder, _ := s.pair(testCard+encode+"-tune zerolatency -profile:v baseline "+offset+toMP4,
		testCard+encode+"-profile:v high -bf 2 -rc-lookahead 2 -refs 3 -video_track_timescale 90000 "+offset+toMP4)
	s.playThrough(encoder.Pause)
}

// awaitListener waits for a TCP listener without using up its one connection.
func awaitListener(t *testing.T, addr string) {
	listening := fmt.Sprintf(":%04X 00000000:0000 0A", netip.MustParseAddrPort(addr).Port())
	meshtest.Eventually(t, func() error {
		sockets, err := os.ReadFile("/proc/net/tcp")
		if err == nil && !strings.Contains(string(sockets), listening) {
			err = fmt.Errorf("nothing listens at %s", addr)
		}
		return err
	})
}

func TestTheRecipesForContributionFeedsMakeAPair(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, format, listen, send, recipe string }{
		{"UDP", "mpegts", "udp://%s", "udp://%s?pkt_size=1316", "COPY"},
		{"SRT", "mpegts", "srt://%s?mode=listener", "srt://%s", "COPY"},
		{"RTMP", "flv", "rtmp://%s/live/tv -listen", "rtmp://%s/live/tv", "RECODE"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newStudio(t)
			var outputs []string
			receiver := func(name string, cost int) func() *localmesh.Process {
				addr, claim, err := localmesh.ReserveAddr()
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { claim.Close() })
				// The fifo muxer keeps dialling until the receiver listens, and outlives it.
				outputs = append(outputs, fmt.Sprintf("[f=fifo:fifo_format=%s:attempt_recovery=1:recover_any_error=1:"+
					"recovery_wait_time=0.2:drop_pkts_on_overflow=1:queue_size=600:onfail=ignore]"+c.send, c.format, addr))
				url, listen := strings.CutSuffix(fmt.Sprintf(c.listen, addr), " -listen")
				output := ffmpegtest.Recipe(t, c.recipe) + "-threads 1 -"
				return func() *localmesh.Process {
					if !listen {
						return s.receiveTS(name, cost, url, output)
					}
					ffmpeg, _ := s.source(name, cost, "-listen 1 -analyzeduration 2500000 -copyts -i "+url+output)
					awaitListener(t, addr)
					return ffmpeg
				}
			}
			main, standby := receiver("main", 0), receiver("standby", 10)
			active := main()
			if c.name == "RTMP" {
				standby() // each connection counts from 0, so they must start together
			}
			s.Exec("feed", ffmpegtest.Command(t, testCard+encode+"-rc-lookahead 2 -flags +global_header -map 0 -map 1 -f tee "+strings.Join(outputs, "|")))
			if c.name == "UDP" {
				time.Sleep(2500 * time.Millisecond) // it joins the feed mid-group, and still numbers alike
			}
			if c.name != "RTMP" {
				standby()
			}
			s.playThrough(active.Kill)
		})
	}
}

func TestAPairThatDisagreesRaisesTheAlarmWhileTheMainSourcePlays(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	s.source("main", 0, testCard+encode+"-tune zerolatency "+onUnixTime()+toMP4)
	// A publisher is announced a group before it sends one, and of two that start
	// together either may be on air first. The edge still starts cold.
	first := s.Hitless("first", "watch", "--lines", "--relay", s.Relay("main").URL(), "tv")
	awaitOutput(t, first, `track=video source=main`)
	first.Kill()
	s.source("standby", 10, testCard+encode+"-tune zerolatency -output_ts_offset 1000 "+toMP4)
	s.WaitRoutes("edge", "tv", 2)
	watch := s.Hitless("watch", "watch", "--lines", "--relay", s.Relay("edge").URL(), "tv")
	meshtest.Eventually(t, func() error {
		metrics, err := s.Relay("edge").Admin().Get(t.Context(), "/metrics")
		if err == nil && !strings.Contains(string(metrics), "hitless_channels_misaligned 1") {
			err = errors.New("no alarm")
		}
		return err
	})
	awaitOutput(t, watch, `(?s)(track=video source=main.*){3}`)
	if strings.Contains(watch.Log(), "source=standby") {
		t.Errorf("the misaligned standby was played:\n%s", watch.Log())
	}
}
