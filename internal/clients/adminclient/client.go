// Package adminclient reads a relay's admin port. It depends on none of the
// relay's logic, so that checkers can use it.
package adminclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

var web = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Client reads the admin port at Addr, a HOST:PORT.
type Client struct {
	Addr string
	Web  *http.Client // nil means one that keeps no connections
}

// Get returns the body of a page, or an error unless its status is 200.
func (c Client) Get(ctx context.Context, path string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Addr+path, nil)
	if err != nil {
		return nil, err
	}
	return c.do(req)
}

// A Refusal is an answer whose status is not 200.
type Refusal struct{ URL, Status, Reason string }

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s: %.200q", r.URL, r.Status, r.Reason) }

func (c Client) do(req *http.Request) ([]byte, error) {
	resp, err := cmp.Or(c.Web, web).Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = &Refusal{req.URL.String(), resp.Status, string(bytes.TrimSpace(body))}
	}
	return body, err
}

// Ready returns nil if the relay is ready.
func (c Client) Ready(ctx context.Context) error {
	_, err := c.Get(ctx, "/readyz")
	return err
}

// Routes returns a channel's routes in rank order, or every channel's for "".
func (c Client) Routes(ctx context.Context, channel string) ([]status.Route, error) {
	return getJSON[[]status.Route](ctx, c, "/routes?channel="+url.QueryEscape(channel))
}

// Status returns the relay's report, with up to limit channels whose names contain match.
func (c Client) Status(ctx context.Context, match string, limit int) (report.Report, error) {
	return getJSON[report.Report](ctx, c, fmt.Sprintf("/status?match=%s&limit=%d", url.QueryEscape(match), limit))
}

// Events returns what has happened lately to a channel and to the relays, or to every channel for "".
func (c Client) Events(ctx context.Context, channel string, since time.Duration) ([]report.Event, error) {
	return getJSON[[]report.Event](ctx, c, "/events?"+url.Values{"channel": {channel}, "since": {since.String()}}.Encode())
}

// errUnsure is in the error for a take that was sent and got no answer.
var errUnsure = errors.New("the take was sent, and may still come into force unless a later one is made")

// Take stamps a take, and makes or ends it with an operator's token.
func (c Client) Take(ctx context.Context, token string, take report.TakeRequest) (result report.TakeResult, err error) {
	asked := time.Now() // before any wait, in which a later take may be made elsewhere
	latest, err := getJSON[status.Take](ctx, c, "/take?channel="+url.QueryEscape(take.Channel))
	if err != nil {
		return result, err
	}
	if made := time.UnixMilli(int64(latest.Version)); made.After(asked) && !made.After(time.Now()) {
		latest = status.Take{} // it was made during that wait, so it is to win
	}
	take.Stamp = status.Stamp(asked, latest)
	body, _ := json.Marshal(take) // it has only text and a flag
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Addr+"/take", bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Authorization", "Bearer "+token)
	if body, err = c.do(req); err != nil {
		if _, refused := errors.AsType[*Refusal](err); !refused {
			err = fmt.Errorf("%w; %w", err, errUnsure)
		}
		return result, err
	}
	err = json.Unmarshal(body, &result)
	return result, err
}

func getJSON[T any](ctx context.Context, c Client, path string) (v T, err error) {
	body, err := c.Get(ctx, path)
	if err != nil {
		return v, err
	}
	if err := json.Unmarshal(body, &v); err != nil {
		return v, fmt.Errorf("%s is not a relay's admin port: %w", c.Addr, err)
	}
	return v, nil
}
