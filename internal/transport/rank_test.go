package transport_test

import (
	"io"
	"testing"

	"github.com/hitless/hitless/internal/transport"
)

// The stream that was opened last finishes first, and its reader ends last.
func TestFinishRanksFollowTheWireAndNotTheReaders(t *testing.T) {
	for scheme := range kinds {
		t.Run(scheme, func(t *testing.T) {
			l, sessions := listen(t, transport.Config{Dev: true})
			d := transport.Dialer{TLS: insecure}
			viewer := newEnd(must(d.Dial(transport.RankFinishes(t.Context()), scheme+"://"+l.Addr().String())))
			defer viewer.Close(0, "")
			relay := await(t, sessions)

			slow := must(relay.OpenUni(t.Context()))
			must(0, slow.WriteFrames([]byte("slow"), nil, false))
			slowIn := await(t, viewer.uni)
			must(0, must(relay.OpenUni(t.Context())).WriteFrames([]byte("quick"), nil, true))
			quickIn := await(t, viewer.uni)
			if rank := slowIn.FinishRank(); rank != 0 {
				t.Errorf("an open stream has rank %d", rank)
			}
			must(0, slow.WriteFrames(make([]byte, 100_000), nil, true))

			must(io.ReadAll(slowIn))
			must(io.ReadAll(quickIn))
			if first, second := quickIn.FinishRank(), slowIn.FinishRank(); first == 0 || second <= first {
				t.Errorf("the ranks are %d and %d", first, second)
			}
		})
	}
}
