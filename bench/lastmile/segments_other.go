//go:build !linux

package main

import (
	"errors"
	"net"
	"syscall"
)

func ordinarySegments(_, _ string, _ syscall.RawConn) error {
	return errors.New("TCP segments are counted only on Linux")
}

func segments(*net.TCPConn) (in, out int64) { return 0, 0 }
