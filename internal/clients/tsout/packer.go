package tsout

import (
	"bytes"
	"context"
	"slices"

	"github.com/asticode/go-astits"
)

const timeMask = 1<<33 - 1

// A packer has go-astits make one PID's packets. They go to memory and have valid sizes, so it cannot fail.
type packer struct {
	pid   uint16
	muxer *astits.Muxer
	out   bytes.Buffer
}

func newPacker(pid uint16) *packer {
	p := &packer{pid: pid}
	p.muxer = astits.NewMuxer(context.Background(), &p.out)
	_ = p.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: pid})
	p.muxer.SetPCRPID(pid)
	return p
}

// pack returns a unit's packets. They are valid until the next call.
func (p *packer) pack(u unit) []byte {
	if p.out.Reset(); u.raw {
		header := astits.PacketHeader{PID: p.pid, HasPayload: true, PayloadUnitStartIndicator: true}
		for piece := range slices.Chunk(u.data, payloadSize) {
			_, _ = p.muxer.WritePacket(&astits.Packet{Header: header, Payload: piece})
			header.PayloadUnitStartIndicator = false
		}
		return p.out.Bytes()
	}
	times := &astits.PESOptionalHeader{
		MarkerBits: 2, DataAlignmentIndicator: true, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS,
		PTS: &astits.ClockReference{Base: u.pts & timeMask}, DTS: &astits.ClockReference{Base: u.dts & timeMask},
	}
	if u.dts != u.pts {
		times.PTSDTSIndicator = astits.PTSDTSIndicatorBothPresent
	}
	data := &astits.MuxerData{PID: p.pid, PES: &astits.PESData{Header: &astits.PESHeader{StreamID: u.id, OptionalHeader: times}, Data: u.data}}
	if u.key && u.id == pictureID {
		data.AdaptationField = &astits.PacketAdaptationField{RandomAccessIndicator: true}
	}
	_, _ = p.muxer.WriteData(data)
	if b := p.out.Bytes(); b[1]&0x1f == 0 && b[2] == 0 { // it has put its own two tables first
		p.out.Next(2 * packetSize)
	}
	return p.out.Bytes()
}

// appendEmpty appends a packet with no payload, and leaves those of pack as they are.
func (p *packer) appendEmpty(b []byte, counter byte, pcr *astits.ClockReference, afresh bool) []byte {
	field := &astits.PacketAdaptationField{DiscontinuityIndicator: afresh, HasPCR: pcr != nil, PCR: pcr, StuffingLength: payloadSize - 2}
	if pcr != nil {
		field.StuffingLength -= 6
	}
	packed := p.out
	p.out = *bytes.NewBuffer(b)
	_, _ = p.muxer.WritePacket(&astits.Packet{Header: astits.PacketHeader{PID: p.pid, ContinuityCounter: counter, HasAdaptationField: true}, AdaptationField: field})
	b, p.out = p.out.Bytes(), packed
	return b
}
