package state

import "github.com/hitless/hitless/internal/transport/quic/packet"

// ecnCheck marks packets for as long as the client's counts show that the marks arrive (RFC 9000, section 13.4).
type ecnCheck struct {
	proven, failed bool
	ect0, ce       int64 // the latest counts
}

func (e *ecnCheck) mark() packet.ECN {
	if e.failed {
		return packet.NotECT
	}
	return packet.ECT0
}

// onSilence gives up on a path that may be dropping marked packets.
func (e *ecnCheck) onSilence() { e.failed = e.failed || !e.proven }

// onAck takes an acknowledgement that is the first for so many marked packets, and returns how many met congestion.
func (e *ecnCheck) onAck(f *packet.Frame, marked int64) (congested int64) {
	const allCongested = 10 // so many, with none unchanged, show a path that rewrites every mark
	ect0, ce := f.ECT0-e.ect0, f.CE-e.ce
	e.ect0, e.ce = f.ECT0, f.CE
	e.proven = e.proven || ect0 > 0
	e.failed = e.failed || ect0 < 0 || ce < 0 || ect0+ce < marked || f.ECT1 > 0 || !e.proven && f.CE >= allCongested
	if !e.proven || e.failed {
		return 0
	}
	return ce
}
