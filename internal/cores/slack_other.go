//go:build !linux

package cores

import "time"

func setTimerSlack(time.Duration) {}
