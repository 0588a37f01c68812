package route_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

func TestEveryRelayTellsALossFromAFinish(t *testing.T) {
	for events, want := range map[string]bool{
		"finish main@a":                                false,
		"lose main@a":                                  true,
		"crash main@a":                                 true,
		"lose main@a, finish spare@b":                  true,
		"lose main@a, publish main@b":                  false,
		"publish main@b, lose main@a":                  false,
		"lose main@a, publish new@b":                   false,
		"finish spare@b, lose main@a, publish spare@b": true,
		"lose spare@b, lose main@a, publish spare@b":   true,
		"lose main@a, wait spare@b":                    true,
		"lose main@a, finish spare@b, wait spare@b":    false,
		"lose main@a, publish main@a, finish main@a":   false,
		// A source that has moved leaves a dead connection behind. Any other of its name counts.
		"send main@a, send main@b, finish main@b, lose main@a":    false,
		"publish main@b, finish main@b, wait main@a, lose main@a": true,
		"publish main@b, finish main@a, lose main@b":              true,
		// A newcomer may be the finished source again, and a source that is out of reach may be live.
		"lose main@a, finish spare@b, publish new@b":  true,
		"finish spare@b, lose main@a, publish new@a":  false,
		"finish spare@b, crash main@a, publish new@b": true,
		"crash main@a, publish new@b":                 true,
		"crash main@a, publish main@b":                false,
		"crash main@a, publish new@b, start main@a":   false,
		"crash main@a, start main@a":                  true,
		"crash main@a, start main@a, publish new@a":   false,
	} {
		m := play(t, events)
		for _, relay := range []string{"e", "b"} {
			if got := m.at(relay).Lost("c"); got != want {
				t.Errorf("%s: %s says %v", events, relay, got)
			}
		}
	}
}

func TestARelayThatRestartsLearnsOfEarlierLosses(t *testing.T) {
	for events, want := range map[string]bool{
		"lose main@a, restart main@e":                                                               true,
		"lose main@a, finish spare@b, restart main@e":                                               true,
		"lose main@a, wait spare@b, restart main@e, wait spare@b":                                   true,
		"finish main@a, restart main@e":                                                             false,
		"lose main@a, restart main@e, publish main@a":                                               false,
		"lose main@a, restart main@e, publish new@b":                                                false,
		"lose main@a, finish spare@b, restart main@e, publish spare@b":                              true,
		"finish main@a, restart main@e, lose spare@b, publish main@a":                               true,
		"crash main@a, restart main@e, publish new@b":                                               true,
		"crash main@a, publish new@b, restart main@e":                                               true,
		"crash main@a, publish new@b, start main@a, restart main@e":                                 false,
		"crash main@a, restart main@e, start main@a, publish new@a":                                 false,
		"crash main@a, publish new@b, restart main@e, start main@a":                                 false,
		"crash main@a, restart main@t, restart main@e, start main@a, publish new@a, restart main@t": false,
		"crash main@a, restart main@e, start main@a":                                                true,
		"crash main@a, reborn new@a":                                                                false,
		"lose main@a, reborn new@e":                                                                 false,
	} {
		m := play(t, events)
		for _, relay := range []string{"e", "t"} {
			if got := m.at(relay).Lost("c"); got != want {
				t.Errorf("%s: %s says %v", events, relay, got)
			}
		}
	}
}

// An ingress loses power, and is back at one neighbour before another has found its old link dead.
func TestARelayThatRestartsQuicklyIsNoTwinOfItself(t *testing.T) {
	for overlap, want := range map[time.Duration]bool{time.Second: false, 10 * time.Second: true} {
		now := time.Unix(1000, 0)
		type parcel struct {
			from, to string
			data     []byte
		}
		var flight []parcel
		tables := map[string]*route.Table{} // "a2" is the second life of a
		links := map[[2]string]string{}     // by a table and its peer's name
		for i, id := range []string{"t", "u", "a1", "a2"} {
			tables[id] = route.New(route.Config{Name: id[:1], Incarnation: uint64(i + 1), Send: func(peer string, a wire.Advert) {
				flight = append(flight, parcel{id[:1], links[[2]string{id, peer}], a.Data})
			}})
		}
		link := func(x, y string) {
			links[[2]string{x, y[:1]}], links[[2]string{y, x[:1]}] = y, x
			tables[x].LinkUp(now, y[:1], 1)
			tables[y].LinkUp(now, x[:1], 1)
		}
		run := func(d time.Duration) {
			for end := now.Add(d); now.Before(end); now = now.Add(20 * time.Millisecond) {
				batch := flight
				flight = nil
				for _, p := range batch {
					_ = tables[p.to].Receive(now, p.from, p.data) // it fails for a link that is down
				}
				for _, id := range slices.Sorted(maps.Keys(tables)) {
					tables[id].Tick(now)
				}
			}
		}
		link("t", "u")
		link("t", "a1")
		_ = tables["a1"].Publish(now, "c", madeUp, 0)
		run(5 * time.Second)
		link("u", "a2")
		run(overlap)
		tables["t"].LinkDown(now, "a")
		run(2 * time.Second)
		_ = tables["a2"].Publish(now, "c", "new", 0)
		if run(2 * time.Second); !tables["u"].Has("c") || tables["u"].Lost("c") != want {
			t.Errorf("after both lives were in reach for %v, the source is lost: %v", overlap, !want)
		}
	}
}

