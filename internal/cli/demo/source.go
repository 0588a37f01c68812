package demo

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/localmesh"
)

const (
	videoChannel = "demo/video"
	videoGroup   = 2 * time.Second
	videoFrames  = 60 // in a group
)

// source is one of the pair. It publishes both channels, and they fail together.
type source struct {
	name, ingress, colour string
	cost                  int
	processes             []*localmesh.Process
	commands              io.Writer // its encoder's keyboard
}

func (d *demo) startSource(s *source) error {
	s.processes = nil
	publish := func(args ...string) *exec.Cmd {
		return d.mesh.Command(append([]string{
			"publish", "--relay", d.mesh.Relay(s.ingress).URL(), "--source", s.name, "--cost", strconv.Itoa(s.cost),
		}, args...)...)
	}
	commands := []*exec.Cmd{publish("--synthetic", channel)}
	if d.FFmpeg != "" {
		r, w, err := os.Pipe()
		if err != nil {
			return err
		}
		defer r.Close()
		defer w.Close()
		encoder, publisher := exec.Command(d.FFmpeg, encoderArgs(s.colour)...), publish(videoChannel)
		encoder.Stdout, publisher.Stdin = w, r
		if s.commands, err = encoder.StdinPipe(); err != nil {
			return err
		}
		commands = append(commands, encoder, publisher)
	}
	for _, cmd := range commands {
		p, err := d.mesh.Run(s.name, cmd)
		if err != nil {
			return err
		}
		s.processes = append(s.processes, p)
	}
	return nil
}

// encoderArgs time the video by Unix time, so that both encoders number their
// groups alike. An encoder starts with the group in progress, and catches up.
func encoderArgs(colour string) []string {
	start := time.Now().Truncate(videoGroup).Unix()
	// The realtime filter paces frames by their timestamps, here squeezed so that
	// those already due come at once. Its limit is raised, or it would take a stall for a
	// jump in time and stay behind for good.
	return strings.Fields(fmt.Sprintf(`-v error -f lavfi -i testsrc2=size=640x360:rate=30
		-vf drawbox=color=%s:thickness=28,drawbox@black=color=black:thickness=fill:enable=0,setpts=max(0\,PTS-(RTCSTART/1e6-%d)/TB),realtime=limit=86400,setpts=N/30/TB
		-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -b:v 800k -g 60 -sc_threshold 0 -x264-params repeat-headers=1
		-output_ts_offset %[2]d -avoid_negative_ts disabled -use_editlist 0
		-f mp4 -movflags empty_moov+default_base_moof+frag_discont -frag_duration 1 -`, colour, start))
}

// blacken turns the picture black or back, by a command to one of ffmpeg's filters.
func (s *source) blacken(on int) error {
	_, err := fmt.Fprintf(s.commands, "cdrawbox@black -1 enable %d\n", on)
	return err
}

func (s *source) kill() {
	for _, p := range s.processes {
		p.Kill()
	}
}

func (s *source) pause() {
	for _, p := range s.processes {
		p.Pause()
	}
}

func (s *source) resume() error {
	for _, p := range s.processes {
		p.Resume()
	}
	return nil
}
