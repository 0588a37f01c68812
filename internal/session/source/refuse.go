package source

import (
	"errors"
	"fmt"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contest"
	"github.com/hitless/hitless/internal/core/contract"
)

// SharedName is the error for a source whose name another sender keeps. It may ask again.
type SharedName struct{ Channel string }

func (SharedName) Error() string { return contest.ErrShared.Error() }

// Refuse implements contract.Refuser. The code is the one at which publishers of every release give up, and show the reason.
func (l *life) Refuse(why error) {
	if errors.Is(why, contest.ErrShared) {
		go l.session.Fail(SharedName{l.channel})
		return
	}
	kind := auth.ErrUnauthorized
	if errors.Is(why, contract.ErrNameInUse) || errors.Is(why, contract.ErrTooManySources) {
		kind = ErrLimit // its place was taken during its trial
	}
	go l.session.Fail(fmt.Errorf("%w: channel %s: %w", kind, l.channel, why))
}
