package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/hlsplayer"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// pageRetry is how long a page waits before it loads the index again, after its player has stopped.
const pageRetry = time.Second

// hlsPage is a page with an HLS player. Whenever that stops, the page starts another at the next of its relays.
type hlsPage struct {
	*viewer
	client    *http.Client
	relay     int      // in Relays
	playbacks sync.Map // by subscription, until that is judged
}

func newHLSPage(v *viewer) (player, error) {
	dial := v.line.from(v.Home, v.address)
	p := &hlsPage{viewer: v, client: &http.Client{Transport: &http.Transport{
		TLSClientConfig: forBrowser(v.TLS), MaxIdleConnsPerHost: 6, TLSHandshakeTimeout: 30 * time.Second,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			v.ledger.dialled(v.Clock.Now(), err == nil)
			return conn, err
		},
	}}}
	v.judge = func(s *record.Subscription) {
		playback, _ := p.playbacks.LoadAndDelete(s)
		v.ledger.judge.Playback(s, playback.(*record.Playback))
	}
	return p, nil
}

// forBrowser lets a viewer's connections resume each other's sessions.
func forBrowser(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos, config.ClientSessionCache = []string{"http/1.1"}, tls.NewLRUClientSessionCache(4)
	return config
}

func (p *hlsPage) close() { p.client.CloseIdleConnections() }

// play plays all tracks for the first, since they share a playhead.
func (p *hlsPage) play(ctx context.Context, s *record.Subscription) error {
	if s.Track > 0 {
		return nil
	}
	stay := &hlsStay{viewer: p.viewer, tracks: map[string]*hlsTrack{}}
	for _, s := range p.watching() {
		t := &hlsTrack{Subscription: s}
		stay.tracks[s.Channel.Tracks[s.Track]] = t
		p.playbacks.Store(s, &t.Playback)
	}
	stay.lead = stay.tracks[s.Channel.Tracks[0]]
	model := hlsplayer.Player{
		Client: p.client, Profile: hlsplayer.ProfileOf(p.Player, p.Audience.Tuned, p.Audience.Parts),
		Listed: stay.listed, Fetched: stay.fetched, Played: stay.played, Begun: stay.begun,
	}
	index := url.URL{Scheme: "https", Path: "/hls/" + s.Channel.Path + "/index.m3u8"}
	if p.Audience.Parts {
		index.Path = "/hls/" + s.Channel.Path + "/low.m3u8"
	}
	if p.Token != "" {
		index.RawQuery = "jwt=" + url.QueryEscape(p.Token)
	}
	for ; ctx.Err() == nil; p.relay = (p.relay + 1) % len(p.Relays) {
		relay := p.Relays[p.relay]
		index.Host = p.Hosts[relay]
		stay.noteAll(record.Asked, relay)
		err := model.Play(ctx, index.String())
		if ctx.Err() != nil {
			break
		}
		kind, err := reasonFor(err)
		if err != nil {
			return err
		}
		stay.noteAll(kind, relay)
		// A viewer sees out what is buffered, which a new player would throw away.
		p.Clock.Wait(ctx, max(stay.dry, p.Clock.Now()+pageRetry))
		stay.noteAll(record.Restarted, relay)
	}
	for _, t := range stay.tracks {
		t.Played = stay.lead.Played
	}
	return nil
}

// reasonFor says why a player stopped. It returns the error if the drill can't go on.
func reasonFor(err error) (record.Kind, error) {
	switch status, _ := errors.AsType[*hlsplayer.StatusError](err); {
	case errors.Is(err, hlsplayer.ErrEnded):
		return record.Ended, nil
	case errors.Is(err, hlsplayer.ErrBadIndex):
		return 0, err
	case status == nil:
		return record.Disconnected, nil
	case status.Code == http.StatusUnauthorized || status.Code == http.StatusForbidden || status.Code == http.StatusNotImplemented:
		return 0, err
	case strings.HasPrefix(status.Text, "overloaded"):
		return record.Refused, nil
	case strings.HasSuffix(status.Text, "has ended"):
		return record.Ended, nil
	case status.Code == http.StatusServiceUnavailable:
		return record.Unavailable, nil
	}
	return record.Disconnected, nil
}

