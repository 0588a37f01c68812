package lite

import (
	"strconv"
	"strings"
	"time"
)

// A refusal says when to come back at the end of its reason. That is text, so every kind of
// refusal has room for it, and a client that doesn't know of it loses nothing.

// MaxRetry is the longest wait that a refusal can ask for.
const MaxRetry = time.Minute

const retryPrefix, retrySuffix = "; retry in ", " ms"

// WithRetry returns a refusal's reason, asking the client to leave this relay alone for wait.
func WithRetry(reason string, wait time.Duration) string {
	return reason + retryPrefix + strconv.FormatInt(max(min(wait, MaxRetry).Milliseconds(), 1), 10) + retrySuffix
}

// RetryIn returns the wait that a refusal's reason asks for, or 0.
func RetryIn(reason string) time.Duration {
	_, rest, _ := strings.Cut(reason, retryPrefix)
	digits, _, found := strings.Cut(rest, retrySuffix)
	millis, err := strconv.ParseUint(digits, 10, 32)
	if !found || err != nil {
		return 0
	}
	return min(time.Duration(millis)*time.Millisecond, MaxRetry)
}
