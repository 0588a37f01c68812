package cores

import "github.com/prometheus/procfs"

// Dropped returns how many outgoing packets the machine's network devices have dropped, or 0 where that is not known.
func Dropped() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	devices, _ := proc.NetDev()
	return devices.Total().TxDropped
}
