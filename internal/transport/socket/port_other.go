//go:build !linux

package socket

import "net"

// NewPort returns conn as a Port.
func NewPort(conn net.PacketConn) (Port, error) { return &plainPort{PacketConn: conn}, nil }
