package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/client"
)

const unknownKey = "the token is signed by an unknown key"

func TestAViewerOutwaitsARefusalThatPasses(t *testing.T) {
	for reason, lasts := range map[string]time.Duration{unknownKey: 4 * time.Second, jwt.ErrTokenNotValidYet.Error(): time.Minute} {
		inWorld(t, 2, func(w *world) {
			w.all(func(r *relay) { r.with(func() { r.rejects, r.reason = true, reason }) })
			v := w.watch()
			w.until(lasts)
			w.all(func(r *relay) { r.with(func() { r.rejects = false }) })
			if w.until(lasts + 20*time.Second); v.failure() != nil {
				t.Errorf("%s: got %v", reason, v.failure())
			}
		})
	}
}

func TestAKeyThatStaysUnknownIsAnError(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.all(func(r *relay) { r.with(func() { r.rejects, r.reason = true, unknownKey }) })
		v := w.watch()
		if w.until(20 * time.Second); !errors.Is(v.failure(), client.ErrRefused) {
			t.Errorf("got %v", v.failure())
		}
	})
}
