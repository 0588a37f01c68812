package cores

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

// Dropped returns how many outgoing packets the machine's network devices have dropped, or 0 where that is not known.
func Dropped() (total uint64) {
	const droppedColumn = 11
	file, err := openDevices()
	if err != nil {
		return 0
	}
	devices.Lock()
	defer devices.Unlock()
	devices.text.Reset()
	_, _ = devices.text.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64))
	for line := range bytes.Lines(devices.text.Bytes()) {
		_, counts, _ := bytes.Cut(line, []byte(":"))
		if columns := bytes.Fields(counts); len(columns) > droppedColumn {
			n, _ := strconv.ParseUint(string(columns[droppedColumn]), 10, 64)
			total += n
		}
	}
	return total
}
