package relay

// CloseRevoked closes the sessions whose tokens a reload of the credentials has taken away.
func (r *Relay) CloseRevoked() { r.sessions.CloseRevoked() }
