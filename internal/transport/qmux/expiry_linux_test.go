package qmux

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// reporting is a connection whose TCP says what a test wants.
type reporting struct {
	net.Conn
	socket.Stack
	info func() socket.Info
}

func (r *reporting) Info() socket.Info { return r.info() }

// abortedAfter returns how long a session lasts, or 0 if it lasts for 8 s.
func abortedAfter(t *testing.T, info func(time.Duration) socket.Info, write func(*Session)) (after time.Duration) {
	synctest.Test(t, func(*testing.T) {
		near, far := net.Pipe()
		began := time.Now()
		relay := start(&reporting{near, socket.StackOf(near), func() socket.Info { return info(time.Since(began)) }}, mux.TLS, false)
		start(far, mux.TLS, true)
		write(relay)
		select {
		case <-relay.Context().Done():
			after = time.Since(began)
		case <-time.After(8 * time.Second):
		}
		relay.Close(0, "")
		time.Sleep(time.Minute)
	})
	return after
}

func TestAConnectionIsAbortedIfExpiredBytesAreHeldUp(t *testing.T) {
	const expiry, trip = 2 * time.Second, 80 * time.Millisecond
	for name, c := range map[string]struct {
		unsent, window uint32
		acked, want    time.Duration
	}{
		"dropped by the relay's own queue": {1, 9000, time.Hour, expiry},
		"lost on the way":                  {0, 9000, time.Hour, expiry + trip + ackDelay},
		"sent at the last moment":          {0, 9000, expiry + trip, 0},
		"not read":                         {1, 0, time.Hour, 0},
		"only later bytes are held up":     {1, 9000, 0, 0},
	} {
		got := abortedAfter(t, func(now time.Duration) socket.Info {
			info := socket.Info{Bytes_acked: 1, Notsent_bytes: c.unsent, Snd_wnd: c.window, Snd_mss: 1400, Rtt: uint32(trip.Microseconds())}
			if now >= c.acked {
				info.Bytes_acked = 1000
			}
			return info
		}, func(s *Session) { s.Expire(time.Now().Add(expiry)) })
		if got != c.want {
			t.Errorf("%s: aborted after %v, want %v", name, got, c.want)
		}
	}
}

func TestEachEndExpiresAtItsOwnTime(t *testing.T) {
	var first uint64
	got := abortedAfter(t, func(time.Duration) socket.Info {
		return socket.Info{Bytes_acked: first, Notsent_bytes: 1000, Snd_wnd: 9000}
	}, func(s *Session) {
		first = s.sock.Written()
		for _, seconds := range []int{3, 4, 2, 5} {
			s.Expire(time.Now().Add(time.Duration(seconds) * time.Second))
			s.Ping()
		}
	})
	if got != 2*time.Second {
		t.Errorf("aborted after %v", got)
	}
}

func TestASwollenRoundTripGivesTCPNoTimeToResendAStaleEnd(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ left, acked, want time.Duration }{
		"lost":                       {700 * ms, time.Hour, 700 * ms},
		"repaired in time":           {700 * ms, 600 * ms, 0},
		"written at the last moment": {25 * ms, 100 * ms, 0},
		"and lost then":              {25 * ms, time.Hour, 80*ms + ackDelay},
	} {
		got := abortedAfter(t, func(now time.Duration) socket.Info {
			info := socket.Info{Bytes_acked: 1, Snd_wnd: 9000, Snd_mss: 1400, Min_rtt: 40_000, Rtt: 400_000, Rttvar: 250_000, Total_retrans: 1}
			if now >= c.acked {
				info.Bytes_acked = 1000
			}
			return info
		}, func(s *Session) { s.ExpireFirmly(time.Now().Add(c.left)) })
		if got != c.want {
			t.Errorf("%s: aborted after %v, want %v", name, got, c.want)
		}
	}
}

func TestARoundTripThatHasRisenAbortsNoConnectionThatHasStoppedLosing(t *testing.T) {
	var acked uint64
	got := abortedAfter(t, func(now time.Duration) socket.Info {
		info := socket.Info{Bytes_acked: acked, Snd_wnd: 9000, Snd_mss: 1400, Min_rtt: 20_000, Rtt: 500_000, Total_retrans: 3}
		if now >= 2500*time.Millisecond {
			info.Bytes_acked = 1000
		}
		return info
	}, func(s *Session) {
		acked = s.sock.Written()
		s.ExpireFirmly(time.Now().Add(time.Second))
		time.Sleep(2 * time.Second)
		s.Ping()
		s.ExpireFirmly(time.Now().Add(200 * time.Millisecond))
	})
	if got != 0 {
		t.Errorf("aborted after %v", got)
	}
}

// One slow answer swells the variance. No loss shows until TCP has sent the end again, after twice the mean.
func TestAStockViewersGraceEndsBeforeTCPResendsUnasked(t *testing.T) {
	got := abortedAfter(t, func(time.Duration) socket.Info {
		return socket.Info{Bytes_acked: 1, Snd_wnd: 9000, Snd_mss: 1400, Min_rtt: 2000, Rtt: 150_000, Rttvar: 300_000}
	}, func(s *Session) { s.ExpireFirmly(time.Now().Add(100 * time.Millisecond)) })
	if got != 300*time.Millisecond {
		t.Errorf("aborted after %v", got)
	}
}

func TestNothingFollowsALateEndUntilItsLossCouldNoLongerBeRepaired(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ left, acked, want time.Duration }{
		"late":                   {25 * ms, 100 * ms, 60 * ms},
		"late, but acknowledged": {25 * ms, 20 * ms, 20 * ms},
		"early":                  {500 * ms, 100 * ms, 0},
	} {
		abortedAfter(t, func(now time.Duration) socket.Info {
			info := socket.Info{Bytes_acked: 1, Snd_wnd: 9000, Snd_mss: 1400, Min_rtt: 100_000, Rtt: 100_000}
			if now >= c.acked {
				info.Bytes_acked = 1000
			}
			return info
		}, func(s *Session) {
			synctest.Wait()
			began := time.Now()
			s.ExpireFirmly(began.Add(c.left))
			for s.Ping(); s.sock.Queued() > 0; {
				time.Sleep(ms)
			}
			if took := time.Since(began).Truncate(hushStep); took != c.want {
				t.Errorf("%s: a ping followed after %v, want %v", name, took, c.want)
			}
		})
	}
}
