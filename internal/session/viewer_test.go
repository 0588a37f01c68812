package session_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/transport"
)

func (p *peer) subscribe(id uint64, path, track string) transport.Stream {
	return p.request(lite.Subscribe{ID: id, Path: path, Track: track, Terms: lite.Terms{MaxLatency: media.MaxBudget}}.Append(nil))
}

func TestViewerOnEveryTransport(t *testing.T) {
	for _, scheme := range []string{"ws", "tls", "moqt", "https"} {
		for _, version := range []lite.Version{lite.V04, lite.V05} {
			t.Run(scheme+"-"+version.String(), func(t *testing.T) {
				r := newRig(t, nil)
				p := r.dial(scheme, "/", version, lite.RoleSubscriber)
				control := p.subscribe(5, "news/one", "video")
				r.expect("watch news/one")
				frame := media.AppendFrame(nil, 9, bytes.Repeat([]byte("x"), 500_000))
				receive(t, r.sinks).Deliver(&media.Group{Seq: 3, Born: time.Now(), Frames: []media.Frame{frame, frame}, Size: 2 * len(frame)})

				want := lite.GroupHeader{Subscription: 5, Seq: 3}.Append(nil)[1:]
				want = append(want, bytes.Repeat(lite.FrameBytes(frame, version), 2)...)
				if got, err := io.ReadAll(receive(t, p.groups)); err != nil || !bytes.Equal(got, want) {
					t.Errorf("got %d bytes and %v, want %d", len(got), err, len(want))
				}
				wantReply := map[lite.Version]lite.ReplyKind{lite.V04: lite.ReplyOK, lite.V05: lite.ReplyStart}[version]
				if reply := must(lite.NewReader(control, version).Reply()); reply.Kind != wantReply {
					t.Errorf("the first reply is %+v", reply)
				}
			})
		}
	}
}

// tokens authorises with a real key, and can make a grant expire sooner than a token can say.
type tokens struct {
	*auth.Store
	mesh     auth.Mesh
	lifetime time.Duration
}

func newTokens(t *testing.T, lifetime time.Duration) tokens {
	t.Helper()
	mesh := auth.Mesh(t.TempDir())
	must(0, mesh.Init())
	must(0, mesh.IssueRelay("a", nil))
	return tokens{must(auth.Load(auth.Options{Name: "a", Dir: mesh.RelayDir("a")})), mesh, lifetime}
}

func (a tokens) Authorize(path, token string) (auth.Grant, error) {
	grant, err := a.Store.Authorize(path, token)
	grant.Expires = time.Now().Add(a.lifetime)
	return grant, err
}

func (a tokens) target(scope auth.Scope) string {
	return "/?jwt=" + must(auth.Sign(a.mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: scope}))
}

func TestTokensLimitWhatASessionMayDo(t *testing.T) {
	a := newTokens(t, time.Hour)
	r := newRig(t, a)
	watch, publish := a.target(auth.Scope{Watch: []string{"news"}}), a.target(auth.Scope{Publish: []string{"news"}})

	r.dial("tls", "/", lite.V05, lite.RoleBoth).expectClose(lite.CodeUnauthorized)
	r.dial("ws", watch, lite.V05, lite.RolePublisher).expectClose(lite.CodeUnauthorized)

	p := r.dial("ws", publish, lite.V05, lite.RoleBoth)
	r.expectReset(p.subscribe(0, "news/one", "video"), lite.CodeUnauthorized)
	p.announce("sport")
	p.expectClose(lite.CodeUnauthorized)

	p = r.dial("tls", watch, lite.V05, lite.RoleBoth)
	r.expectReset(p.request(lite.TrackRequest{Path: "newsroom", Track: "video"}.Append(nil)), lite.CodeUnauthorized)
	p.subscribe(0, "news/one", "video")
	r.expect("watch news/one") // and nothing before it
	if len(p.bidi) > 0 {
		t.Error("a viewer was asked what it publishes")
	}
}

