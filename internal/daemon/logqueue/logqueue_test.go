package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

// paused is a log that takes nothing until it is resumed.
type paused struct {
	resume chan struct{}
	text   strings.Builder
}

func (p *paused) Write(b []byte) (int, error) {
	<-p.resume
	return p.text.Write(b)
}

func TestAStuckReaderCostsLinesAndNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &paused{resume: make(chan struct{})}
		log, flush := New(out, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
		const lines = 5000
		for i := range lines {
			log.Info(strings.Repeat("x", 1000), "i", i)
		}
		flush() // gives up
		close(out.resume)
		flush()
		log.Info("again")
		flush()

		got := strings.Split(strings.TrimSpace(out.text.String()), "\n")
		next := 0
		for _, line := range got[:len(got)-1] {
			if _, count, found := strings.Cut(line, `dropped" lines=`); found {
				var dropped int
				_, _ = fmt.Sscan(count, &dropped)
				next += dropped
			} else if next++; !strings.HasSuffix(line, fmt.Sprint(" i=", next-1)) {
				t.Fatalf("line %d is out of place", next-1)
			}
		}
		if next != lines || out.text.Len() > 2*maxQueued+1000 || !strings.HasSuffix(got[len(got)-1], "again") {
			t.Errorf("%d of %d lines are accounted for, in %d bytes", next, lines, out.text.Len())
		}
	})
}
