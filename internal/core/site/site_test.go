package site_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
)

// mesh is two gateways, g and h, with edges that link only to those, and a far relay z.
type mesh struct {
	t      *testing.T
	now    time.Time
	sites  map[string]*site.Site
	states map[string]*site.Member
	links  map[string]map[string]time.Duration
	post   []func()
	sent   int
	paused string
	alarms []string
	short  map[string]site.Shortage
}

func newMesh(t *testing.T, edges string) *mesh {
	t.Helper()
	m := &mesh{t: t, now: time.Now(), sites: map[string]*site.Site{}, states: map[string]*site.Member{}, links: map[string]map[string]time.Duration{}}
	m.short = map[string]site.Shortage{}
	for name := range strings.SplitSeq("ghz"+edges, "") {
		m.links[name] = map[string]time.Duration{}
		m.states[name] = &site.Member{Address: name + ":1", Newcomers: true, Movers: true, MoverFiles: true}
		m.sites[name] = site.New(site.Config{
			Name: name,
			Send: func(peer string, report []byte) {
				m.sent++
				m.post = append(m.post, func() {
					if err := m.sites[peer].Receive(name, report); err != nil {
						t.Error(err)
					}
				})
			},
			OnShortage: func(s site.Shortage) { m.short[name] = s },
			OnReturn:   func(back site.Member) { m.alarms = append(m.alarms, name+" regains "+back.Name) },
			OnExcess: func(slow site.Member) {
				m.alarms = append(m.alarms, fmt.Sprint(name, " calls ", slow.Excess, " of ", slow.Name))
			},
			OnRelief: func() { m.alarms = append(m.alarms, name+" awaits its leavers") },
			OnSilence: func(gone site.Member) {
				m.alarms = append(m.alarms, fmt.Sprint(name, " misses ", gone.Name, gone.Tracks))
			},
		})
	}
	link := func(a, b string, rtt time.Duration) { m.links[a][b], m.links[b][a] = rtt, rtt }
	link("g", "h", time.Millisecond)
	link("g", "z", 80*time.Millisecond)
	for edge := range strings.SplitSeq(edges, "") {
		link(edge, "g", time.Millisecond)
		link(edge, "h", time.Millisecond)
	}
	m.run(time.Second)
	return m
}

func (m *mesh) deliver() {
	for ; len(m.post) > 0; m.post = m.post[1:] {
		m.post[0]()
	}
}

func (m *mesh) run(d time.Duration) {
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(site.TickEvery) {
		for name, s := range m.sites {
			if state := *m.states[name]; name != m.paused {
				tracks := state.Tracks
				state.Tracks = nil
				s.Tick(m.now, state, m.links[name], func() []site.Track { return tracks })
			}
		}
		m.deliver()
	}
}

func (m *mesh) quiet(witness, relay string) {
	m.sites[witness].Quiet(relay, true)
	m.deliver()
}

func (m *mesh) expectNear(of, want string) {
	m.t.Helper()
	referral, _ := m.sites[of].Refer(false)
	var got []string
	for _, n := range lite.ParseReferral(referral.String()).Near {
		got = append(got, n.Address[:1])
	}
	if slices.Sort(got); strings.Join(got, "") != want {
		m.t.Errorf("%s names %v, want %s", of, got, want)
	}
}

func (m *mesh) expectAlarms(want string) {
	m.t.Helper()
	if slices.Sort(m.alarms); strings.Join(m.alarms, ", ") != want {
		m.t.Errorf("got %q, want %q", m.alarms, want)
	}
}

func (m *mesh) fill(name string, viewers int) {
	m.states[name].Viewers, m.states[name].Load = viewers, viewers/40
}

func TestEdgesKnowEachOtherThroughTheirGatewaysAndThenKeepQuiet(t *testing.T) {
	m := newMesh(t, "abc")
	m.expectNear("a", "bcgh")
	m.expectNear("z", "")
	before := m.sent
	if m.run(time.Minute); m.sent != before {
		t.Errorf("a steady site sent %d reports", m.sent-before)
	}
}

func TestTheAlarmNeedsEveryWitnessAndBringsThePopularTracks(t *testing.T) {
	m := newMesh(t, "ab")
	m.states["a"].Tracks = []site.Track{{Channel: "hot", Name: "video", Viewers: 900}, {Channel: "cold", Name: "video", Viewers: 2}}
	m.run(11 * time.Second)
	m.paused = "a"
	m.quiet("g", "a")
	m.expectAlarms("")
	m.quiet("h", "a")
	m.run(time.Second)
	m.expectAlarms("b misses a[{hot video 900}], g misses a[{hot video 900}], h misses a[{hot video 900}]")
	m.expectNear("b", "gh")

	for _, witness := range []string{"g", "h"} {
		delete(m.links[witness], "a")
		m.sites[witness].Down(m.now, "a")
	}
	m.run(time.Minute)
	m.paused, m.links["g"]["a"] = "", time.Millisecond
	m.sites["a"].Down(m.now, "g")
	m.run(time.Second)
	m.expectNear("b", "agh")
}