func TestExpiryClosesALiveSession(t *testing.T) {
	a := newTokens(t, 300*time.Millisecond)
	newRig(t, a).dial("ws", a.target(auth.Scope{Watch: []string{""}}), lite.V05, lite.RoleBoth).expectClose(lite.CodeUnauthorized)
}

func TestBadInputClosesOnlyItsOwnSession(t *testing.T) {
	r := newRig(t, nil)
	bystander := r.dial("ws", "/", lite.V05, lite.RoleSubscriber)
	for _, target := range []string{"/?cost=-1", "/?delivery=fast", "/?waited=long", "/?buffer=0", "/?buffer=0.3s", "/?buffer=30001", "/?source=a%0Ab"} {
		r.dial("ws", target, lite.V05, lite.RoleBoth).expectClose(lite.CodeProtocol)
	}
	for _, message := range [][]byte{{lite.StreamSubscribe, 0xbf, 0xff, 0xff, 0xff}, {lite.StreamAnnounce, 2, 9, 'a'}} {
		p := r.dial("ws", "/", lite.V05, lite.RoleSubscriber)
		p.request(message)
		p.expectClose(lite.CodeProtocol)
	}
	r.expectReset(bystander.request([]byte{lite.StreamFetch}), lite.CodeUnsupported)
	bystander.subscribe(0, "one", "video")
	r.expect("watch one")
}

func TestDrainAsksFirstAndThenDismisses(t *testing.T) {
	r := newRig(t, nil)
	p := r.dial("ws", "/", lite.V05, lite.RoleSubscriber)
	control := p.subscribe(0, "one", "video")
	r.expect("watch one")
	p.subscribe(1, lite.NoticePath, lite.NoticeTrack)
	notices := lite.NewReader(receive(t, p.groups), lite.V05)
	must(notices.GroupHeader())

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	drained := make(chan struct{})
	go func() {
		r.server.Drain(ctx)
		close(drained)
	}()
	if _, _, typ := p.accept(); typ != lite.StreamGoaway {
		t.Fatalf("got a stream of type %d", typ)
	}
	for n := (lite.Notice{}); n.Kind != lite.NoticeMove || n.Code != lite.CodeDraining; {
		_, payload, _ := must(notices.Frame()).Split()
		n = must(lite.ParseNotice(payload))
	}
	r.dial("ws", "/", lite.V05, lite.RoleBoth).expectClose(lite.CodeDraining)

	giveUp()
	r.expectReset(control, lite.CodeDraining)
	p.expectClose(lite.CodeDraining)
	receive(t, drained)
}

func TestSparesHaveOnlyTheRoomThatNobodyElseWants(t *testing.T) {
	r := newRig(t, nil, func(srv *session.Server) { srv.SetSpareRoom(2) })
	join := func(target string) (*peer, lite.Notice) {
		p := r.dial("ws", target, lite.V05, lite.RoleSubscriber)
		p.subscribe(0, lite.NoticePath, lite.NoticeTrack)
		notices := lite.NewReader(receive(t, p.groups), lite.V05)
		must(notices.GroupHeader())
		_, payload, _ := must(notices.Frame()).Split()
		return p, must(lite.ParseNotice(payload))
	}
	used, _ := join("/?purpose=spare")
	used.subscribe(1, "news/one", "video")
	r.expect("watch news/one")
	idle, welcome := join("/?purpose=spare")
	if welcome.Code != lite.CodeSpare {
		t.Errorf("a spare was greeted with %+v", welcome)
	}
	r.dial("ws", "/?purpose=spare", lite.V05, lite.RoleSubscriber).expectClose(lite.CodeOverloaded)

	time.Sleep(2 * time.Second) // until then it may be between channels
	if _, welcome := join("/"); welcome.Code != 0 {
		t.Errorf("a newcomer was greeted with %+v", welcome)
	}
	idle.expectClose(lite.CodeOverloaded)
	if err := used.Context().Err(); err != nil {
		t.Errorf("the spare that was in use: %v", err)
	}
}
