//go:build !unix

package machine

import "time"

// Spent is not measured on this system.
func Spent() time.Duration { return 0 }
