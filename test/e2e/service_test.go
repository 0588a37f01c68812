package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// The unit's command and the example's settings are run as systemd runs them, but by a shell.
func TestTheSourceServicePublishesAndStopsCleanly(t *testing.T) {
	t.Run("as it is packaged", func(t *testing.T) { runSourceService(t, "packaging/publish.env") })
	t.Run("with the last release's settings", func(t *testing.T) { runSourceService(t, "test/e2e/testdata/publish-ae1f77f5.env") })
}

func runSourceService(t *testing.T, settings string) {
	ffmpegtest.Command(t, "")
	o := operate(t, "", "in,edge")
	packaged := func(name string) string {
		data, err := os.ReadFile("../../" + name)
		o.check(err)
		return string(data)
	}
	feed, claim, err := localmesh.ReserveAddr()
	o.check(err)
	defer claim.Close()
	token := o.run("token", "--publish", "news", "--watch", "news")
	command := regexp.MustCompile(`(?m)^ExecStart=(.*)$`).FindStringSubmatch(packaged("packaging/hitless-publish@.service"))[1]
	script := strings.NewReplacer(
		"$$", "$", "/usr/bin/hitless", meshtest.Binary(t), "0.0.0.0:5000", feed, "192.0.2.10", "127.0.0.1", "/etc/hitless", string(o.dir),
		"lon.example.com:4443", o.Relay("in").Addr, "lon2.example.com:4443", o.Relay("edge").Addr, "HITLESS_TOKEN=", "HITLESS_TOKEN="+token,
	).Replace("set -a\n" + packaged(settings) + "exec " + command)
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script)
	service := o.Exec("service", cmd)
	defer func() { _ = syscall.Kill(-service.Pid(), syscall.SIGKILL) }() // the encoder, as KillMode=mixed does
	o.Exec("feed", ffmpegtest.Command(t, testCard+encode+"-rc-lookahead 2 -f mpegts udp://"+feed+"?pkt_size=1316"))

	o.WaitRoutes("edge", "news/one", 1)
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: o.reach(token, "edge")})
	o.check(err)
	defer w.Close()
	video, err := w.Subscribe("news/one", "video", client.SubscribeOptions{})
	o.check(err)
	ctx := meshtest.Context(t)
	for stopped := false; ; {
		event, err := video.Next(ctx)
		o.check(err)
		switch event := event.(type) {
		case *client.Group:
			if !stopped {
				stopped = true
				service.Signal(syscall.SIGTERM)
			}
		case client.Signal:
			if stopped {
				if event.Kind != client.Ended {
					t.Fatalf("the source did not finish cleanly: %+v", event)
				}
				o.check(service.Wait(ctx))
				return
			}
		}
	}
}
