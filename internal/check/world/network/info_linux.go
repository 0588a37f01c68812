package network

import (
	"golang.org/x/sys/unix"

	stack "github.com/hitless/hitless/internal/transport/socket"
)

var _ stack.Stack = (*Conn)(nil)

// Info implements socket.Stack.
func (c *Conn) Info() unix.TCPInfo {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	if c.closed {
		return unix.TCPInfo{}
	}
	const established, recovery = 1, 3
	info := unix.TCPInfo{
		State: established, Snd_mss: uint32(c.mss), Snd_cwnd: uint32(c.cwnd / c.mss), Pacing_rate: uint64(c.pace()), Delivery_rate: uint64(c.rate()),
		Rtt: uint32(c.rtt.Microseconds()), Min_rtt: uint32(c.minRTT.Microseconds()), Last_data_recv: uint32((c.n.now() - max(c.heardAt, c.synAt)).Milliseconds()),
		Unacked: uint32(len(c.flight)), Sacked: uint32(c.sacked), Lost: uint32(c.lost), Notsent_bytes: uint32(len(c.unsent)),
		Data_segs_out: uint32(c.segments), Total_retrans: uint32(c.resent), Retransmits: uint8(c.timeouts * min(len(c.flight), 1)),
		Bytes_sent: uint64(c.next + c.resentBytes), Bytes_retrans: uint64(c.resentBytes), Bytes_acked: uint64(c.acked),
		Rttvar: uint32(c.rttSpread.Microseconds()), Snd_wnd: uint32(max(c.window-c.acked, 0)),
	}
	if c.repairing() {
		info.Ca_state = recovery
	}
	return info
}
