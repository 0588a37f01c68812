package lite_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

func TestARefusalSaysWhenToComeBack(t *testing.T) {
	for reason, want := range map[string]time.Duration{
		"this relay is full; retry in 2500 ms":         2500 * time.Millisecond,
		lite.WithRetry("full", 3*time.Second):          3 * time.Second,
		lite.WithRetry("", time.Microsecond):           time.Millisecond,
		lite.WithRetry("full", time.Hour):              lite.MaxRetry,
		"full; retry in 999999999 ms":                  lite.MaxRetry,
		"full; retry in 20 ms\x15\x03\x03\x00\x02\x02": 20 * time.Millisecond,
		"this relay is full":                           0,
		"full; retry in -5 ms":                         0,
		"full; retry in 25":                            0,
	} {
		if got := lite.RetryIn(reason); got != want {
			t.Errorf("%q: got %v, want %v", reason, got, want)
		}
	}
}
