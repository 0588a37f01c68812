package viewer

// StopHeartbeat leaves the hub as if that goroutine never got a turn.
func (h *Hub) StopHeartbeat() { h.stop() }
