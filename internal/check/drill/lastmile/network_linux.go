package lastmile

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// portQueue is how much a port buffers before it drops, as a switch does.
const portQueue = 20 * time.Millisecond

// Open builds a plan's ports and lines, which last until ctx ends. The process must
// be one that Isolated started. Viewers are to be started through the function returned.
// It calls swamped if the machine can't carry the lines' packets as fast as they come.
func Open(ctx context.Context, p *plan.Plan, swamped func()) (atHome func(start func() error) error, err error) {
	access, err := newNamespace(ctx)
	if err != nil {
		return nil, err
	}
	var here, there, ports strings.Builder
	for i := range p.Relays {
		// A relay's packets leave by its own port, which their source address picks.
		fmt.Fprintf(&here, `link add port%[1]d type veth peer name relay%[1]d netns %[2]d
			address add %[3]v/32 dev port%[1]d
			link set port%[1]d up
			route add default via %[4]v dev port%[1]d onlink table %[5]d
			rule add from %[3]v table %[5]d priority 1
			`, i, access.thread, relayAddr(i), gateway, firstPort+i)
		fmt.Fprintf(&there, `address add %[2]v/32 dev relay%[1]d
			link set relay%[1]d up
			route add %[3]v/32 dev relay%[1]d
			`, i, gateway, relayAddr(i))
		if rate := int64(p.Mesh.Port); rate > 0 {
			// The bucket holds 4 ms, and at least two of the 64 KB segments that TCP hands over.
			fmt.Fprintf(&ports, "qdisc add dev port%d root tbf rate %dbit burst %d latency %v\n", i, rate, max(rate/8/250, 128<<10), portQueue)
		}
	}
	if err := batch(ctx, "ip", "link set lo up\n"+here.String()); err != nil {
		return nil, err
	}
	if err := batch(ctx, "tc", ports.String()); err != nil {
		return nil, err
	}
	if err := access.do(func() error { return batch(ctx, "ip", "link set lo up\n"+there.String()) }); err != nil || !p.HasLines() {
		return access.do, err
	}
	return openLines(ctx, p, access, swamped)
}

func openLines(ctx context.Context, p *plan.Plan, access *namespace, swamped func()) (atHome func(func() error) error, err error) {
	homes, err := newNamespace(ctx)
	if err != nil {
		return nil, err
	}
	near, err := access.tun(ctx, fmt.Sprintf("route add %v dev tun\nroute add %v dev tun\n", lineHomes, plainHome))
	if err != nil {
		return nil, err
	}
	far, err := homes.tun(ctx, fmt.Sprintf(`link set lo up
		address add %v/32 dev tun
		route add local %v dev lo
		route add default dev tun
		`, plainHome, lineHomes))
	if err != nil {
		return nil, err
	}
	go newForwarder(p, downstream, far).run(packetsOf(near), swamped)
	go newForwarder(p, upstream, near).run(packetsOf(far), swamped)
	return homes.do, access.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) })
}
