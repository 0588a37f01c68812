package drill

import (
	"cmp"
	"strings"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/daemon/config"
)

// HeedEgress has the judge allow relays no more time for sending than the --egress among their flags needs.
func (j *Job) HeedEgress(relayFlags []string) {
	var text string
	for i, flag := range relayFlags {
		if value, ok := strings.CutPrefix(flag, "--egress="); ok || i > 0 && relayFlags[i-1] == "--egress" {
			text = value
		}
	}
	given, err := config.ParseRate(text) // a relay says what is wrong with it
	if mesh := &j.Plan.Mesh; err == nil && mesh.Egress > 0 {
		rate := scenario.Rate(given)
		mesh.Egress, j.egressFlags = max(mesh.Egress, min(rate, cmp.Or(mesh.Port, rate))), []string{"--", "--egress", text}
	}
}
