package localmesh

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports come from below the kernel's ephemeral range, so no outgoing connection
// takes one while its relay restarts. Holding port+portCount claims a port
// against other meshes on this machine.
const (
	firstPort = 10000
	portCount = 11000
)

// ReserveAddr returns a loopback address that is free for TCP and UDP. No other
// caller, in any process, gets it until the claim is closed.
func ReserveAddr() (addr string, claim io.Closer, err error) {
	for range 200 {
		port := firstPort + rand.IntN(portCount)
		if claim, err = net.ListenPacket("udp", loopback(port+portCount)); err != nil {
			continue
		}
		if err = probe(loopback(port)); err == nil {
			return loopback(port), claim, nil
		}
		claim.Close()
	}
	return "", nil, fmt.Errorf("find a free port: %w", err)
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func probe(addr string) error {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	return udp.Close()
}
