package machine

import (
	"syscall"
	"time"
)

// setTimerSlack lets the kernel end any thread's sleep that much late. It does nothing in a build with cgo.
func setTimerSlack(d time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(d), 0)
}
