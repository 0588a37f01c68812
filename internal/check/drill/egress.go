package drill

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/daemon/config"
)

// HeedEgress has the judge allow relays no more time for sending than the egress among their flags, or in their mesh file, needs.
func (j *Job) HeedEgress(relayFlags []string) {
	if mesh, rate := &j.Plan.Mesh, scenario.Rate(j.givenEgress(relayFlags)); rate > 0 && mesh.Egress > 0 {
		mesh.Egress, j.egressFlags = max(mesh.Egress, min(rate, cmp.Or(mesh.Port, rate))), []string{"--", "--egress", fmt.Sprintf("%fMbit", float64(rate)/1e6)}
	}
}

// givenEgress returns the lowest that a relay is given, or 0. A relay says what is wrong with a rate or a file.
func (j *Job) givenEgress(relayFlags []string) (lowest uint64) {
	if given, err := config.ParseRate(lastValue(relayFlags, "--egress")); err == nil {
		return given
	}
	file, err := config.Load(lastValue(relayFlags, "--config"))
	if err != nil {
		return 0
	}
	for _, relay := range j.Plan.Relays {
		if s, err := file.Settings(relay.Name); err == nil && s.Egress > 0 {
			lowest = min(s.Egress, cmp.Or(lowest, s.Egress))
		}
	}
	return lowest
}

func lastValue(flags []string, name string) (text string) {
	for i, flag := range flags {
		if value, ok := strings.CutPrefix(flag, name+"="); ok || i > 0 && flags[i-1] == name {
			text = value
		}
	}
	return text
}