func TestARelayThatLosesItsGatewaysDoesNotMournTheOtherEdges(t *testing.T) {
	m := newMesh(t, "ab")
	m.quiet("a", "g")
	m.quiet("a", "h")
	m.expectAlarms("a misses g[], a misses h[]")
}

func TestMoversAreSpreadByRoom(t *testing.T) {
	m := newMesh(t, "abc")
	m.states["g"].Movers, m.states["h"].Address, m.states["b"].Load = false, "", 950
	m.run(time.Second)
	first := map[string]int{}
	for range 5000 {
		referral, _ := m.sites["a"].Refer(false)
		first[referral.Near[0].Address]++
	}
	if len(first) != 2 || first["b:1"] < 800 || first["b:1"] > 1200 {
		t.Errorf("named first: %v, want b for a fifth and c for the rest", first)
	}
}

// shed has viewers go where they are sent, for so long.
func (m *mesh) shed(d time.Duration) (moves int) {
	for range d / site.TickEvery {
		for name, s := range m.sites {
			for _, referral := range s.Shed() {
				to := referral.Near[0].Address[:1]
				m.fill(name, m.states[name].Viewers-1)
				m.fill(to, m.states[to].Viewers+1)
				moves++
			}
		}
		m.run(site.TickEvery)
	}
	return moves
}

func (m *mesh) expectEven(names string, within float64) {
	m.t.Helper()
	var counts []int
	for name := range strings.SplitSeq(names, "") {
		counts = append(counts, m.states[name].Viewers)
	}
	if float64(slices.Min(counts)) < (1-within)*float64(slices.Max(counts)) {
		m.t.Errorf("viewers: %v", counts)
	}
}

func TestLoadEvensOutSlowlyAndThenStays(t *testing.T) {
	m := newMesh(t, "abc")
	for name := range strings.SplitSeq("ghbc", "") {
		m.fill(name, 25_000)
	}
	if moves := m.shed(5 * time.Second); moves > 5100 {
		t.Errorf("%d moves in 5 s", moves)
	}
	moves := m.shed(30 * time.Second)
	m.expectEven("ghabc", 0.12)
	if again := m.shed(5 * time.Minute); moves > 20_000 || again > 500 {
		t.Errorf("%d moves to even the load, and %d afterwards", moves, again)
	}
}

func TestOneAddressFillsASite(t *testing.T) {
	m := newMesh(t, "abc")
	for i := range 50_000 {
		to := "a"
		if referral, _ := m.sites["a"].Refer(true); referral.Shed {
			to = referral.Near[0].Address[:1]
		}
		if m.fill(to, m.states[to].Viewers+1); i%100 == 0 {
			m.run(site.TickEvery)
		}
	}
	m.expectEven("ghabc", 0.2)
}

func TestABadReportIsAnError(t *testing.T) {
	for _, report := range []string{"", "[]", `[{"name":"another"}]`, `{"name":"g"}`, `[{"name":"g"}` + strings.Repeat(",{}", 100) + "]"} {
		if newMesh(t, "a").sites["a"].Receive("g", []byte(report)) == nil {
			t.Errorf("accepted %q", report)
		}
	}
}

// Edge a's links close at both ends, and are back before the next tick.
func TestRelayWhoseLinksReturnIsNamedAgain(t *testing.T) {
	m := newMesh(t, "ab")
	for _, gateway := range []string{"g", "h"} {
		m.sites[gateway].Down(m.now, "a")
		m.sites["a"].Down(m.now, gateway)
	}
	m.post = nil // what was sent to a closed link
	m.run(time.Second)
	m.expectNear("g", "abh")
	m.expectNear("a", "bgh")
}

func TestSuccessorsAreNamedAtThePaceThatEachAsksFor(t *testing.T) {
	m := newMesh(t, "abc")
	for name, rate := range map[string]int{"g": 400, "h": 0, "b": 1200, "c": 1200} {
		m.states[name].Spares, m.states[name].Parking = name != "c", rate
	}
	m.run(time.Second)
	named := map[string]int{}
	for range time.Second / site.TickEvery {
		for referral := range m.sites["a"].Successors(nil, 1000) {
			if referral = lite.ParseReferral(referral.String()); referral.Park && !referral.Shed {
				named[referral.Near[0].Address]++
			}
		}
	}
	if len(named) != 2 || named["g:1"] != 100 || named["b:1"] != 300 {
		t.Errorf("in a second, one relay of four named %v", named)
	}
}

// Each hears its neighbours' counts late, when its own has grown.
func TestRelaysThatFillTogetherSendNobodyOn(t *testing.T) {
	m := newMesh(t, "abc")
	for viewers := 0; viewers < 10_000; viewers += 125 {
		for name := range strings.SplitSeq("ghabc", "") {
			m.fill(name, viewers)
		}
		m.run(site.TickEvery)
		if referral, _ := m.sites["a"].Refer(true); referral.Shed {
			t.Fatalf("a newcomer was sent on at %d viewers", viewers)
		}
	}
}

