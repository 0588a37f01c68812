package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// dubbed is a sink whose frames are all the header of sound in one language.
type dubbed struct {
	contract.Sink
	frame media.Frame
}

func dub(sink contract.Sink, language string) contract.Sink {
	track, _ := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}, Language: language})
	header, _ := fmp4.Init(track)
	return dubbed{sink, media.AppendFrame(nil, 500, fmp4.WithInit(nil, header))}
}

func (d dubbed) Append(media.Frame) { d.Sink.Append(d.frame) }

func (d dubbed) Deliver(g *media.Group) {
	spoken := &media.Group{Seq: g.Seq, Born: g.Born, Source: g.Source}
	for range g.Frames {
		spoken.Frames, spoken.Size = append(spoken.Frames, d.frame), spoken.Size+len(d.frame)
	}
	d.Sink.Deliver(spoken)
}

// At the second relay the track's name stands for German. That relay may or may not have English for a viewer who insists.
func TestASubscriptionKeepsItsLanguageAcrossAMove(t *testing.T) {
	for _, c := range []struct{ early, hasEnglish bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				a, b := w.relays[0], w.relays[1]
				a.with(func() { a.language = func(string) string { return "eng" } })
				b.with(func() {
					b.language = func(track string) string {
						return map[bool]string{true: "eng", false: "deu"}[track == "audio~in~eng" && c.hasEnglish]
					}
				})
				time.Sleep(2 * groupLength)
				cfg := client.WatcherConfig{Mesh: w.mesh()}
				if c.early {
					cfg.Delivery = client.DeliveryStream
				}
				watcher, err := client.NewWatcher(cfg)
				if err != nil {
					t.Fatal(err)
				}
				defer watcher.Close()
				sub, err := watcher.Subscribe("news", "audio", client.SubscribeOptions{Early: c.early})
				if err != nil {
					t.Fatal(err)
				}
				if got, want := hearEnglish(t, w, sub), map[bool]string{true: "6 groups", false: "2 groups, unavailable"}[c.hasEnglish]; got != want {
					t.Errorf("got %s, want %s", got, want)
				}
			})
		})
	}
}

// hearEnglish crashes the first relay after two groups, and reads on until there are six, or a signal.
func hearEnglish(t *testing.T, w *world, sub *client.Subscription) string {
	t.Helper()
	check := func(f client.Frame) {
		if r, _ := catalog.OfGroup(f.Payload); r.Language != "eng" {
			t.Errorf("the application got a frame in %q", r.Language)
		}
	}
	var last uint64
	for groups := 0; groups < 6; {
		switch event, err := sub.Next(w.ctx); e := event.(type) {
		case client.EarlyFrame:
			check(e.Frame)
		case *client.Group:
			if check(e.Frames[0]); groups > 0 && e.Seq != last+1 {
				t.Errorf("group %d followed %d", e.Seq, last)
			}
			if last, groups = e.Seq, groups+1; groups == 2 {
				w.relays[0].crash()
			}
		case client.Signal:
			return fmt.Sprintf("%d groups, %v", groups, e.Kind)
		case nil:
			return err.Error()
		}
	}
	return "6 groups"
}
