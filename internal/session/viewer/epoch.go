package viewer

import "time"

// Epoch returns the zero of the clock in notices.
func (h *Hub) Epoch() time.Time { return h.started }
