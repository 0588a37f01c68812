package hls

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

var mediaLinks = regexp.MustCompile(`\w+\.[\w-]+\.(m4s|mp4)`)

// player reloads its playlists, and checks that no URL ever names other bytes.
type player struct {
	lists []string
	seen  map[string]string
}

func (r *relay) newPlayer(t *testing.T, seen map[string]string) player {
	t.Helper()
	video := r.join(t)
	return player{[]string{video, strings.Replace(video, "video", "audio", 1)}, seen}
}

// reload fetches the playlists and all that they list, and returns them.
func (p player) reload(t *testing.T, r *relay) (playlists string) {
	t.Helper()
	for _, list := range p.lists {
		text := r.get(list).Body.String()
		playlists += text
		for _, link := range mediaLinks.FindAllString(text, -1) {
			w := r.get(link)
			expect(t, w, http.StatusOK)
			if before, ok := p.seen[link]; ok && before != w.Body.String() {
				t.Fatalf("%s has changed", link)
			}
			p.seen[link] = w.Body.String()
		}
	}
	return playlists
}

func TestPlayersWhoJoinAfterADiscontinuityGetTheSamePlaylistsFromEveryRelay(t *testing.T) {
	for name, change := range discontinuities {
		t.Run(name, func(t *testing.T) {
			watched(t, func(t *testing.T, witness *relay) {
				seen, cold := map[string]string{}, newRelay()
				cold.catalog = witness.catalog
				old := witness.newPlayer(t, seen)
				was, seq := witness.position(old.lists[0]), change(witness)
				advance := func(groups int) {
					for range groups {
						witness.run(seq, seq, "video", "audio")
						cold.send(seq, time.Duration(seq)*period, period, "video", "audio")
						seq++
						old.reload(t, witness)
						now := witness.position(old.lists[0])
						if now[0] < was[0] || now[0] > was[0]+1 {
							t.Fatalf("the old player's numbers went from %v to %v", was, now)
						}
						was = now
					}
				}
				advance(int(idleAfter/period) + 2)

				// This stand-in for the edge has no past to offer, so the indexes wait for groups.
				joined := make(chan player)
				for _, r := range []*relay{witness, cold} {
					go func() { joined <- r.newPlayer(t, seen) }()
				}
				advance(runUp + 1)
				players := []player{<-joined, <-joined}
				for range 3 {
					advance(1)
					for _, p := range players {
						equal(t, p.reload(t, witness), p.reload(t, cold))
					}
				}

				// The old count goes with its last player.
				for range idleAfter/period + 2 {
					witness.run(seq, seq, "video", "audio")
					seq++
					players[0].reload(t, witness)
				}
				equal(t, witness.tapped(), 3)
			})
		})
	}
}

func TestARelayKeepsOnlySoManyCountsOfAChannel(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		var lists []string
		for range maxCounts + 2 {
			lists = append(lists, r.join(t))
			r.signal(port.Renumbered)
			r.signal(port.Flowing)
			for seq := range media.Seq(idleAfter/period) + 2 {
				play(seq, seq, "a", r)
				for _, list := range lists {
					equal(t, r.position(list)[0] < numberLeap, true)
				}
			}
		}
		equal(t, len(r.table.channels["news/one"]), maxCounts)
	})
}

// After a discontinuity, a new player would get a count of its own if the channel still had a source.
func TestTheLastFilesOfAChannelAreKeptWhilePlayersAsk(t *testing.T) {
	for _, renumbered := range []bool{false, true} {
		watched(t, func(t *testing.T, r *relay) {
			p := r.newPlayer(t, map[string]string{})
			if renumbered {
				r.signal(port.Renumbered)
				r.signal(port.Flowing)
				r.run(0, 3, "video", "audio")
			}
			r.signal(port.Ended)
			r.gone = true
			last := p.reload(t, r)
			equal(t, strings.Count(last, "#EXT-X-ENDLIST"), 2)
			for range 3 {
				time.Sleep(idleAfter - time.Second)
				equal(t, p.reload(t, r), last)
				expect(t, r.get(indexFile), http.StatusOK)
			}
			time.Sleep(idleAfter + 2*time.Second)
			equal(t, r.tapped(), 0)
			expect(t, r.get(p.lists[0]), http.StatusServiceUnavailable)
		})
	}
}