func TestOnlyASmallSiteParksAtItsGateways(t *testing.T) {
	for edges, want := range map[string]string{"abc": "bcgh", "abcdefij": "bcdefij"} {
		m := newMesh(t, edges)
		for _, state := range m.states {
			state.Spares, state.Parking = true, 1000
		}
		m.run(time.Second)
		var got []string
		for referral := range m.sites["a"].Successors(nil, 1000) {
			got = append(got, referral.Near[0].Address[:1])
		}
		slices.Sort(got)
		if got = slices.Compact(got); strings.Join(got, "") != want {
			t.Errorf("named %v, want %s", got, want)
		}
	}
}

func TestNewcomersAreSentOnNoFasterThanTheEmptyRelayAsks(t *testing.T) {
	m := newMesh(t, "abc")
	for name := range strings.SplitSeq("ghab", "") {
		m.fill(name, 10_000)
	}
	m.states["c"].Intake = 160
	m.run(2 * time.Second)
	sent := 0
	for range 1000 {
		if referral, _ := m.sites["a"].Refer(true); referral.Shed {
			sent++
		}
	}
	if sent != 10 {
		t.Errorf("one relay of four sent on %d in a quarter of a second", sent)
	}
}

func TestOnlyARelayThatHasNotRestartedIsRegained(t *testing.T) {
	for life, want := range []string{"a misses g[], a regains g", "a misses g[]"} {
		m := newMesh(t, "a")
		m.quiet("h", "g")
		m.quiet("a", "g")
		m.sites["a"].Down(m.now, "g")
		if err := m.sites["a"].Receive("g", fmt.Appendf(nil, `[{"name":"g","life":%d}]`, life)); err != nil {
			t.Fatal(err)
		}
		m.sites["a"].Tick(m.now, site.Member{}, m.links["a"], nil)
		m.alarms = slices.DeleteFunc(m.alarms, func(alarm string) bool { return alarm[0] != 'a' })
		m.expectAlarms(want)
	}
}

func TestNoViewerIsSentToARelayWhoseCoresAreBusy(t *testing.T) {
	m := newMesh(t, "abc")
	m.fill("a", 16_000)
	m.states["a"].Open, m.states["c"].Open = -26, 1000
	for name := range strings.SplitSeq("ghb", "") {
		m.states[name].Busy = true
	}
	m.run(2 * time.Second)
	relief := slices.Collect(m.sites["a"].Relief())
	for _, referral := range append(m.sites["a"].Shed(), relief...) {
		if to := referral.Near[0].Address; to != "c:1" {
			t.Fatalf("one was sent to %s", to)
		}
	}
	if len(relief) != 50 && len(relief) != 51 {
		t.Errorf("%d would be handed over in a tick", len(relief))
	}
}

// A gateway is full with fewer viewers than an edge, and a stock viewer whom it refused would have nowhere to go.
func TestARelayThatIsNearlyFullSendsNewcomersOnAndMovesNobodyElse(t *testing.T) {
	m := newMesh(t, "a")
	for name, open := range map[string]int{"g": 30, "h": 30, "a": 120} {
		m.fill(name, 22_000)
		m.states[name].Open = open
	}
	m.run(2 * time.Second)
	if referral, _ := m.sites["g"].Refer(true); !referral.Shed || referral.Near[0].Address != "a:1" || len(m.sites["g"].Shed()) > 0 {
		t.Errorf("a newcomer was told %+v", referral)
	}
}

func TestARelayThatIsShortHandsOverOnlyItsExcessAndOnlyToThoseWithRoom(t *testing.T) {
	m := newMesh(t, "abc")
	sizes := map[string]int{"a": 18_000, "b": 26_000, "c": 31_000, "g": 31_000, "h": 31_000}
	fill := func(name string, viewers int) {
		m.fill(name, viewers)
		m.states[name].Open = 1000 - 1000*viewers/sizes[name]
	}
	for name := range sizes {
		fill(name, 25_000)
	}
	m.states["b"].Newcomers = false
	for at := time.Duration(0); at < 2*time.Minute; at += site.TickEvery {
		m.run(site.TickEvery)
		for from := range sizes {
			for _, referral := range slices.AppendSeq(m.sites[from].Shed(), m.sites[from].Relief()) {
				to := referral.Near[0].Address[:1]
				if from != "a" || to == "b" {
					t.Fatalf("after %v, %s sent one to %s", at, from, to)
				}
				fill(from, m.states[from].Viewers-1)
				fill(to, m.states[to].Viewers+1)
			}
		}
		if left := m.states["a"].Viewers; left < 17_500 || at >= 10*time.Second && left > 19_500 || at <= time.Second && left < 23_000 {
			t.Fatalf("after %v it has %d viewers", at, left)
		}
	}
}

func TestNeighboursWithLittleRoomRelieveOnlyARelayThatIsFarWorseOff(t *testing.T) {
	for open, want := range map[int]bool{-30: false, -300: true, -500: true} {
		m := newMesh(t, "ab")
		for name, state := range m.states {
			m.fill(name, 25_000)
			state.Open, state.Newcomers = 10, open > -500
		}
		m.states["a"].Open = open
		if m.run(2 * time.Second); len(slices.Collect(m.sites["a"].Relief())) > 0 != want {
			t.Errorf("with %d open, relieved should be %v", open, want)
		}
	}
}
