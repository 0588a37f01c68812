package feeds

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/media"
)

// player fetches each new segment of the picture and the sound, at whichever relay it is sent to.
type player struct {
	next map[string]int
	got  map[string][]span
}

func newPlayer() *player { return &player{map[string]int{}, map[string][]span{}} }

func (p *player) playAt(m *site, lasts time.Duration) {
	for end := m.st.now() + lasts; m.st.now() < end; m.st.play(200 * ms) {
		for _, track := range tracks {
			var list playlist.Media
			if w := m.getHLS(track + ".list.m3u8"); w.Code != http.StatusOK || list.Unmarshal(w.Body.Bytes()) != nil {
				continue
			}
			for i, segment := range list.Segments {
				if number := list.MediaSequence + i; number >= p.next[track] && !segment.Gap {
					p.next[track] = number + 1
					p.take(m, track, segment.URI)
				}
			}
		}
	}
}

func (p *player) take(m *site, track, uri string) {
	labels := bytes.Split(m.getHLS(uri).Body.Bytes(), []byte("made="))[1:]
	if len(labels) == 0 {
		return // silence
	}
	var made [2]time.Duration
	for i, text := range [][]byte{labels[0], labels[len(labels)-1]} {
		_, err := fmt.Sscanf("made="+string(text), label, &made[i])
		m.st.must(err)
	}
	p.got[track] = append(p.got[track], span{made[0], made[1]})
}

// want fails the test if anything came twice, if more than so much was skipped at once, or if a track has stopped.
func (p *player) want(st *station, mostSkipped time.Duration) {
	for _, track := range tracks {
		got := p.got[track]
		for i, g := range got[1:] {
			if hole := g.from - got[i].to; hole <= 0 || hole > mostSkipped+frame {
				st.t.Errorf("%s goes from %v to %v", track, got[i].to.Round(ms), g.from.Round(ms))
			}
		}
		if last := got[len(got)-1]; st.now()-last.to > 3*s {
			st.t.Errorf("%s stops at %v", track, last.to)
		}
	}
}

// withUnlockedStandby runs a story for each of some phases of the standby's keyframes.
func withUnlockedStandby(t *testing.T, story func(*station)) {
	each(t, []time.Duration{400 * ms, 1200 * ms, 1800 * ms}, func(st *station, phase time.Duration) {
		st.viewer.excuse(0, time.Hour)
		st.viewer.watcher.Close() // it would be back at a random moment, and might start the tracks with a shorter past
		st.state(media.SeparateEncoders)
		st.backup.kill()
		st.play(2*s + phase)
		st.backup.otherBytes()
		st.backup.startOwnEncoder(fromStart)
		story(st)
	})
}

func TestAnHLSPlayerThatChangesRelayBetweenUnlockedEncodersGetsNoPictureTwice(t *testing.T) {
	withUnlockedStandby(t, func(st *station) {
		p := newPlayer()
		p.playAt(st.sites[0], 9*s)
		st.main.kill()
		st.sites[0].kill()
		st.play(s)
		p.playAt(st.sites[1], 8*s)
		p.want(st, 4500*ms)
	})
}

// The relay is still on the standby when it dies, and starts again on the main source.
func TestAnHLSPlayerWhoseRelayRestartsOnTheOtherEncoderGetsNoPictureTwice(t *testing.T) {
	withUnlockedStandby(t, func(st *station) {
		p, edge := newPlayer(), st.sites[2]
		p.playAt(edge, 8*s)
		st.main.deaf = true
		p.playAt(edge, 3*s)
		st.main.hearAgain()
		p.playAt(edge, 7*s)
		edge.kill()
		st.play(s)
		edge.start()
		st.play(500 * ms)
		p.playAt(edge, 8*s)
		p.want(st, 6*s)
	})
}

func TestAnHLSPlayerWhoseRelayRestartsSkipsNothingBesideAnIdleStandby(t *testing.T) {
	withUnlockedStandby(t, func(st *station) {
		p, edge := newPlayer(), st.sites[2]
		p.playAt(edge, health.IdleAfter+8*s)
		edge.kill()
		st.play(5 * s)
		edge.start()
		st.play(500 * ms)
		p.playAt(edge, 8*s)
		p.want(st, 0)
	})
}

// The player's relay has a path to the standby alone, and the next has played the main source all along.
func TestAnHLSPlayerThatMovesBetweenRelaysOnDifferentEncodersGetsNoPictureTwice(t *testing.T) {
	showsIn(t, func() (twice bool) {
		onAir(t, pal, usualStart, func(st *station) {
			st.viewer.excuse(0, time.Hour)
			st.state(media.SeparateEncoders)
			st.backup.kill()
			st.play(2800 * ms)
			st.backup.otherBytes()
			st.backup.startOwnEncoder(fromStart)
			st.play(6 * s)
			st.sites[0].cutOff()
			st.play(6 * s)
			st.sites[0].playlist("video.list.m3u8")
			p := newPlayer()
			p.playAt(st.sites[1], 8*s)
			had := len(p.got["video"])
			p.playAt(st.sites[0], 8*s)
			twice = p.got["video"][had].from < p.got["video"][had-1].to
		})
		return twice
	})
}

func TestANewHLSPlayerAtARelayThatHasRestartedBetweenUnlockedEncodersStartsAtOnce(t *testing.T) {
	withUnlockedStandby(t, func(st *station) {
		edge := st.sites[2]
		st.play(14 * s) // too little for the standby to be idle
		edge.kill()
		edge.start()
		st.play(s)
		asked := st.now()
		list := edge.playlist(regexp.MustCompile(`video\.list[^"\n]*`).FindString(edge.getHLS("index.m3u8").Body.String()))
		if took := st.now() - asked; took > s || len(list.Segments) < 3 {
			st.t.Errorf("after %v it has %d segments", took, len(list.Segments))
		}
	})
}
