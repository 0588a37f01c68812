package trust

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/revocation"
)

// A recorder has a relay's credentials, but no links. So it asks the relays that it watches at for their revocations.

const (
	// Path is where a relay answers, on its public port.
	Path = "/revocations"

	askEvery  = time.Second
	askWithin = 3 * time.Second
)

// request is what the asker seals, to show that it has the mesh's credentials. Nothing else that is sealed has such a field.
type request struct {
	Asks string `json:"asks"`
}

// ServeHTTP answers at Path.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	var asked request
	sealed := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	if k.Revocations == nil || k.Auth.UnsealRemoved(sealed, &asked) != nil || asked.Asks != Path {
		http.Error(w, "this needs the credentials of a relay", http.StatusUnauthorized)
		return
	}
	k.Revocations.mu.RLock()
	tag := fmt.Sprintf(`"%x"`, k.Revocations.version)
	k.Revocations.mu.RUnlock()
	if w.Header().Set("ETag", tag); r.Header.Get("If-None-Match") == tag {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(revocation.Append(nil, k.Revocations.All()...)) // it asks again
}

// Ask keeps asking some relays, given by their URLs for viewers, until ctx ends. It returns once each has answered or failed to.
func (k *Keeper) Ask(ctx context.Context, relays []string, conf *tls.Config) {
	conf = cmp.Or(conf, new(tls.Config)).Clone()
	conf.NextProtos = append([]string{"http/1.1"}, auth.AuthorityALPN(conf.RootCAs)...)
	client := &http.Client{Timeout: askWithin, Transport: &http.Transport{TLSClientConfig: conf}}
	var first sync.WaitGroup
	for _, relay := range relays {
		u, err := url.Parse(relay)
		if err != nil || u.Scheme == "ws" { // a relay under --dev has none
			continue
		}
		a := &asker{Keeper: k, client: client, url: (&url.URL{Scheme: "https", Host: u.Host, Path: Path}).String()}
		first.Go(func() {
			a.ask(ctx)
			go a.keepAsking(ctx)
		})
	}
	first.Wait()
}

type asker struct {
	*Keeper
	client   *http.Client
	url, tag string
	failing  bool
}

func (a *asker) keepAsking(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			a.client.CloseIdleConnections()
			return
		case <-time.After(askEvery):
			a.ask(ctx)
		}
	}
}

func (a *asker) ask(ctx context.Context) {
	err := a.fetch(ctx)
	if err != nil && !a.failing && ctx.Err() == nil {
		a.cfg.Log.Warn("cannot learn a relay's revocations; those known so far stand", "url", a.url, "error", err)
	}
	a.failing = err != nil
}

func (a *asker) fetch(ctx context.Context) error {
	sealed, err := a.Auth.Seal(request{Path})
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url, nil)
	if err != nil {
		return err
	}
	r.Header.Set("Authorization", "Bearer "+sealed)
	r.Header.Set("If-None-Match", a.tag)
	answer, err := a.client.Do(r)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	switch body, err := io.ReadAll(io.LimitReader(answer.Body, int64(revocation.Max*revocation.EntrySize))); {
	case err != nil || answer.StatusCode == http.StatusNotModified:
		return err
	case answer.StatusCode != http.StatusOK:
		return fmt.Errorf("it answers %s", answer.Status)
	default:
		a.Revocations.Hear(revocation.Decode(body))
		a.tag = answer.Header.Get("ETag")
		return nil
	}
}