// Each relay that restarts learns of the loss from one that has yet to forget it.
func TestRestartsDoNotKeepADeadChannelsLossAlive(t *testing.T) {
	m := play(t, "lose main@a, lose spare@b")
	lostAt := m.Now()
	for i := range 12 {
		h := m.Host([]string{"e", "t"}[i%2])
		h.Crash()
		m.Run(time.Second)
		h.Start()
		m.Run(24 * time.Second)
		for _, relay := range []string{"e", "t", "a", "b"} {
			if since := m.Now().Sub(lostAt); m.at(relay).Lost("c") != (since < time.Minute) {
				t.Fatalf("%v after the last source, %s says %v", since, relay, m.at(relay).Lost("c"))
			}
		}
	}
}

// madeUp is the name of a source that was given none.
const madeUp = "source-k3vq7z2m"

func TestOnlyANamelessSourceIsReplacedByANewcomerOfItsCost(t *testing.T) {
	for _, c := range []struct {
		name string
		cost uint32
		lost bool
	}{{madeUp, 0, false}, {"a-9f3c01d2", 0, false}, {madeUp, 100, true}, {"main", 0, true}, {"a-1", 0, true}, {"main", 100, true}} {
		m := start(t, "e-t-a t-b", c.name+"@a")
		m.Withdraw(m.source(c.name + "@a"))
		m.Run(2 * time.Second)
		_ = m.at("b").Publish(m.Now(), "c", "new", c.cost)
		m.Run(8 * time.Second)
		m.at("b").Finish(m.Now(), "c", "new")
		if m.Run(5 * time.Second); m.at("e").FinishedAt("c").IsZero() != c.lost {
			t.Errorf("%+v: the words are %+v", c, m.at("e").Words("c"))
		}
	}
}

// play runs a mesh with two sources through some events. The one that they call main has a made-up name.
func play(t *testing.T, events string) mesh {
	t.Helper()
	m := start(t, "e-t-a t-b", madeUp+"@a", "spare@b")
	events = strings.ReplaceAll(events, "main@", madeUp+"@")
	for event := range strings.SplitSeq(events, ", ") {
		verb, name, _ := strings.Cut(event, " ")
		switch s := m.source(name); verb {
		case "publish":
			m.Publish(s)
		case "send": // as one process, wherever it does so
			s.Process = 7
			m.Publish(s)
		case "lose":
			m.Withdraw(s)
		case "finish":
			m.at(s.Host.Name).Finish(m.Now(), s.Channel, s.Name)
		case "crash":
			m.Sources = slices.DeleteFunc(m.Sources, func(other routing.Source) bool { return other == s }) // or it would return with its relay
			s.Host.Crash()
		case "start":
			s.Host.Start()
			m.Run(3 * time.Second)
		case "restart", "reborn": // the latter with a source, before any link is up
			s.Host.Crash()
			m.Run(time.Second)
			if s.Host.Start(); verb == "reborn" {
				m.Publish(s)
				m.Run(3 * time.Second)
			}
		case "wait":
			m.Run(2 * time.Minute)
		}
		m.Run(time.Second)
	}
	return m
}

func TestARelayThatLosesSightOfSeveralIsCutOffUntilTheyAreBack(t *testing.T) {
	m := start(t, "a-b b-t t-c c-d d-e")
	expect := func(want string) {
		t.Helper()
		got := ""
		for _, relay := range []string{"a", "b", "c", "d", "e"} {
			if m.at(relay).CutOff() {
				got += relay
			}
		}
		if got != want {
			t.Errorf("at %v %q are cut off, want %q", m.Elapsed(), got, want)
		}
	}
	expect("")
	m.Host("t").Crash()
	m.Run(time.Second)
	expect("abcde")
	m.Run(3 * time.Minute)
	expect("abcde")
	m.Host("t").Start()
	m.Run(5 * time.Second)
	expect("")
	m.Host("b").Crash()
	m.Run(2 * time.Minute)
	if !m.at("a").CutOff() || !m.at("t").CutOff() {
		t.Errorf("a says %v, and t, on the larger side, %v", m.at("a").CutOff(), m.at("t").CutOff())
	}
}

