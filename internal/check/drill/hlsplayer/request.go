package hlsplayer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

var errTimeout = errors.New("the request timed out")

// StatusError is an answer other than 200.
type StatusError struct {
	Code int
	Text string
}

func (e *StatusError) Error() string { return fmt.Sprintf("%d: %s", e.Code, e.Text) }

// found is where a file was found, after any redirect.
type found struct {
	*url.URL
	cacheable bool
}

// get puts a file in body, within the player's timeouts.
func (p Profile) get(ctx context.Context, client *http.Client, link string, body *bytes.Buffer) (found, error) {
	ctx, release := context.WithTimeoutCause(ctx, p.lastByte, errTimeout)
	defer release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(p.firstByte, func() { cancel(errTimeout) })
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, link, nil)
	if err != nil {
		return found{}, err
	}
	answer, err := client.Do(request)
	if err == nil {
		defer answer.Body.Close()
		body.Reset()
		_, err = body.ReadFrom(watched{answer.Body, silence, p.nextByte})
	}
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errTimeout):
		return found{}, errTimeout
	case err != nil:
		return found{}, cmp.Or(ctx.Err(), err)
	case answer.StatusCode != http.StatusOK:
		return found{}, &StatusError{answer.StatusCode, strings.TrimSpace(body.String())}
	}
	return found{answer.Request.URL, answer.Header.Get("Cache-Control") != "no-store"}, nil
}

// watched is a body that starts a timer anew at each read.
type watched struct {
	io.Reader
	silence *time.Timer
	limit   time.Duration
}

func (w watched) Read(b []byte) (int, error) {
	w.silence.Reset(w.limit)
	return w.Reader.Read(b)
}
