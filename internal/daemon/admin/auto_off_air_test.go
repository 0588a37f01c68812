package admin

import (
	"context"
	"testing"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/pattern"
)

// untaken is a mesh in which no operator has taken anything. A failover leaves it so.
type untaken struct{}

func (untaken) TakeOf(string) status.Take { return status.Take{} }

func (untaken) Take(_ context.Context, k status.Take) (status.Receipts, error) {
	return status.Receipts{Take: k}, nil
}

func TestAutoEndsAFailoverWhileNoSourceIsConnected(t *testing.T) {
	manual := lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("news"), Entry: lineup.Entry{Manual: true}})
	s := server{
		relay: fakeRelay{ready: true, finished: []string{"news"}}, controls: Controls{Taker: untaken{}},
		process: func() Process { return Process{Lineup: manual} },
	}
	if _, err := s.take(t.Context(), report.TakeRequest{Channel: "news", Auto: true}, "alice"); err != nil {
		t.Error(err)
	}
}