// A source at b that lists a too would then serve a's viewers.
func TestARelayKnowsOfEveryCutThatHidesViewers(t *testing.T) {
	t.Run("one relay is beyond it", func(t *testing.T) {
		m := start(t, "a-b b-c")
		m.Host("a").LinkTo("b").Cut(m.Host("a"))
		m.Host("a").LinkTo("b").Cut(m.Host("b"))
		if m.Run(5 * time.Second); !m.at("b").CutOff() {
			t.Error("b does not count itself cut off")
		}
	})
	for name, meshFile := range map[string][]string{"the relay starts during it": {"a", "b", "c", "d"}, "and has no mesh file": nil} {
		t.Run(name, func(t *testing.T) {
			m := start(t, "d-a a-b b-c")
			m.Host("a").LinkTo("b").Cut(m.Host("a"))
			m.Host("a").LinkTo("b").Cut(m.Host("b"))
			m.Host("b").Crash()
			m.Run(2 * time.Second)
			m.Host("b").Start()
			m.at("b").Expect(m.Now(), meshFile)
			if m.Run(10 * time.Second); !m.at("b").CutOff() {
				t.Error("b does not count itself cut off")
			}
		})
	}
}

// Nothing that b and c have heard differs from a mesh of only those two.
func TestRelaysThatAllStartDuringACutWithNoMeshFileKnowOfIt(t *testing.T) {
	knownbug.Always(t, `b does not count itself cut off`)
	m := start(t, "d-a a-b b-c")
	m.Host("a").LinkTo("b").Cut(m.Host("a"))
	m.Host("a").LinkTo("b").Cut(m.Host("b"))
	m.Host("b").Crash()
	m.Host("c").Crash()
	m.Run(2 * time.Second)
	m.Host("b").Start()
	m.Host("c").Start()
	if m.Run(10 * time.Second); !m.at("b").CutOff() {
		t.Error("b does not count itself cut off")
	}
}

func TestWordOfAMissingRelayLastsUntilItIsBackOrEveryWitnessHasRestarted(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		m := start(t, "gone-a a-b b-c c-d")
		restart := func(names ...string) {
			for _, name := range names {
				m.Host(name).Crash()
			}
			m.Run(time.Second)
			for _, name := range names {
				m.Host(name).Start()
			}
			m.Run(5 * time.Second)
		}
		expect := func(want bool) {
			t.Helper()
			for _, name := range []string{"a", "b", "c", "d"} {
				if m.at(name).CutOff() != want {
					t.Errorf("at %v, %s's cut off is %v", m.Elapsed(), name, !want)
				}
			}
		}
		m.Host("gone").Crash()
		m.Run(2 * time.Second)
		restart("a", "b")
		restart("c")
		if expect(true); comesBack {
			restart("gone")
		} else {
			restart("d")
		}
		expect(false)
	}
}

func TestARelayThatKeepsCrashingIsMissedOnlyWhileItIsAway(t *testing.T) {
	m := start(t, "a-b b-c a-c")
	expect := func(after time.Duration, want bool) {
		t.Helper()
		if m.Run(after); m.at("a").CutOff() != want {
			t.Fatalf("at %v, cut off is %v", m.Elapsed(), !want)
		}
	}
	for range 4 {
		m.Host("c").Crash()
		expect(400*time.Millisecond, false)
		expect(2*time.Second, true)
		m.Host("c").Start()
		expect(3*time.Second, false)
	}
	m.Host("c").Crash()
	expect(2*time.Second, true)
	m.at("a").Expect(m.Now(), []string{"a", "b"})
	expect(time.Second, false)
	m.at("a").Expect(m.Now(), []string{"a", "b", "new"})
	expect(2*time.Second, false)
	expect(2*time.Second, true)
}

func TestRelaysAgreeOnTheirSideOfACut(t *testing.T) {
	m := start(t, "a-b b-t t-c c-d")
	m.Host("t").Crash()
	m.Run(2 * time.Second)
	if a, b, c, d := m.at("a").Side(m.Now()), m.at("b").Side(m.Now()), m.at("c").Side(m.Now()), m.at("d").Side(m.Now()); a != b || c != d || a == c {
		t.Errorf("the sides are %s, %s, %s and %s", a, b, c, d)
	}
}

func TestARelayThatHasJustStartedIsNoSideOfItsOwn(t *testing.T) {
	m := start(t, "a-b b-c")
	m.Host("c").Crash()
	m.Run(5 * time.Second)
	m.Host("c").Start()
	m.expectNoSideOfItsOwn(t)
}

func TestARelayThatHasJustWokenIsNoSideOfItsOwn(t *testing.T) {
	m := start(t, "a-b b-c")
	m.Run(5 * time.Second)
	m.Host("c").Pause()
	m.Run(5 * time.Second)
	m.Host("c").Wake()
	m.expectNoSideOfItsOwn(t)
}

