package client

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/lite"
)

// No relay's timers run late in virtual time, so this one is scripted.
func TestOnlyAPunctualRelayIsExcusedForLackingTheGroup(t *testing.T) {
	const ms = time.Millisecond
	for late, left := range map[time.Duration]bool{20 * ms: false, 300 * ms: true} {
		zero := time.Now()
		w := new(Watcher)
		s := &Subscription{w: w, next: 7, lastBorn: zero, period: 2 * time.Second}
		s.usual.note(2*time.Second, false)
		l := &leg{sub: s, conn: &conn{w: w, clock: relayClock{latest: zero}}, proven: true}
		l.promise = zero.Add(4040 * ms)
		for at := 4040*ms + late; at < 5*time.Second; at += 200*ms + late {
			l.notice(lite.Notice{Kind: lite.NoticeAlive, Now: at, Next: 200 * ms, Seq: 6}, zero.Add(at))
		}
		if l.judgeDelay(zero.Add(4800 * ms)); l.doubted() != left {
			t.Errorf("with signs of life %v late, doubted is %v", late, l.doubted())
		}
	}
}
