package hls

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

var seeds = flag.Uint64("seeds", 24, "of the sweep of relays with different pasts")

// sent is a group of one track.
type sent struct {
	track string
	group *media.Group
	falls bool // its number is below the last
}

// mesh is a publisher, a relay that has had its players all along, and one to which things happen.
type mesh struct {
	t             *testing.T
	steady, other *relay
	next          media.Seq
	falls         bool
	log           []sent
	paused        bool
	had           int // how much of the log the other relay has been given
	lists         []string
	audits        map[string]*auditor // of the steady relay
}

// restarted is an edge whose taps begin with the recent past of the mesh.
type restarted struct {
	*relay
	mesh *mesh
}

func (r restarted) Tap(channel, track string, budget time.Duration, deliver func(*media.Group), signal func(contract.Condition, string)) (func(), error) {
	var recent []*media.Group
	for _, s := range r.mesh.log[:r.mesh.had] {
		if s.falls {
			recent = nil
		}
		if s.track == track && time.Since(s.group.Born) <= budget {
			recent = append(recent, s.group)
		}
	}
	for _, g := range recent {
		deliver(g)
	}
	return r.relay.Tap(channel, track, budget, deliver, signal)
}

func (m *mesh) restart() {
	m.other, m.had = newRelay(), len(m.log)
	m.other.table.edge = restarted{m.other, m}
}

func (s sent) to(r *relay) {
	if s.falls {
		r.restart(r.stated)
	}
	r.deliverTo(s.track, s.group)
}

// pass publishes so many groups of some tracks.
func (m *mesh) pass(groups int, tracks ...string) {
	for run := m.steady.stated; groups > 0; groups-- {
		time.Sleep(time.Until(run.Origin.Add(time.Duration(m.next+1) * run.Period)))
		for _, track := range tracks {
			start := time.Duration(m.next) * run.Period
			s := sent{track, m.steady.group(track, m.next, start, run.Period), m.falls}
			s.group.Born = run.Origin.Add(start)
			m.log, m.falls = append(m.log, s), false
			s.to(m.steady)
		}
		m.next++
		if !m.paused {
			m.catchUp()
		}
		for _, list := range m.lists {
			m.audits[list].check(m.t, m.steady, "")
		}
	}
}

func (m *mesh) catchUp() {
	for ; m.had < len(m.log); m.had++ {
		m.log[m.had].to(m.other)
	}
}

func (m *mesh) join(r *relay) {
	for _, list := range r.lists(m.t) {
		if m.audits[list] == nil {
			m.lists = append(m.lists, list)
			m.audits[list] = &auditor{list: list, entries: map[int]string{}, bodies: map[string]string{}}
		}
	}
}

// linksOf returns a live playlist's segments by number, with no link for a gap, and the last number.
func linksOf(t *testing.T, r *relay, list string) (links map[int]string, last int) {
	w := r.get(list)
	expect(t, w, http.StatusOK)
	links, gap := map[int]string{}, false
	for line := range strings.FieldsSeq(w.Body.String()) {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			last = must(strconv.Atoi(value)) - 1
		case tag == "#EXT-X-GAP":
			gap = true
		case tag == "#EXT-X-ENDLIST":
			t.Fatalf("%s has ended", list)
		case tag[0] != '#':
			if last++; !gap {
				links[last] = line
			}
			gap = false
		}
	}
	return links, last
}

// compare moves each player to the other relay, with the newest two segments yet to fetch.
func (m *mesh) compare() {
	for _, list := range m.lists {
		here, last := linksOf(m.t, m.steady, list)
		there, otherLast := linksOf(m.t, m.other, list)
		if last != otherLast || here[last] == "" {
			m.t.Fatalf("%s is %v at one relay, and %v at the other", list, here, there)
		}
		for _, number := range []int{last - 1, last} {
			link := here[number]
			if link != there[number] {
				m.t.Fatalf("%s is %v at one relay, and %v at the other", list, here, there)
			}
			w := m.other.get(link)
			expect(m.t, w, http.StatusOK)
			a, b := must(fmp4.ParseFragments(m.steady.get(link).Body.Bytes(), testTrack)), must(fmp4.ParseFragments(w.Body.Bytes(), testTrack))
			const silentFrame = 1024 * time.Second / 48000
			if (a[0].PTS()-b[0].PTS()).Abs() > silentFrame || (a[len(a)-1].PTS()-b[len(b)-1].PTS()).Abs() > silentFrame || string(a[0].Data) != string(b[0].Data) {
				m.t.Fatalf("%s is from %v at one relay, and from %v at the other", link, a[0].PTS(), b[0].PTS())
			}
		}
	}
}

func TestRelaysAgreeWhateverTheirPasts(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { sweep(t, rand.New(rand.NewPCG(seed, 2))) })
		})
	}
}

// Its timestamps are so small that two periods use one number within a playlist's time.
func TestTwoPeriodsNeverShareASegmentsURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { sweep(t, rand.New(rand.NewPCG(326, 2))) })
}

func sweep(t *testing.T, random *rand.Rand) {
	first := []media.Seq{30, 25_000, 400_000_000}[random.IntN(3)] + media.Seq(random.IntN(100))
	m := &mesh{t: t, steady: carrying("main", runFrom(1, first)), next: first, audits: map[string]*auditor{}}
	lasting := func(seconds int) int { return int(time.Duration(seconds)*time.Second/m.steady.stated.Period) + 1 }
	m.restart()
	m.pass(6, "video", "audio")
	m.join(m.steady)
	for range 8 {
		kind := random.IntN(5)
		t.Log(kind, m.next, m.steady.stated.Period)
		switch kind {
		case 0:
			m.restart()
		case 1: // a player's request is read before the links are
			m.paused = true
			m.pass(lasting(random.IntN(10)), "video", "audio")
			m.paused, m.other.woke = false, time.Now()
			go m.other.get(m.lists[0])
			synctest.Wait()
			m.catchUp()
		case 2: // the publisher starts again
			run := &m.steady.stated
			was, at := m.next, time.Duration(m.next)*run.Period+time.Duration(random.IntN(8))*time.Second
			run.ID, run.Period = run.ID+1, time.Duration([]int{1000, 1900, 2000, 3000}[random.IntN(4)])*time.Millisecond
			m.next = media.Seq(at/run.Period) + 1
			m.falls = m.next < was
			m.pass(lasting(10), "video", "audio")
		case 3:
			m.pass(lasting(4+random.IntN(12)), "video")
			m.pass(1, "video", "audio")
		case 4:
			m.pass(3, "video", "audio")
			m.join([]*relay{m.steady, m.other}[random.IntN(2)])
		}
		if kind > 1 && random.IntN(2) == 0 {
			m.restart()
		}
		if random.IntN(2) == 0 { // the sound's past comes before the picture's
			m.other.get("audio.init.mp4")
		}
		m.compare()
	}
}