// expectNoSideOfItsOwn follows c while it joins a and b.
func (m mesh) expectNoSideOfItsOwn(t *testing.T) {
	t.Helper()
	for range 80 {
		if side := m.at("c").Side(m.Now()); side != "0-0" && side != m.at("a").Side(m.Now()) {
			t.Fatalf("at %v its side is %s, and its neighbours' %s", m.Elapsed(), side, m.at("a").Side(m.Now()))
		}
		m.Run(50 * time.Millisecond)
	}
	if side := m.at("c").Side(m.Now()); !strings.HasPrefix(side, "3-") {
		t.Errorf("its side is still %s", side)
	}
}

func TestASourceIsPrecededByAnotherThatWasInReachFirst(t *testing.T) {
	for events, want := range map[string]bool{
		"publish main@b":                                true,
		"lose spare@b, publish main@b":                  false, // its own copy does not count
		"lose spare@b, publish main@b, publish spare@b": false,
		"publish main@b, lose spare@b":                  false,
		"lose main@a":                                   false,
	} {
		if got := play(t, events).at("b").Preceded("c", madeUp); got != want {
			t.Errorf("%s: b says %v", events, got)
		}
	}
}

func TestASourceIsPartneredWhileAnotherIsInReach(t *testing.T) {
	for events, want := range map[string]bool{
		"publish main@b":               true,
		"lose spare@b, publish main@b": false, // its own copy does not count
	} {
		if got := play(t, events).at("b").Partnered("c", madeUp); got != want {
			t.Errorf("%s: b says %v", events, got)
		}
	}
}

// A session asks at any time, so also before its source is listed and after it is withdrawn.
func TestASourceOfAChannelThatIsNotListedHasNoPartner(t *testing.T) {
	if route.New(route.Config{Name: "a", Incarnation: 1}).Partnered("c", "main") {
		t.Error("it has one")
	}
}

func TestARelayThatWasAlwaysAloneIsNotCutOff(t *testing.T) {
	table := route.New(route.Config{Name: "a", Incarnation: 1})
	if table.Tick(time.Now()); table.CutOff() {
		t.Error("it is cut off")
	}
}

func TestARelayThatWasNeverSeenMakesNoCrashACut(t *testing.T) {
	m := start(t, "a-b a-c a-d")
	expect := func(doubtful bool) {
		t.Helper()
		if m.Run(5 * time.Second); !m.at("a").CutOff() || m.at("a").DoubtsCut() != doubtful {
			t.Fatalf("at %v, cut off is %v, and doubtful %v", m.Elapsed(), m.at("a").CutOff(), m.at("a").DoubtsCut())
		}
	}
	m.at("a").Expect(m.Now(), []string{"a", "b", "c", "d", "planned", "retired"})
	expect(true)
	m.Host("b").Crash()
	expect(true)
	m.Host("c").Crash()
	expect(false)
}

func TestADrainedRelayOfTheMeshFileIsMissedUntilItIsBack(t *testing.T) {
	for _, back := range []bool{false, true} {
		m := start(t, "a-b b-c")
		m.at("b").Expect(m.Now(), []string{"a", "b", "c"})
		m.Host("a").Do(func() { m.at("a").SetDraining(m.Now()) })
		m.Run(time.Second)
		m.Host("a").Crash()
		if m.Run(2 * time.Second); m.at("b").CutOff() {
			t.Error("b leaves a no time to restart")
		}
		if m.Run(2 * time.Second); !m.at("b").CutOff() || !m.at("b").DoubtsCut() {
			t.Error("b does not miss a, which may have started beyond a cut")
		}
		if back {
			m.Host("a").Start()
		} else {
			m.at("b").Expect(m.Now(), []string{"b", "c"})
		}
		if m.Run(5 * time.Second); m.at("b").CutOff() {
			t.Error("b still misses a")
		}
	}
}

// The edge follows the ingress's records at t. By the time that it turns to u, it needs a snapshot.
func TestASourceThatLeavesWhileATransitRelayIsSilentIsRightlyLostOrFinished(t *testing.T) {
	for events, want := range map[string]bool{
		"finish": false, "lose": true, "finish publish lose": true, "lose publish finish": false,
	} {
		for _, beyond := range []string{"e", "x"} {
			m := start(t, "x-e-t-a e-u:5-a", "main@a", "spare@a")
			s := m.source("main@a")
			m.Host("t").Pause()
			for verb := range strings.FieldsSeq(events) {
				switch m.Run(100 * time.Millisecond); verb {
				case "finish":
					m.at("a").Finish(m.Now(), s.Channel, s.Name)
				case "lose":
					m.Withdraw(s)
				case "publish":
					m.Publish(s)
				}
			}
			if m.Run(3 * time.Second); m.at(beyond).Lost("c") != want {
				t.Errorf("%s: %s says %v", events, beyond, !want)
			}
		}
	}
}
