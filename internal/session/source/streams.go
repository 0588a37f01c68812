package source

import (
	"context"
	"errors"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// A publisher allows so many streams, often 100, and may leave a request for a track
// that it lacks unanswered. Viewers choose the names, so those that bring nothing
// must not hold the streams that a real track needs.
const (
	fairTrial = time.Second
	// A publisher may return its streams in batches, so one more pull goes this often.
	crowdOutEvery = 10 * time.Millisecond
)

var (
	errCrowdedOut = errors.New("the track brought nothing, and its streams were needed")
	errNoStream   = errors.New("the publisher allows no more streams")
)

// openStream opens a stream for a pull. If the publisher has none left, a first request
// takes it from the pulls that have waited longest in vain, and a repeated one fails.
func (p *pull) openStream() (transport.Stream, error) {
	s := p.life.session
	if p.repeated && s.starved.Load() {
		return nil, errNoStream
	}
	select {
	case s.opening <- struct{}{}:
		defer func() { <-s.opening }()
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
	defer s.starved.Store(false)
	for began := time.Now(); time.Since(began) < requestTimeout; s.crowdOut() {
		ctx, cancel := context.WithTimeout(p.ctx, crowdOutEvery)
		stream, err := s.Session.OpenBidi(ctx)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return stream, err
		}
		if p.repeated {
			break
		}
		s.starved.Store(true)
	}
	return nil, errNoStream
}

func (s *Session) crowdOut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var oldest *pull
	for _, p := range s.pulls {
		if !p.inVain.IsZero() && (oldest == nil || p.inVain.Before(oldest.inVain)) {
			oldest = p
		}
	}
	if oldest != nil && time.Since(oldest.inVain) > fairTrial {
		oldest.inVain = time.Time{}
		oldest.cancel(errCrowdedOut)
	}
}

func (p *pull) setInVain(since time.Time) {
	s := p.life.session
	s.mu.Lock()
	defer s.mu.Unlock()
	p.inVain = since
}
