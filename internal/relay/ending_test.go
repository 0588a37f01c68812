package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// resume subscribes as a stock viewer that comes back, and returns how the subscription ends.
func resume(t *testing.T, r *Relay, start media.Seq) error {
	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}, Protocols: []string{lite.V05.String()}}
	conn := must(dialer.Dial(t.Context(), "tls://"+r.Addr().String()+"/"))
	defer conn.Close(0, "")
	conn.Accept(func(transport.RecvStream) {}, func(transport.Stream) {})
	_ = must(conn.OpenUni(t.Context())).WriteFrames(lite.Setup{Path: "/", Role: lite.RoleSubscriber}.Append(nil), nil, true)
	stream := must(conn.OpenBidi(t.Context()))
	must(stream.Write(lite.Subscribe{Path: "tv", Track: "video", Terms: lite.Terms{Start: lite.At(start)}}.Append(nil)))
	_ = stream.SetReadDeadline(time.Now().Add(time.Minute))
	_, err := io.Copy(io.Discard, stream)
	return err
}

func TestAnEndIsNotForAViewerWhoAsksFromBeyondIt(t *testing.T) {
	t.Parallel()
	r := must(Start(Config{Name: "a", Listen: "127.0.0.1:0", Dev: true, Auth: auth.Dev("a"), Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = r.Close() })
	p := must(client.NewPublisher(client.PublisherConfig{Mesh: client.Mesh{Relays: []string{"ws://" + r.Addr().String()}}, Channel: "tv"}))
	video := must(p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1000, Period: 500 * time.Millisecond}))
	receive(t, p.Accepted())
	for seq := uint64(998); seq <= 1000; seq++ {
		if err := errors.Join(video.Begin(seq), video.Write(int64(seq)*500, []byte("frame")), video.Finish()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(500 * time.Millisecond)
	}
	if err := p.Close(context.Background()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(5 * time.Second) // until then, it has ended for newcomers too
	if err := resume(t, r, 1001); err != nil {
		t.Errorf("a viewer of that programme got %v", err)
	}
	if reset, ok := errors.AsType[*transport.StreamError](resume(t, r, 1005)); !ok || lite.Code(reset.Code) != lite.CodeUnavailable {
		t.Errorf("a viewer of a later one got the reset %v", reset)
	}
}
