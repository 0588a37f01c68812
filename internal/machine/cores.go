// Package machine measures how busy the process's cores are, and keeps the Go
// runtime from using them when a relay needs them most.
package machine

import "runtime/metrics"

// Waiting returns how many goroutines wait for a core.
func Waiting() int {
	sample := [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}
