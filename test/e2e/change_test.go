package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
)

// awaitActive waits until a relay's viewers of a channel are supplied over these hops.
func (o *operated) awaitActive(relay, channel, hops string) {
	o.t.Helper()
	meshtest.Eventually(o.t, func() error {
		report, err := o.Relay(relay).Admin().Status(o.t.Context(), channel, 1)
		for _, c := range report.Channels {
			for _, r := range c.Routes {
				if r.State == "active" && strings.Join(r.Hops, " ") == hops {
					return nil
				}
			}
		}
		return fmt.Errorf("want an active route over %s; got %+v, %w", hops, report.Channels, err)
	})
}

// One source, so that no standby can hide a break in its path.
func TestEditingTheMeshFileCostsViewersNothing(t *testing.T) {
	o := operate(t, "", "edge,left:2 left,in edge,right:5 right,in")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(token, "in"))
	o.WaitRoutes("edge", "news", 1)
	viewer := o.follow("news", o.reach(token, "edge"))
	expect := func(step, hops string) {
		t.Helper()
		t.Log(step)
		o.awaitActive("edge", "news", hops)
		viewer.playsOn(2)
	}
	expect("at first", "edge left in")

	o.describe("", "edge,left:9 left,in edge,right:5 right,in")
	expect("a cost rises", "edge right in")

	o.describe("", "edge,left:9 left,in edge,right:5 right,in edge,new new,in")
	o.run("certs")
	o.Restart("new")
	expect("a relay joins", "edge new in")

	o.describe("", "edge,left:3 left,in edge,right:5 right,in")
	expect("the relay in use leaves the file, and still runs", "edge left in")
	o.awaitText("edge", "/metrics", `hitless_relays{state="up"} 4`)

	o.describe("", "left,in edge,right:5 right,in")
	expect("the link in use leaves the file", "edge right in")
	t.Logf("worst lateness: %v", worstLateness(viewer))
}

// It runs alone. Beside encoders on two cores, a relay that restarts can be too starved to keep
// its links, and the next restart then leaves no path.
func TestRollingRestartSkipsNoGroup(t *testing.T) {
	o := operateAlone(t, "", "in1,in2 mid1,in1 mid1,in2:3 mid2,in2 mid2,in1:3 edge1,mid1 edge1,mid2 edge2,mid1 edge2,mid2")
	token := o.run("token", "--publish", "/", "--watch", "/")
	o.publish("pair", "main", 0, o.reach(token, "in1", "in2"))
	o.publish("pair", "backup", 10, o.reach(token, "in2", "in1"))
	o.publish("lone", "only", 0, o.reach(token, "in1", "in2"))
	var viewers []*follower
	for channel, sources := range map[string]int{"pair": 2, "lone": 1} {
		o.WaitRoutes("edge1", channel, sources)
		o.WaitRoutes("edge2", channel, sources)
		for range 5 {
			viewers = append(viewers, o.follow(channel, o.reach(token, "edge1", "edge2")), o.follow(channel, o.reach(token, "edge2", "edge1")))
		}
	}
	allPlay := func() {
		t.Helper()
		viewers[0].playsOn(2)
		for _, v := range viewers {
			v.playsOn(0)
		}
	}
	for _, v := range viewers {
		meshtest.Eventually(t, func() error {
			if v.playsOn(0) == nil {
				return fmt.Errorf("a viewer has no group yet")
			}
			return nil
		})
	}
	for _, r := range o.Relays() {
		t.Log("restarting", r.Name)
		o.check(r.Stop(meshtest.Context(t)))
		if !strings.Contains(r.Log(), "timed_out=false") {
			t.Errorf("%s did not finish draining", r.Name)
		}
		o.Restart(r.Name)
		allPlay()
	}
	end := viewers[0].playsOn(1).Seq
	for _, v := range viewers {
		for v.playsOn(0).Seq < end {
			v.playsOn(1)
		}
	}
	t.Logf("worst lateness: %v", worstLateness(viewers...))
}

func TestReloadsDuringFaultsCostAtMostAGroup(t *testing.T) {
	const rest = " left,in1 edge,right:5 right,in2 in1,in2"
	o := operateAlone(t, "", "edge,left"+rest)
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(token, "in1"))
	o.publish("news", "backup", 100, o.reach(token, "in2"))
	o.WaitRoutes("edge", "news", 2)
	viewer := o.follow("news", o.reach(token, "edge"))
	viewer.playsOn(2)
	expect := func(step, hops string) {
		t.Helper()
		t.Log(step)
		o.awaitActive("edge", "news", hops)
		viewer.playsOn(2)
	}

	o.describe("", "edge,left:50"+rest)
	viewer.through(o.Relay("right").Kill)
	o.Restart("right")
	expect("a cost rises as the other path dies, and that returns", "edge right in2 in1")

	o.run("certs", "--all", "--new-token-key")
	viewer.through(o.Relay("in1").Kill)
	expect("the credentials change as an ingress dies", "edge right in2")
	o.Restart("in1")
	expect("it returns with the new ones", "edge right in2 in1")

	o.check(os.WriteFile(o.file, []byte("relays: [\n"), 0o600))
	o.awaitText("edge", "/metrics", "hitless_reload_failed 1")
	viewer.through(o.Relay("right").Pause)
	expect("a relay pauses while the file is bad", "edge left in1")

	o.describe("", "edge,left:2"+rest)
	o.Relay("right").Resume()
	o.awaitText("right", "/metrics", "hitless_reload_failed 0")
	expect("it wakes to another file", "edge left in1")
}
