package qmux

// underWay is how much a stream's reader must have taken to be waited for. One that
// has read only a header may itself be waiting, for something later on the connection.
const underWay = 1 << 10

// lags reports whether the stream's reader has fallen further behind than Limits.ReadAhead.
func (st *stream) lags() bool {
	limit := st.session.limits.ReadAhead
	return limit > 0 && len(st.chunks) > 0 && st.recv.freed >= underWay && st.recv.used-st.recv.freed > limit
}

// awaitReader leaves the peer's data in the kernel while a reader lags. The windows
// are sized for long paths, and filling them costs a relay that is short of CPU or
// memory more of both, which keeps its readers behind. The caller holds s.mu.
func (s *Session) awaitReader() {
	for st := s.lagging; st != nil && st.lags() && s.err == nil; {
		st.readable.Wait()
	}
	s.lagging = nil
}
