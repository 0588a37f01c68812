package machine

import (
	"bytes"
	"io"
	"math"
	"os"
	"strconv"
	"sync"
)

// devices stays open, since it is read many times a second and opening it costs most.
var devices struct {
	sync.Mutex
	text bytes.Buffer
}

var openDevices = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/net/dev") })

// Transmitted returns how many bytes the machine's network devices have sent, and how many outgoing
// packets they have dropped. Both are 0 where that is not known.
func Transmitted() (sent, dropped uint64) {
	const sentColumn, droppedColumn = 8, 11
	file, err := openDevices()
	if err != nil {
		return 0, 0
	}
	devices.Lock()
	defer devices.Unlock()
	devices.text.Reset()
	_, _ = devices.text.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64))
	for line := range bytes.Lines(devices.text.Bytes()) {
		_, counts, _ := bytes.Cut(line, []byte(":"))
		if columns := bytes.Fields(counts); len(columns) > droppedColumn {
			size, _ := strconv.ParseUint(string(columns[sentColumn]), 10, 64)
			packets, _ := strconv.ParseUint(string(columns[droppedColumn]), 10, 64)
			sent, dropped = sent+size, dropped+packets
		}
	}
	return sent, dropped
}
