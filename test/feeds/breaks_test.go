package feeds

import (
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// announce gives a receiver a cue for 3 s from now.
func (r *receiver) announce(section func(id uint32, at int64) []byte) {
	picture := r.held.DTS
	at := picture + 3*90_000
	cue, err := scte35.Parse(section(1, at))
	r.st.must(err)
	r.st.must(r.source.ExpectCues())
	r.source.Cue(at, picture, cue, section(1, at))
}

// restated returns the cues in the first group that a new viewer gets, which are all that a relay has when it begins to serve HLS.
func (st *station) restated() fmp4.Cues {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("joiner")})
	st.must(err)
	defer w.Close()
	sub, err := w.Subscribe("tv", "video", client.SubscribeOptions{})
	st.must(err)
	first := make(chan *client.Group, 1)
	go func() {
		for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
			if g, ok := event.(*client.Group); ok {
				first <- g
				return
			}
		}
	}()
	if st.play(3 * s); len(first) == 0 {
		st.t.Fatal("a new viewer got no group")
	}
	return fmp4.RunOf((<-first).Frames[0].Payload).Cues
}

func TestASourceThatStartsInABreakRestatesItUntilItIsOver(t *testing.T) {
	t.Parallel()
	onAir(t, pal, fromStart, func(st *station) {
		st.backup.kill()
		st.main.announce(cuetest.Break)
		st.play(6 * s)
		want := st.restated()
		st.backup.start()
		st.play(8 * s)
		st.main.kill()
		st.play(4 * s)
		if got := st.restated(); got != want || want == "" {
			st.t.Errorf("the standby restates %x, and the main source restated %x", got, want)
		}
		st.backup.announce(cuetest.Return)
		st.play(24 * s)
		if got := st.restated(); got != "" {
			st.t.Errorf("long after the break it restates %x", got)
		}
	})
}
