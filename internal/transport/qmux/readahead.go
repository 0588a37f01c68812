package qmux

import "time"

// patience is how long a connection waits for one reader. It notices nothing meanwhile,
// not even that the peer has gone.
const patience = 5 * time.Second

// Postpone implements mux.RecvStream.
func (st *stream) Postpone() {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	st.postponed = true
	st.readable.Broadcast()
}

// lags reports whether the stream's reader has fallen further behind than Limits.ReadAhead.
func (st *stream) lags() bool {
	limit := st.session.limits.ReadAhead
	return limit > 0 && len(st.chunks) > 0 && !st.postponed && st.recv.used-st.recv.freed > limit
}

// awaitReader leaves the peer's data in the kernel while a reader lags. The windows
// are sized for long paths, and filling them costs a relay that is short of CPU or
// memory more of both, which keeps its readers behind. The caller holds s.mu.
func (s *Session) awaitReader() {
	st := s.lagging
	if st == nil {
		return
	}
	limit := deadline{at: time.Now().Add(patience)}
	for st.lags() && s.err == nil {
		limit.wait(&st.readable)
		st.postponed = st.postponed || limit.passed()
	}
	s.lagging = nil
}