// hlsStay records what the players of one stay report.
type hlsStay struct {
	*viewer
	tracks map[string]*hlsTrack // by name
	lead   *hlsTrack
	dry    time.Duration // when the playhead reaches the end of what it has
}

type hlsTrack struct {
	*record.Subscription
	record.Playback
	dark string // the host whose playlist, the latest, ended in a gap
}

func (y *hlsStay) noteAll(kind record.Kind, relay int) {
	for _, s := range y.watching() {
		y.note(s, record.Event{Kind: kind, Relay: int16(relay)}, "")
	}
}

// relayAt takes a relay that the scenario lacks for the viewer's own.
func (y *hlsStay) relayAt(host string) int {
	if i := slices.Index(y.Hosts, host); i >= 0 {
		return i
	}
	return y.Relays[0]
}

func (y *hlsStay) listed(l hlsplayer.Listing) {
	t, relay := y.tracks[l.Track], y.relayAt(l.Host)
	if t == nil {
		return
	}
	t.Listed = append(t.Listed, record.Listing{Asked: l.Asked.Sub(y.Clock.Start()), Relay: relay, Newest: l.Newest, Flaw: l.Flaw})
	switch {
	case !l.Outage:
		t.dark = ""
	case t.dark != l.Host:
		t.dark = l.Host
		y.note(t.Subscription, record.Event{Kind: record.Unavailable, Relay: int16(relay)}, "")
	}
}

func (y *hlsStay) fetched(segment hlsplayer.Segment) {
	t := y.tracks[segment.Track]
	if t == nil {
		return
	}
	e := record.Event{Kind: record.Delivered, Seq: segment.Number, Relay: int16(y.relayAt(segment.Host))}
	if probe.IsSilence(t.Channel, segment.Track, segment.Bytes) {
		e.Kind = record.Unavailable
		y.note(t.Subscription, e, "")
		return
	}
	seq := segment.Number
	if renumbers(t.Channel) { // a relay then gives earlier players numbers that go on
		seq = uint64(probe.FirstLabel(segment.Bytes).Seq)
	}
	check := probe.NewCheck(t.Channel, t.Track, seq)
	check.Frame(segment.Bytes)
	if other, differs := y.ledger.bodies.other(segment.Name, check.Label); differs {
		check.Fail(fmt.Sprintf("%s was also group %d of source %d (life %d)", segment.Name, other.Group, other.Source, other.Life))
	}
	y.noteGroup(t.Subscription, e, &check)
}

func renumbers(c *plan.Channel) bool {
	return slices.ContainsFunc(c.Sources, func(s *plan.Source) bool {
		return slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool { return f.Do == scenario.Renumber })
	})
}

func (y *hlsStay) played(turn hlsplayer.Turn) {
	y.mu.Lock()
	defer y.mu.Unlock()
	at := turn.At.Sub(y.Clock.Start())
	y.dry = at + turn.Lasts
	for i, e := range slices.Backward(y.lead.Events) {
		if e.Kind == record.Delivered && e.Seq == turn.Number && y.lead.Flaws[i] == "" {
			e.At = at
			y.lead.Played = append(y.lead.Played, record.Turn{Event: e, Came: turn.Came.Sub(y.Clock.Start())})
			return
		}
	}
}

func (y *hlsStay) begun(turn hlsplayer.Turn) {
	y.lead.Begun = record.Begun{Came: turn.Came.Sub(y.Clock.Start()), Lasts: turn.Lasts}
}

// bodies remembers what each segment's URL gave the viewers of a process, for as long as a cache might.
type bodies struct{ labels sync.Map }

// other reports whether a URL has given anything but this.
func (b *bodies) other(name string, label probe.Label) (probe.Label, bool) {
	const cached = 30 * time.Second
	if name == "" {
		return label, false
	}
	first, known := b.labels.LoadOrStore(name, label)
	if !known {
		time.AfterFunc(cached, func() { b.labels.Delete(name) })
	}
	return first.(probe.Label), first != label
}
