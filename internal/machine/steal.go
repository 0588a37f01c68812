package machine

import (
	"time"

	"github.com/prometheus/procfs"
)

// Steal follows the time that a virtual machine's host withholds from it. The zero value is ready.
type Steal struct{ stolen, ran, idle float64 }

// Read returns the time that the cores have waited for the host since the last call: for each second that they ran, and as a share of all their time.
func (s *Steal) Read() (ratio, share float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // one that fails has no time in it
	return s.next(stat.CPUTotal)
}

func (s *Steal) next(t procfs.CPUStat) (ratio, share float64) {
	before := *s
	*s = Steal{t.Steal, t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, t.Idle + t.Iowait}
	if before.ran == 0 || s.ran <= before.ran {
		return 0, 0
	}
	stolen, ran := s.stolen-before.stolen, s.ran-before.ran
	return stolen / ran, stolen / (stolen + ran + s.idle - before.idle)
}

// Stolen returns how long a virtual machine's host has so far withheld each of its cores, on average.
func Stolen() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat() // as above
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second))
}
