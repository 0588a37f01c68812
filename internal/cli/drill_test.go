package cli

import (
	"fmt"
	"testing"
	"time"
)

func TestADrillLeavesTheOperatorsMeshFileAlone(t *testing.T) {
	d := newDesk(t)
	before := d.read("mesh.yaml")
	d.write("s.yaml", "mesh: {relays: [a]}\nchannels: [{name: tv, listed: true}]\nviewers: [{count: 1}]")
	d.run(fmt.Sprint("drill relays s.yaml --binary ./absent --hosts 127.0.0.1:1 --start ", time.Now().Unix()), 1, "absent")
	if after := d.read("mesh.yaml"); after != before {
		t.Errorf("mesh.yaml now holds:\n%s", after)
	}
}
