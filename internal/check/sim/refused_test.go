package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

// misfit is a connection whose catalog lists every track in a codec that the line-up doesn't.
type misfit struct {
	answer func(track string)
	hangUp func()
}

func (m misfit) Pull(track string) { m.answer(track) }
func (m misfit) Refuse(error)      { m.hangUp() }
func (misfit) Release(string)      {}
func (misfit) Replaced()           {}

// connectMisfit connects one beside a source, under its name.
func (s *source) connectMisfit(refused *int) {
	r, life := s.host, s.host.Life
	if !r.Working() {
		return
	}
	soon := func(do func()) {
		s.After(time.Millisecond, func() {
			if r.Life == life {
				r.Do(do)
			}
		})
	}
	var sendCatalog, leave func()
	conn, err := r.node.Sources.Attach(s.Now(), s.spec.Path, s.Name, 0, misfit{
		answer: func(track string) {
			if track == catalogName {
				soon(func() { sendCatalog() })
			}
		},
		hangUp: func() { *refused++; soon(func() { leave() }) },
	})
	if err != nil {
		panic(err)
	}
	leave = func() { conn.Leave(s.Now(), false) }
	sendCatalog = func() {
		conn.Info(catalogName, media.Info{Timescale: 1000})
		conn.Begin(s.Now(), catalogName, 0)
		conn.Frame(s.Now(), catalogName, 0, media.AppendFrame(nil, 0, fmt.Appendf(nil, `{"video":{"renditions":{%q:{"codec":"vp8"}}}}`, s.names[0])))
		conn.End(s.Now(), catalogName, 0)
	}
}

// playListingFormats plays a seed whose line-up lists a codec, with so many misfits added.
func playListingFormats(t *testing.T, seed uint64, misfits int) (_ Result, refused int) {
	w, err := newWorld("seed", Declaring(Listed(Random(seed), seed)).String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	entry := w.lineup.Find(w.plan.Channels[0].Path)
	for i := range entry.Tracks { // which the line-up shares
		entry.Tracks[i].Codec = lineup.Codecs[0].Name
	}
	rng := rand.New(rand.NewPCG(seed, 3))
	for range misfits {
		s := w.sources[rng.IntN(len(w.sources))]
		w.After(time.Duration(rng.Int64N(int64(w.lastEvent))), func() { s.connectMisfit(&refused) })
	}
	w.play()
	return w.result, refused
}

func TestSeedsDeliverTheSameWithRefusedSourcesAdded(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plain, _ := playListingFormats(t, seed, 0)
			added, refused := playListingFormats(t, seed, 12)
			if plain.Breach != nil || added.Breach != nil || refused == 0 {
				t.Fatalf("without them: %v; with %d refused: %v", plain.Breach, refused, added.Breach)
			}
			for i, want := range plain.Simulation.Subscriptions {
				if got := added.Simulation.Subscriptions[i].Events; !slices.Equal(got, want.Events) {
					t.Fatalf("subscription %d had\n%v\nand without them\n%v", i, got, want.Events)
				}
			}
		})
	}
}
