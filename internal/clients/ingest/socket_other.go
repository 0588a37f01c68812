//go:build !linux

package ingest

import (
	"net"
	"syscall"

	srt "github.com/datarhei/gosrt"
)

// onlyJoinedGroups has nothing to do: only Linux delivers other sockets' groups.
func onlyJoinedGroups(string, string, syscall.RawConn) error { return nil }

// Only Linux says what a socket has dropped.
func countDrops(*net.UDPConn) error { return nil }
func dropsIn([]byte) uint32         { return 0 }

// srtSockets is 1, since only Linux spreads senders over the sockets of a port.
func srtSockets() int { return 1 }

func sharePort(string, string, syscall.RawConn) error { return nil }

func allowFragments(srt.Conn) error { return nil }
