//go:build !linux

package link

import (
	"net"
	"time"
)

func tune(net.Conn) {}

func restartBBR(net.Conn) {}

func kernelRoundTrip(net.Conn) time.Duration { return 0 }

func kernelFlight([]net.Conn) flight { return flight{} }

func kernelPackets(net.Conn) packets { return packets{} }

func repairing(net.Conn) bool { return false }

func kernelSilence(net.Conn) time.Duration { return unknownSilence }
