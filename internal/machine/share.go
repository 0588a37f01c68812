package machine

import (
	"time"

	"github.com/prometheus/procfs"
)

// Share follows how many cores the process uses, and how many it could have.
type Share struct {
	cores float64
	at    time.Time
	spent time.Duration
	idle  float64 // seconds, of the cores that it may run on
}

// NewShare returns a Share of the process's Cores. It must precede Frugal.
func NewShare() *Share {
	return &Share{cores: Cores()}
}

// Read returns both figures since the last call, and at first all the cores. Those that other processes keep busy
// don't count, but any process can have one.
func (s *Share) Read() (used, most float64) {
	before := *s
	s.at, s.spent, s.idle = time.Now(), Spent(), idleTime()
	span := s.at.Sub(before.at).Seconds()
	if used = (s.spent - before.spent).Seconds() / span; before.idle == 0 {
		return used, s.cores
	}
	return used, min(max(used+(s.idle-before.idle)/span, 1), s.cores)
}

// idleTime is 0 where the system does not say.
func idleTime() (seconds float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	self, err := fs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus() // one that fails lists no cores
	stat, _ := fs.Stat()
	for _, core := range status.CpusAllowedList {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return seconds
}
