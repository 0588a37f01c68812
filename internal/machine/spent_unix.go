//go:build unix

package machine

import (
	"syscall"
	"time"
)

// Spent returns the process's CPU time, the kernel's share included.
func Spent() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
