package record

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
)

// The only copies of some groups come from a recorder that was paused. They reach into the next page.
func TestAListedGapStaysAndANewPlayerGetsItsGroup(t *testing.T) {
	for _, agent := range []string{"", browser} {
		for _, before := range []time.Duration{4 * s, 8 * s} {
			story(t, 0, func(t *testing.T, m *memory, a *rig, _ *source, began time.Time) {
				f, paused := newFeed(t, (8*pageSize-4)*period, period), start(t, m, 0)
				a.agent, paused.agent = agent, agent
				f.send(before, a, paused)
				time.Sleep(groupWait - period)
				first := a.player("video", since(began))
				held := []map[string]func() *client.Group{f.next(), f.next()}
				f.send(16*s, a)
				players := []*player{first, a.player("audio", since(began))}
				for _, groups := range held {
					for _, p := range players {
						p.reload(a)
						p.reload(paused)
					}
					give(groups, paused)
					f.send(4*s, a)
					players = append(players, a.player("video", since(began)))
				}
				time.Sleep(groupWait)
				for _, p := range players {
					p.reload(a)
					p.reload(paused)
				}
				if first.gaps != 2 {
					t.Errorf("the first player had %d gaps", first.gaps)
				}
				for _, track := range []string{"video", "audio"} {
					f.expectWhole(a, a.list(track, since(began)), 0, len(f.sent), 0)
				}
			})
		}
	}
}

func TestATargetDurationOutlastsAGroupOfTwoPeriods(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, _ *source, began time.Time) {
		f := newFeed(t, unixTime(), period)
		f.send(6*s, r)
		p := r.player("video", since(began))
		p.reload(r)
		f.length = 2 * period
		f.send(2*period, r)
		p.reload(r)
		if items := r.list("video", since(began)); items[3].duration != 2*period {
			t.Errorf("a new player gets %+v", items[3])
		}
	})
}

// uploadSlowly adds another copy of a listed group, which the store dates by when its upload began, 5 s ago.
func uploadSlowly(t *testing.T, m *memory, a *rig, src *source, began time.Time) *player {
	src.play(t, 6*s, a)
	time.Sleep(groupWait)
	p := a.player("video", since(began))
	p.reload(a)
	first := m.keys("/video/1023_")[0]
	time.Sleep(3 * s)
	g, _ := parseGroup(first[strings.LastIndex(first, "/")+1:])
	g.sum = "00000000"
	m.setAhead(-6 * s)
	must(t, m.Put(t.Context(), path.Join(path.Dir(first), groupName(g.number, g.copyName())), make([]byte, g.size)))
	m.setAhead(0)
	return p
}

func TestASlowUploadReplacesNoListedCopy(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
		p := uploadSlowly(t, m, a, src, began)
		for range 3 {
			p.reload(a)
			time.Sleep(period)
		}
	})
}

func TestAnIndexNamesEveryCodecThatItsPlaylistsHave(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		src.set(t, "audio", "", 48_000, &codecs.Opus{ChannelCount: 2})
		src.play(t, period, r)
		all := settled(began)
		time.Sleep(outageWait)
		for agent, want := range map[string][2]string{"": {`,mp4a.40.2,opus"`, "mmm|m"}, browser: {`,mp4a.40.2"`, "mmm|_"}} {
			r.agent = agent
			if index, shape := r.get("index.m3u8?"+all), r.shape(r.list("audio", all)); !strings.Contains(index, want[0]) || shape != want[1] {
				t.Errorf("%q gets %s from\n%s", agent, shape, index)
			}
		}
	})
}

// GStreamer fetches a gap, and stops when that is refused.
func TestGStreamerIsShownNoPastOutage(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 4*s, r)
		src.play(t, 4*s)
		src.play(t, 4*s, r)
		r.agent = "GStreamer souphttpsrc 1.22"
		r.expect(settled(began), "mm|mm")
	})
}
