package viewer

// StopHeartbeat leaves the hub as if that goroutine never got a turn.
func (h *Hub) StopHeartbeat() { h.stop() }

// SetRunnable stands in for the runtime's run queue, which follows no virtual clock.
func (h *Hub) SetRunnable(n int) { h.scheduler.runnable = func() int { return n } }
