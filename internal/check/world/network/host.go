package network

import (
	"net/netip"
	"slices"
	"syscall"
	"time"
)

// Host is a machine with one address and one process. Set its fields before it is used, or within Network.Change.
type Host struct {
	Addr netip.Addr
	// MTU is the largest packet of TCP.
	MTU int
	// MaxFiles is how many sockets may be open.
	MaxFiles int
	// Weight is what a packet counts for, in limits on packets and in work. It has the greater of its two ends'.
	Weight float64

	// Any of these may be nil. All that the host sends crosses Out and later Up, and all that it gets Down and then In.
	// In between comes Port if the packet is for a Home, and otherwise LineTo its destination.
	Out, In, Up, Down, Port *Line
	LineTo                  map[*Host]*Line
	Home                    bool
	// Tunnel, if set, carries all its packets, before Out and after In.
	Tunnel *Tunnel

	// NoUDP drops all its datagrams.
	NoUDP bool
	// NAT, if set, is the silence after which a NAT before the host forgets a flow. On UDP the host's next
	// packet then comes from another port. On TCP nothing passes any more.
	NAT time.Duration

	// OnWork, if set, is told what the process does with its sockets. It must not use the network.
	OnWork func(what Work, times float64)

	n         *Network
	off       bool
	listeners map[uint16]*listener
	sockets   map[uint16]*socket
	lastPort  uint16
	files     []file // by number; nil where one is free
	lowest    int    // no lower number is free
	open      int
}

// Work is something that takes a process's time.
type Work int

// The kinds of Work. A Write of UDP is a run of datagrams for one address.
const (
	TCPRead Work = iota
	TCPWrite
	TCPByte
	TCPAccept
	TLSHandshake
	UDPRead
	UDPWrite
	UDPByte
	QUICHandshake
)

type file interface{ close() }

// Add returns a new host that has no limits to speak of.
func (n *Network) Add(addr netip.Addr) *Host {
	h := &Host{Addr: addr, MTU: 1500, MaxFiles: 1 << 20, Weight: 1, n: n, listeners: map[uint16]*listener{}, sockets: map[uint16]*socket{}}
	n.Change(func() { n.hosts[addr] = h })
	return h
}

// Files returns how many are open. Call it within Network.Change.
func (h *Host) Files() int { return h.open }

// Exit closes every socket, as the end of the process does.
func (h *Host) Exit() {
	h.n.Change(func() {
		for _, f := range h.files {
			if f != nil {
				f.close()
			}
		}
	})
}

// SetPower switches the host off or on. While it is off it is silent, and a connection that is closed is forgotten.
func (h *Host) SetPower(on bool) { h.n.Change(func() { h.off = !on }) }

// Reset breaks the connections that the host has with another.
func (h *Host) Reset(other *Host) {
	h.n.Change(func() {
		for _, f := range h.files {
			if c, ok := f.(*Conn); ok && c.far == other {
				c.abort(syscall.ECONNRESET)
			}
		}
	})
}

// openFile gives f the lowest free number, as the kernel does.
func (h *Host) openFile(f file) (int, error) {
	if h.open >= h.MaxFiles {
		return 0, syscall.EMFILE
	}
	if h.open++; h.open > len(h.files) {
		h.files = append(h.files, nil)
	}
	h.lowest += slices.Index(h.files[h.lowest:], nil)
	h.files[h.lowest] = f
	return h.lowest, nil
}

func (h *Host) closeFile(number int) {
	h.files[number], h.lowest = nil, min(h.lowest, number)
	h.open--
}

func (h *Host) freePort() uint16 {
	const first = 1 << 15
	for {
		if h.lastPort = max(h.lastPort+1, first); h.sockets[h.lastPort] == nil {
			return h.lastPort
		}
	}
}

func (h *Host) work(what Work, times int, far *Host) {
	if h.OnWork != nil && far != nil {
		h.OnWork(what, float64(times)*max(h.Weight, far.Weight))
	}
}

// forgot reports whether the NAT has forgotten a flow that was last used at some time. If not, the flow is used now.
func (h *Host) forgot(used *time.Duration, now time.Duration) bool {
	if h.NAT > 0 && *used > 0 && now-*used > h.NAT {
		return true
	}
	*used = now
	return false
}
