package server_test

import (
	"testing"
	"time"
)

// With the library's own sender, each of these groups takes about four seconds.
func TestGroupsOf3MbitKeepTimeUnderLossAndAfterAChangeOfAddress(t *testing.T) {
	onLine(t, 0, func(l *line) {
		l.set(0.01, 12_000_000/8)
		for seq := range 8 {
			sent := time.Now()
			l.send(seq, 750_000, sent.Add(2*time.Second))
			if seq == 3 {
				l.rebind()
			}
			time.Sleep(time.Until(sent.Add(2 * time.Second)))
			if took := l.arrival(seq).Sub(sent); took < 0 || took > 1300*ms {
				l.Errorf("group %d took %v", seq, took)
			}
		}
	})
}

func TestGroupsKeepTimeWhenThePathNarrows(t *testing.T) {
	for _, largest := range []int{1372, 1232} {
		onLine(t, 0, func(l *line) {
			l.set(0, 12_000_000/8)
			for seq := range 6 {
				sent := time.Now()
				l.send(seq, 750_000, sent.Add(2*time.Second))
				time.Sleep(time.Until(sent.Add(2 * time.Second)))
				if took := l.arrival(seq).Sub(sent); took < 0 || took > 1800*ms {
					l.Errorf("down to %d bytes, group %d took %v", largest, seq, took)
				}
				if l.mu.Lock(); seq == 2 {
					l.largest = largest
				}
				l.mu.Unlock()
			}
		})
	}
}

func TestNoGroupOf64kbitIsLostOnASlowLineThatQueuesThreePackets(t *testing.T) {
	onLine(t, 0, func(l *line) {
		l.mu.Lock()
		l.rate, l.queue = 300_000/8, 3*1250
		l.mu.Unlock()
		for seq := range 60 {
			sent := time.Now()
			l.send(seq, 16_000, sent.Add(2*time.Second))
			time.Sleep(time.Until(sent.Add(2 * time.Second)))
			if l.arrival(seq).IsZero() {
				l.Errorf("group %d did not come within its budget", seq)
			}
		}
	})
}
