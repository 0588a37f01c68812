package source

import (
	"fmt"

	"github.com/hitless/hitless/internal/auth"
)

// Refuse implements port.Refuser. The code is the one at which publishers of every release give up, and show the reason.
func (l *life) Refuse(why error) {
	go l.session.Fail(fmt.Errorf("%w: channel %s: %w", auth.ErrUnauthorized, l.channel, why))
}
