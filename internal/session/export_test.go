package session

// SetSpareRoom stands in for a small limit on open files. Call it before the Server listens.
func (srv *Server) SetSpareRoom(sessions int) { srv.spareRoom = sessions }
