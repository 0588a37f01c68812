package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/wire"
)

// addWithOlderLinks starts a relay that sends only what protocol version 5 has.
func (m *mesh) addWithOlderLinks(name string) { m.addBeside("", name) }

// addBeside starts one that does so only to one peer, or to all for "".
func (m *mesh) addBeside(older, name string) {
	m.add(name)
	m.at(name).Node = core.New(core.Config{
		Name: name, Incarnation: uint64(len(m.relays)+m.replaced) << 20, Directory: m.at(name), OnSwitch: func(status.Switch) {},
		Send: func(peer string, msg wire.Message) bool {
			if older == "" || peer == older {
				msg = wire.ForVersion(msg, 5)
			}
			if msg != nil {
				_, isMedia := wire.FeedOf(msg)
				m.flight = append(m.flight, parcel{name, peer, wire.Append(nil, msg, m.start), isMedia})
			}
			return true
		},
	})
}

// onAirOverOlderLinks is onAir under manual failback, where no failure gets past the main source's ingress.
func onAirOverOlderLinks(t *testing.T) (m *mesh, main *encoder, viewer *screen) {
	m = newMesh(t)
	for _, name := range []string{"edge", "in1", "in2", "late"} {
		m.addWithOlderLinks(name)
	}
	m.link("edge", "in1")
	m.link("edge", "in2")
	m.listNews(manual, "in1", "in2")
	m.run(22 * time.Second)
	main = m.encodeNews("in1", "main", 0)
	m.encodeNews("in2", "backup", 5)
	m.run(5 * time.Second)
	viewer = m.watch("edge", "news", "video")
	m.run(10 * time.Second)
	return m, main, viewer
}

func TestATakenSourceThatFailsAtAnOlderIngressLosesItsPlace(t *testing.T) {
	m, main, viewer := onAirOverOlderLinks(t)
	m.take("edge", "main")
	m.run(6 * time.Second)
	main.leave(false)
	m.run(10 * time.Second)
	m.encodeNews("in1", "main", 0)
	viewer.mustSee(30*time.Second, "main backup")
}

func TestAManualFailoverReachesRelaysOfTheLastVersion(t *testing.T) {
	m, main, _ := onAirOverOlderLinks(t)
	main.stallFor(10 * time.Second)
	m.run(10 * time.Second)
	if !slices.ContainsFunc(m.at("in1").Routes.Choices().Failures, func(f status.Failure) bool { return f.Source == "main" }) {
		t.Fatal("the ingress stated no failure")
	}
	m.joinLate().mustSee(20*time.Second, "backup")
}

func TestATakenSourceKeepsItsPlaceThroughACutOfItsOlderIngress(t *testing.T) {
	m, _, viewer := onAirOverOlderLinks(t)
	m.take("edge", "main")
	m.run(6 * time.Second)
	m.unlink("edge", "in1")
	m.run(10 * time.Second)
	m.link("edge", "in1")
	viewer.mustSee(time.Minute, "main backup main")
	m.mustKnowNoFailure()
}

func TestAFinishCountsThoughItsSourceWasFirstHeardOfThroughAnOlderRelay(t *testing.T) {
	m := newMesh(t)
	m.addWithOlderLinks("old")
	m.addBeside("old", "edge")
	m.addBeside("old", "in2")
	m.link("edge", "old")
	m.link("edge", "in2")
	m.run(22 * time.Second)
	first := m.startSource("in2", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	first.gone = true
	m.removeRelay("in2")
	m.addBeside("old", "in2")
	second := m.startSource("in2", "main", 0)
	m.link("in2", "old")
	m.run(time.Second)
	m.link("in2", "edge")
	m.run(10 * time.Second)
	second.exit(true)
	m.run(10 * time.Second)
	wantCondition(t, port.Ended, s)
}
