//go:build !unix

package transport

import "net"

func shortOfFiles(net.Conn, float64) bool { return false }

func abandoned(net.Conn) bool { return false }
