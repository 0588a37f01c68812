package route_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/route"
)

func (m mesh) exitCleanly(source string) {
	s := m.source(source)
	m.at(s.Host.Name).Finish(m.Now(), s.Channel, s.Name)
	m.Withdraw(s)
}

// publishAs connects a source that states its process.
func (m mesh) publishAs(process uint64, source string) {
	s := m.source(source)
	m.at(s.Host.Name).Identify(s.Channel, s.Name, process)
	if err := m.at(s.Host.Name).Publish(m.Now(), s.Channel, s.Name, s.Cost); err != nil {
		m.t.Fatal(err)
	}
	m.Run(time.Second)
}

// whileApart does something while the link between two relays is down.
func (m mesh) whileApart(a, b string, do func()) {
	link := m.Host(a).LinkTo(b)
	link.Cut(m.Host(a))
	link.Cut(m.Host(b))
	m.Run(3 * time.Second)
	do()
	m.Run(3 * time.Second)
	link.Heal(m.Host(a))
	link.Heal(m.Host(b))
	m.Run(10 * time.Second)
}

func TestACrashIsALossThoughANamesakeHasJustFinished(t *testing.T) {
	m := start(t, "a-e-b", "main@a")
	m.Publish(m.source("main@b"))
	m.Run(5 * time.Second)
	m.exitCleanly("main@b")
	for i := range 10 { // it is plainly alive
		m.at("a").SetHealth(m.Now(), "c", "main", fmt.Sprint("record ", i))
		m.at("a").Heard(m.Now(), "c", "main")
		m.Run(3 * time.Second)
	}
	m.Withdraw(m.source("main@a"))
	if m.Run(3 * time.Second); !m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the crash passes for a finish: %+v", m.at("e").Words("c"))
	}
}

func TestAFinishOutranksTheEarlierLossOfACopyBeyondACut(t *testing.T) {
	m := start(t, "a-e-b", "main@a")
	m.whileApart("e", "b", func() {
		m.Publish(m.source("main@b"))
		m.Run(4 * time.Second)
		m.Withdraw(m.source("main@b"))
		m.Run(5 * time.Second)
		m.exitCleanly("main@a")
	})
	if m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the finish counts as a loss: %+v", m.at("e").Words("c"))
	}
}

func TestARelayThatWakesDoesNotMakeALastRecordYounger(t *testing.T) {
	m := start(t, "a-b", "main@a")
	m.at("a").SetHealth(m.Now(), "c", "main", "its last record")
	made := m.Now()
	m.Run(2 * time.Second)
	m.Host("b").Pause()
	m.at("a").SetHealth(m.Now(), "c", "main", "")
	m.Withdraw(m.source("main@a"))
	m.Run(6 * time.Second)
	m.Host("b").Wake()
	m.Run(5 * time.Second)
	if by := m.at("a").Words("c")[0].Health.Made.Sub(made); by > time.Second {
		t.Errorf("the record has become %v younger at its own ingress", by)
	}
}

func TestAFinishOutranksADampedCopyThatHadAlreadyLeft(t *testing.T) {
	m := start(t, "a-e-b", "main@a")
	for range 3 {
		m.Publish(m.source("main@b"))
		m.Run(8 * time.Second)
		m.Withdraw(m.source("main@b"))
		m.Run(4 * time.Second)
	}
	m.exitCleanly("main@a")
	if m.Run(30 * time.Second); m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the damped copy's loss stands: %+v", m.at("e").Words("c"))
	}
}

func TestADampedRecordDoesNotDelayAFinishElsewhere(t *testing.T) {
	m := play(t, "finish spare@b, lose main@a, publish main@a, lose main@a, publish main@a, lose main@a, publish main@b, finish main@b")
	if m.Run(time.Second); m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the edge has %+v", m.at("e").Words("c"))
	}
}

func TestACrashJustAfterANamesakesFinishIsALoss(t *testing.T) {
	m := play(t, "finish spare@b")
	m.publishAs(8, "main@b")
	for range 2 {
		m.at("a").Heard(m.Now(), "c", "main")
		m.Run(time.Second)
	}
	m.exitCleanly("main@b")
	m.Run(time.Second)
	m.at("a").Heard(m.Now(), "c", "main")
	m.Withdraw(m.source("main@a"))
	if m.Run(time.Second); !m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the crash passes for a finish: %+v", m.at("e").Words("c"))
	}
}

func TestACrashJustAfterTheFinishOfANamesakeThatHasMovedIsALoss(t *testing.T) {
	m := play(t, "finish spare@b")
	m.publishAs(8, "main@t")
	m.publishAs(8, "main@b")
	m.Withdraw(m.source("main@t"))
	m.exitCleanly("main@b")
	m.Run(time.Second)
	m.at("a").Heard(m.Now(), "c", "main")
	m.Withdraw(m.source("main@a"))
	if m.Run(time.Second); !m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the crash passes for a finish: %+v", m.at("e").Words("c"))
	}
}

