package relay

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/machine"
)

// showLimit covers the cgroups, of either version, with files that state a limit of $1 µs in each 100,000, and runs the rest.
const showLimit = `quota=$1; shift
top=$(awk '$(NF-2) == "cgroup" && $NF ~ /(^|,)cpu(,|$)/ {print $5; exit}' /proc/self/mountinfo)
own=$(awk -F: '$2 ~ /(^|,)cpu(,|$)/ {print $3}' /proc/self/cgroup)
[ -n "$top" ] || { top=$(awk '$(NF-2) == "cgroup2" {print $5; exit}' /proc/self/mountinfo); own=$(sed -n 's/^0:://p' /proc/self/cgroup); }
[ -n "$top" ] && mount -t tmpfs none "$top" && mkdir -p "$top$own" || exit
for dir in "$top" "$top$own"; do
	echo $quota >"$dir/cpu.cfs_quota_us"; echo 100000 >"$dir/cpu.cfs_period_us"; echo $quota 100000 >"$dir/cpu.max"
done
echo shown; unset GOMAXPROCS; exec "$@"`

func TestARelayCountsOnNoMoreThanItsCPULimit(t *testing.T) {
	const child = "HITLESS_TEST_SAY_CORES"
	if os.Getenv(child) != "" {
		m := ThisMachine()
		for machine.Spent().Milliseconds() < 200 {
			runtime.Gosched()
		}
		fmt.Println("cores", float64(m.Cores)*float64(machine.Spent())/float64(m.CPU()))
		return
	}
	for _, limit := range []float64{0.5, 1, 1.5, 2} {
		cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", showLimit, "sh", fmt.Sprint(int(limit*100_000)), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		out, err := cmd.CombinedOutput()
		if !strings.HasPrefix(string(out), "shown\n") {
			t.Skipf("no limit can be shown to a process here: %v: %s", err, out)
		}
		var cores float64
		if _, err := fmt.Sscanf(string(out), "shown\ncores %g", &cores); err != nil || math.Abs(cores/min(limit, float64(runtime.NumCPU()))-1) > 0.2 {
			t.Errorf("with a limit of %v it says: %s", limit, out)
		}
	}
}
