package viewer_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestNewcomersAreRefusedOnceATwinCouldNotTakeThemInTime(t *testing.T) {
	inRig(t, viewer.Options{Egress: egressFor(10_000 * bitrate)}, func(r *rig) {
		r.hub.SetNeighbours([]room.Neighbour{{Address: "twin:1", Cores: 1}})
		play(r.sink("video"), 0, 0)
		library := viewer.Config{Ahead: true, Others: &lite.Others{Listed: []string{"twin:1"}}}
		var in []*client
		gets := func(cfg viewer.Config) string {
			c := r.connectAs(0, cfg)
			control := c.subscribe("video", lite.Terms{})
			if sleep(10 * ms); control.ending() == "" {
				in = append(in, c)
			}
			return control.ending()
		}
		for range 520 {
			gets(library)
		}
		if s := r.hub.Stats(); len(in) != 500 || !r.hub.ClosedToNewcomers() || s.MoveUse != 1 || s.Headroom > 0.2 {
			r.Fatalf("%d are in: %+v", len(in), s)
		}
		in[0].Close(0, "")
		if sleep(0); r.hub.ClosedToNewcomers() || gets(library) != "" || gets(library) != "overloaded" {
			r.Error("one who left did not make room for one")
		}

		mover := library
		mover.Mover = true
		if moved, stock, zap := gets(mover), gets(viewer.Config{}), in[1].subscribe("video", lite.Terms{}).ending(); moved+stock+zap != "" {
			r.Errorf("a mover got %q, a stock viewer %q, and a change of channel %q", moved, stock, zap)
		}
		if r.hub.Busy(true) || !r.hub.AdmitPlayer() || !r.hub.WantsSpares() {
			r.Error("movers, HLS or spares are kept out")
		}
	})
}

func TestAViewerThatNamesNoOthersCountsOnlyForPublicNeighbours(t *testing.T) {
	for public, want := range map[bool]float64{false: 0, true: 1.0 / 500} {
		inRig(t, viewer.Options{}, func(r *rig) {
			r.hub.SetNeighbours([]room.Neighbour{{Address: "ingress:1", Cores: 1, Public: public}})
			play(r.sink("video"), 0, 0)
			r.connectAs(0, viewer.Config{Near: true}).subscribe("video", lite.Terms{})
			if sleep(10 * ms); r.hub.Stats().MoveUse != want {
				r.Errorf("public %v: the use is %v, not %v", public, r.hub.Stats().MoveUse, want)
			}
		})
	}
}

// It does not say whether it lists the twin, which has no public address.
func TestOlderLibrariesAreRefusedOnceATwinCouldNotTakeThemInTime(t *testing.T) {
	knownbug.Always(t, `\d+ are in, of whom 500 could move in time`)
	inRig(t, viewer.Options{Egress: egressFor(10_000 * bitrate)}, func(r *rig) {
		r.hub.SetNeighbours([]room.Neighbour{{Address: "twin:1", Cores: 1}})
		play(r.sink("video"), 0, 0)
		in := 0
		for range 520 {
			control := r.connectAs(0, viewer.Config{Ahead: true, Near: true}).subscribe("video", lite.Terms{})
			if sleep(10 * ms); control.ending() == "" {
				in++
			}
		}
		if in > 500 {
			r.Errorf("%d are in, of whom 500 could move in time", in)
		}
	})
}

// One that lists the twin then needs no handshake, and any other ignores the advice.
func TestOlderLibrariesKeepSparesOnADenseRelayOfASmallSite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for near, want := range map[int]lite.Code{1: lite.CodeSpare, 11: 0} {
		inRig(t, viewer.Options{Egress: egressFor(1e9)}, func(r *rig) {
			r.hub.SetNeighbours(make([]room.Neighbour, near))
			sink := r.sink("video")
			sink.Deliver(openSmall(sink, 0, time.Now(), 20_000, frames))
			for range 1100 {
				r.connectAs(0, viewer.Config{Ahead: true, Near: true}).subscribe("video", lite.Terms{})
			}
			c := r.connectAs(0, viewer.Config{Ahead: true, Near: true})
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			c.subscribe("video", lite.Terms{})
			sink.Deliver(openSmall(sink, 1, time.Now(), 20_000, frames))
			sleep(time.Second)
			notices := slices.DeleteFunc(c.notices(), func(n lite.Notice) bool { return n.Kind != lite.NoticeGroup })
			if len(notices) == 0 || notices[len(notices)-1].Code != want {
				r.Errorf("with %d near relays it was told %+v", near, notices)
			}
		})
	}
}