// The second relay was paused. It wakes to a connection that has been given up, before or after it hears of the finish.
func TestACopyThatIsAnnouncedAfterItsProcessHasFinishedIsNoLoss(t *testing.T) {
	for _, hasHeard := range []bool{true, false} {
		m := start(t, "a-e-b")
		m.publishAs(7, "main@a")
		late := func() {
			m.exitCleanly("main@a")
			m.Run(12 * time.Second)
			m.publishAs(7, "main@b")
			m.at("b").Heard(m.Now(), "c", "main")
			m.Withdraw(m.source("main@b"))
		}
		if hasHeard {
			late()
		} else {
			m.whileApart("e", "b", late)
		}
		m.Run(time.Second)
		for _, relay := range []string{"a", "e", "b"} {
			if m.at(relay).FinishedAt("c").IsZero() {
				t.Errorf("the copy's loss stands at %s: %+v", relay, m.at(relay).Words("c"))
			}
		}
	}
}

func TestAnIngressKnowsOfAnotherProcessWithItsSourcesName(t *testing.T) {
	for process, want := range map[uint64]string{7: "", 0: "", 8: "b"} {
		m := start(t, "a-e-b")
		m.publishAs(7, "main@a")
		m.publishAs(process, "main@b")
		for range 8 {
			m.at("a").Heard(m.Now(), "c", "main")
			m.Run(time.Second)
		}
		if got := m.at("a").Namesake("c", "main"); got != want {
			t.Errorf("beside process %d, the namesake is at %q", process, got)
		}
	}
}

// The source left a relay that was paused. That one wakes to its last frames, and to its loss.
func TestASourceThatHasMovedEndsItsChannelAcrossAnOlderRelay(t *testing.T) {
	m := start(t, "a-e-b")
	m.Host("e").LinkTo("a").Version = 6
	m.publishAs(7, "main@a")
	m.publishAs(7, "main@b")
	m.exitCleanly("main@b")
	m.Run(5 * time.Second)
	m.at("a").Heard(m.Now(), "c", "main")
	m.Withdraw(m.source("main@a"))
	if m.Run(time.Second); m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the loss stands: %+v", m.at("e").Words("c"))
	}
}

// No relay has word of the second programme, but its viewers have had later groups than the finish tells of.
// TestAnEndIsNotForAViewerWhoAsksFromBeyondIt, in package relay, goes on from here.
func TestAnEarlierProgrammesFinishDoesNotEndOneThatCrashed(t *testing.T) {
	m := start(t, "a-e", "main@a")
	m.at("a").Reach("c", "main", route.Reached{"video": 1000})
	m.exitCleanly("main@a")
	m.Run(time.Second)
	m.whileApart("a", "e", func() {
		m.Publish(m.source("main@a"))
		m.Run(10 * time.Second)
		m.Sources = nil
		m.Host("a").Crash()
	})
	m.Host("a").Start()
	m.Run(5 * time.Second)
	for _, relay := range []string{"a", "e"} {
		if l := m.at(relay).Listing("c", false); !l.FinishedAt.IsZero() && l.Reached["video"] != 1000 {
			t.Errorf("at %s the earlier finish stands for any group: %+v", relay, m.at(relay).Words("c"))
		}
	}
}

func TestAnEndReachesAsFarAsItsFurthestSource(t *testing.T) {
	m := start(t, "a-e-b", "main@a", "spare@b")
	m.at("a").Reach("c", "main", route.Reached{"video": 10, "audio": 12, "video1": 10})
	m.at("b").Reach("c", "spare", route.Reached{"video": 11, "audio": 11})
	m.exitCleanly("main@a")
	m.exitCleanly("spare@b")
	m.Run(time.Second)
	if got := m.at("e").Listing("c", false).Reached; !maps.Equal(got, route.Reached{"video": 11, "audio": 12}) {
		t.Errorf("it reaches %v", got)
	}
}

func TestTheNextProgrammeEndsThoughItBeganBeforeItsRelayHadLinked(t *testing.T) {
	m := play(t, "lose spare@b, finish main@a, wait main@a, reborn main@a, finish main@a")
	if m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the last programme's loss stands: %+v", m.at("e").Words("c"))
	}
}

func TestASourceThatIsSoonBackBeforeItsRelayHasLinkedBeginsNoProgramme(t *testing.T) {
	m := play(t, "lose spare@b, wait main@a, crash main@a, reborn main@a, finish main@a")
	if !m.at("e").FinishedAt("c").IsZero() {
		t.Errorf("the standby's loss is forgotten: %+v", m.at("e").Words("c"))
	}
}
