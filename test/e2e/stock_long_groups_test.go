package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

func TestTheFirstStockViewerOfAPairsLongGroupsHasItsBudgetRaised(t *testing.T) {
	t.Parallel()
	m, ctx := meshtest.Start(t, "a-b"), meshtest.Context(t)
	for source, relay := range map[string]string{"main": "a", "backup": "b"} {
		m.Hitless(source, "publish", "--synthetic", "--group", "4s", "--bitrate", "100000", "--source", source, "--relay", m.Relay(relay).URL(), "news")
	}
	m.WaitRoutes("a", "news", 2)
	time.Sleep(6 * time.Second) // both have begun a group

	session, err := new(transport.Dialer).Dial(ctx, m.Relay("a").URL())
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close(0, "")
	session.Accept(func(transport.RecvStream) {}, func(transport.Stream) {})
	setup, err := session.OpenUni(ctx)
	if err != nil {
		t.Fatal(err)
	}
	control, err := session.OpenBidi(ctx)
	if err != nil {
		t.Fatal(err)
	}
	request := lite.Subscribe{Path: "news", Track: "video", Terms: lite.Terms{MaxLatency: 3 * time.Second}}
	if err := errors.Join(
		setup.WriteFrames(lite.Setup{Role: lite.RoleSubscriber}.Append(nil), nil, true),
		control.WriteFrames(request.Append(nil), nil, false),
		control.SetReadDeadline(time.Now().Add(10*time.Second)),
	); err != nil {
		t.Fatal(err)
	}
	reply, err := lite.NewReader(control, lite.V05).Reply()
	if reset, ok := errors.AsType[*transport.StreamError](err); ok {
		t.Fatalf("the subscription was reset with %q", lite.Code(reset.Code))
	}
	if err != nil || reply.Kind != lite.ReplyStart {
		t.Errorf("no group began: %+v, %v", reply, err)
	}
}
