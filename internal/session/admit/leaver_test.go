package admit_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestNewcomersAreRefusedOnceATwinCouldNotTakeThemInTime(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(10_000 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		r.Hub.SetNeighbours([]room.Neighbour{{Address: "twin:1", Cores: 1}})
		hubtest.Play(r.Sink("video"), 0, 0)
		library := viewer.Config{Ahead: true, Others: &lite.Others{Listed: []string{"twin:1"}}}
		var in []*hubtest.Client
		gets := func(cfg viewer.Config) string {
			c := r.ConnectAs(0, cfg)
			control := c.Watch("video", lite.Terms{})
			if hubtest.Sleep(10 * ms); control.Ending() == "" {
				in = append(in, c)
			}
			return control.Ending()
		}
		for range 520 {
			gets(library)
		}
		if s := r.Hub.Stats(); len(in) != 500 || !r.Hub.ClosedToNewcomers() || s.MoveUse != 1 || s.Headroom > 0.2 {
			r.Fatalf("%d are in: %+v", len(in), s)
		}
		in[0].Close(0, "")
		if hubtest.Sleep(0); r.Hub.ClosedToNewcomers() || gets(library) != "" || gets(library) != "overloaded" {
			r.Error("one who left did not make room for one")
		}

		mover := library
		mover.Mover = true
		if moved, stock, zap := gets(mover), gets(viewer.Config{}), in[1].Watch("video", lite.Terms{}).Ending(); moved+stock+zap != "" {
			r.Errorf("a mover got %q, a stock viewer %q, and a change of channel %q", moved, stock, zap)
		}
		if r.Hub.Busy(true) || !r.Hub.AdmitPlayer() || !r.Hub.WantsSpares() {
			r.Error("movers, HLS or spares are kept out")
		}
	})
}

func TestAViewerThatNamesNoOthersCountsOnlyForPublicNeighbours(t *testing.T) {
	for public, want := range map[bool]float64{false: 0, true: 1.0 / 500} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			r.Hub.SetNeighbours([]room.Neighbour{{Address: "ingress:1", Cores: 1, Public: public}})
			hubtest.Play(r.Sink("video"), 0, 0)
			r.ConnectAs(0, viewer.Config{Near: true}).Watch("video", lite.Terms{})
			if hubtest.Sleep(10 * ms); r.Hub.Stats().MoveUse != want {
				r.Errorf("public %v: the use is %v, not %v", public, r.Hub.Stats().MoveUse, want)
			}
		})
	}
}
