package grouping

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestInputMayBeginLateAndPauseButNotFallSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 30 * time.Second
		in, encoder := io.Pipe()
		defer encoder.Close()
		go func() {
			for _, pause := range []time.Duration{time.Hour, limit - 1, limit - 1} {
				time.Sleep(pause)
				_, _ = io.WriteString(encoder, "x")
			}
		}()
		began := time.Now()
		got, err := io.ReadAll(FailWhenSilent(in, limit))
		if string(got) != "xxx" || err == nil || !strings.Contains(err.Error(), "-fps_mode passthrough") || time.Since(began) != time.Hour+3*limit-2 {
			t.Errorf("read %q, and then %v after %v", got, err, time.Since(began))
		}
	})
}
