package server_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// queueUntil keeps a queue of other connections' packets on the line.
func (l *line) queueUntil(end time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rate, l.free = 1e7, time.Now().Add(100*ms); time.Now().Before(end) {
		time.AfterFunc(ms, func() { l.queueUntil(end) })
	}
}

// sendBy sends a group, which must not be whole after due.
func (l *line) sendBy(size int, due time.Time) {
	l.send(0, size, due.Add(-rtt/2-50*ms))
	if time.Sleep(2 * time.Second); l.arrival(0).After(due) {
		l.Errorf("it was finished %v late", l.arrival(0).Sub(due))
	}
}

func TestALostFinIsNotSentAgainIntoAQueueThatWouldMakeItLate(t *testing.T) {
	for left := 700 * ms; left < 1500*ms; left += 20 * ms {
		onLine(t, 0, func(l *line) {
			due := time.Now().Add(left)
			l.queueUntil(due)
			l.set(1, 1e7)
			time.AfterFunc(left-135*ms, func() { l.set(0, 1e7) })
			l.sendBy(500, due)
		})
	}
}

func TestAQueueThatFormsBehindTheFramesMakesNoFinLate(t *testing.T) {
	knownbug.Always(t, "it was finished .* late")
	onLine(t, 0, func(l *line) {
		due := time.Now().Add(200 * ms)
		time.AfterFunc(rtt/2, func() { l.queueUntil(due) })
		l.sendBy(5000, due)
	})
}
