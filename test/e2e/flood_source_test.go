package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// Sessions with one token leave 1,600 MiB of frames one byte short. Another token's frames still get through.
func TestFloodOfUnfinishedFrames(t *testing.T) {
	for _, sessions := range []int{1, 20} {
		t.Run(fmt.Sprint(sessions, " sessions"), func(t *testing.T) {
			o := operateIn1GiB(t, "", "a,b")
			token, payload := o.run("token", "--publish", "van"), make([]byte, media.MaxFrame)
			for i := range sessions {
				p := o.stockSource("tls", "a", "/?period.video=2s&jwt="+token, 1000, fmt.Sprint("van/", i))
				id := p.await(t, "video").ID
				for seq := range media.Seq(200 / sessions) {
					stream, err := p.OpenUni(p.Context())
					o.check(err)
					frame := media.AppendFrame(lite.GroupHeader{Subscription: id, Seq: seq}.Append(nil), 0, payload)
					_ = stream.SetWriteDeadline(time.Now().Add(5 * time.Second))
					_ = stream.WriteFrames(frame[:len(frame)-1], nil, false)
				}
			}
			o.mustLive("a", "the flood")
			o.publishHD("news", "main", o.run("token", "--publish", "news"), "a")
			o.awaitGroup("news", "a")
		})
	}
}

func TestFloodOfChannelsKeepsNoOtherSourceOut(t *testing.T) {
	o := operateAlone(t, "", "a,b")
	token := o.run("token", "--publish", "van")
	for i := range 32 {
		var channels []string
		for j := range 1000 {
			channels = append(channels, fmt.Sprintf("van/%d-%d", i, j))
		}
		p := o.stockSource("tls", "a", "/?jwt="+token, 1000, channels...)
		want := fmt.Sprint(1000 * (i + 1))
		for limit := time.Now().Add(time.Minute); o.metric("a", "hitless_routes") != want && p.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatalf("session %d was neither taken nor refused", i)
			}
		}
		if p.Context().Err() != nil {
			break
		}
	}
	o.publishHD("news", "main", o.run("token", "--publish", "news"), "a")
	o.awaitGroup("news", "a")
}

// awaitGroup fails the test unless a new viewer comes to get a group.
func (o *operated) awaitGroup(channel, relay string) {
	o.t.Helper()
	mesh := o.reach(o.run("token", "--watch", channel), relay)
	for limit := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		ok, got := o.firstEvent(channel, mesh, 10*time.Second)
		if ok {
			return
		} else if time.Now().After(limit) {
			o.t.Fatalf("a viewer of %s gets %s", channel, got)
		}
	}
}
