package route_test

import (
	"strings"
	"testing"
	"time"
)

// flap disconnects a source, and connects it again a second later.
func (m mesh) flap(source string) {
	m.Withdraw(m.source(source))
	m.Run(time.Second)
	m.Publish(m.source(source))
	m.Run(time.Second)
}

func TestTwoQuickRestartsDoNotDamp(t *testing.T) {
	m := start(t, "e-a", "main@a")
	for range 3 {
		m.flap("main@a")
		m.flap("main@a")
		m.expect(m.at("e").Routes("c"), "main e-a")
		m.Run(time.Minute)
	}
}

func TestAFlappingSourceIsAdvertisedOnceRankedLastAndRestored(t *testing.T) {
	m := start(t, "e-a e-b:9", "main@a", "spare@b")
	for range 3 {
		m.flap("main@a")
	}
	sent := m.at("a").Stats().Sent
	for range 60 {
		m.flap("main@a")
		m.expect(m.at("e").Plan("c"), "spare e-b", "main? e-a")
	}
	if now := m.at("a").Stats().Sent; now != sent {
		t.Errorf("sent %+v, then %+v", sent, now)
	}
	m.Run(21 * time.Second)
	m.expect(m.at("e").Plan("c"), "main e-a", "spare e-b")
}

func TestADampedSourceThatStaysAwayIsWithdrawnAndMayReturnAtOnce(t *testing.T) {
	m := start(t, "e-a", "main@a")
	for range 3 {
		m.flap("main@a")
	}
	m.Withdraw(m.source("main@a"))
	m.Run(10 * time.Second)
	m.expect(m.at("e").Routes("c"), "main? e-a")
	m.Run(7 * time.Second)
	m.expect(m.at("e").Routes("c"))
	m.Publish(m.source("main@a"))
	m.Run(50 * time.Millisecond)
	m.expect(m.at("e").Routes("c"), "main e-a")
}

func TestAFlappingCostIsDampedToo(t *testing.T) {
	m := start(t, "e-a", "main@a")
	var last time.Duration
	for cost := range uint32(100) {
		before := m.at("e").Stats().Received.Records
		if err := m.at("a").Publish(m.Now(), "c", "main", cost); err != nil {
			t.Fatal(err)
		}
		if m.Run(time.Second); m.at("e").Stats().Received.Records > before {
			if cost > 3 && m.Elapsed()-last < 10*time.Second {
				t.Fatalf("updates at %v and %v", last, m.Elapsed())
			}
			last = m.Elapsed()
		}
	}
	m.Run(11 * time.Second)
	if got := m.at("e").Routes("c")[0].Cost; got != 100 {
		t.Errorf("the cost is %d", got)
	}
}

func TestANameThatPeersWouldRefuseIsNotPublished(t *testing.T) {
	m := start(t, "e-a")
	if err := m.at("a").Publish(m.Now(), strings.Repeat("x", 513), "main", 0); err == nil {
		t.Error("no error")
	}
}
