//go:build !unix

package transport

import (
	"math"
	"net"
)

func fileLimit() float64 { return math.Inf(1) }

func shortOfFiles(net.Conn, float64) bool { return false }

func abandoned(net.Conn) bool { return false }

func hasUnread(net.Conn) bool { return false }
