//go:build !linux

package socket

import "net/netip"

func filterSYNs(uintptr, float64, []netip.Addr) {}
