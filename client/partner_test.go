package client_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/session"
)

// marking is a relay that knows of a partner, which has made no group yet.
type marking struct{ partnered }

func (marking) Numbering(_, _ string) contract.Numbering { return contract.Numbering{} }

func TestARelaysWordOnThePartnerEndsWithAMoveToOneThatSaysNothing(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		first := w.relays[0]
		first.hub.SetSide("2-a", false)
		first.server = session.NewServer(marking{partnered{first}}, first.hub, first, slog.New(slog.DiscardHandler))
		p, _ := w.publisher()
		w.until(5 * time.Second)
		if word := p.Partner(); word != (client.Partner{Current: true, Present: true}) {
			t.Errorf("the first relay's word is %+v", word)
		}
		first.crash()
		w.until(8 * time.Second)
		if word := p.Partner(); p.Relay() != w.relays[1].url() || word.Current {
			t.Errorf("at %q the word is %+v", p.Relay(), word)
		}
	})
}
