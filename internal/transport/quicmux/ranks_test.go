package quicmux

import (
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
)

func TestAStreamIsRankedByThePacketThatFillsItsLastGap(t *testing.T) {
	r := RankFinishes(t.Context(), true, quic.ConnectionID{}).(*ranks)
	for _, f := range []qlog.StreamFrame{
		{StreamID: 3, Offset: 20, Fin: true},
		{StreamID: 3, Length: 10},
		{StreamID: 7, Length: 5, Fin: true},
		{StreamID: 3, Offset: 5, Length: 15},
		{StreamID: 7, Length: 5, Fin: true}, // sent again
	} {
		r.RecordEvent(qlog.PacketReceived{Frames: []qlog.Frame{{Frame: &f}}})
	}
	if repaired, other := r.of(3).rank, r.of(7).rank; repaired != 4 || other != 3 {
		t.Errorf("the ranks are %d and %d", repaired, other)
	}
}
