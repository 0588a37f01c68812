package record

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// A feed is an encoder, a publisher and a relay. Unlike a source's, its numbers, timestamps and dates can move apart.
type feed struct {
	*source
	t      testing.TB
	seq    uint64
	at     time.Duration // the next group's timestamp
	length time.Duration // of a group, by its timestamps
	slow   float64       // by how much the encoder's clock is

	made   time.Time     // when the next group begins at the encoder
	lag    time.Duration // on the way from there
	edge   time.Duration // the lag that the relay takes for live,
	steady time.Time     // which it raises after 20 s
	sent   []sent
}

// sent is a group that came in time for a viewer with the longest budget.
type sent struct{ made, aired time.Time }

func newFeed(t testing.TB, at, period time.Duration) *feed {
	f := &feed{source: newSource(t, 0), t: t}
	f.period, f.length = period, period
	f.count(at)
	return f
}

func unixTime() time.Duration { return time.Since(unix) }

// count begins anew.
func (f *feed) count(at time.Duration) {
	f.at, f.seq, f.made, f.lag, f.edge = at, uint64(at/f.period), time.Now(), 0, 0
	f.origin = f.made.Add(-at)
}

// stall makes the feed later. A negative one makes it catch up.
func (f *feed) stall(d time.Duration) {
	f.lag, f.steady = f.lag+d, time.Now().Add(d+20*s)
}

// next waits for a group, and returns it for each track, or nil if it is too old for any budget.
func (f *feed) next() map[string]func() *client.Group {
	made, length := f.made, time.Duration(float64(f.length)*(1+f.slow))
	seq, at, serial := f.seq, f.at, len(f.sent)
	f.made, f.seq, f.at = made.Add(length), seq+1, at+f.length
	time.Sleep(time.Until(f.made.Add(f.lag)))
	lag := time.Since(f.made)
	if lag < f.edge || time.Now().After(f.steady) {
		f.edge = lag
	}
	if origin := made.Add(lag - at); !within(origin, f.origin, media.DefaultBudget) {
		f.origin = origin
	}
	born := made.Add(f.edge)
	if time.Since(born) > media.MaxBudget {
		return nil
	}
	f.sent = append(f.sent, sent{made, made.Add(lag)})
	groups := map[string]func() *client.Group{}
	for name, track := range f.tracks {
		frame, err := fmp4.Fragment(1, fmp4.Sample{Track: track, DTS: track.Ticks(at), Duration: uint32(track.Ticks(f.length)), Key: true, Data: binary.BigEndian.AppendUint32([]byte("serial"), uint32(serial))})
		must(f.t, err)
		frame = fmp4.WithInit(fmp4.WithRun(frame, fmp4.Run{ID: 1, Origin: f.origin, Period: f.period, Cues: f.cues}), f.init(f.t, track))
		groups[name] = func() *client.Group {
			return &client.Group{Seq: seq, Frames: []client.Frame{{Payload: frame}}, Source: f.name, Age: time.Since(born)}
		}
	}
	return groups
}

// give hands a group of each track to some recorders, in any order.
func give(groups map[string]func() *client.Group, to ...*rig) {
	for _, r := range to {
		for name, g := range groups {
			if g := g(); g.Age <= media.MaxBudget {
				r.channel.Group(name, g)
			}
		}
	}
}

func (f *feed) send(d time.Duration, to ...*rig) {
	f.play(f.t, 0, to...)
	for range d / f.period {
		give(f.next(), to...)
	}
}

// expectWhole checks that a playlist has some of the feed's groups, each once and in order, and each dated by when it was made or on the air.
func (f *feed) expectWhole(r *rig, items []item, from, to int, slack time.Duration) {
	f.t.Helper()
	for _, it := range items {
		if it.gap || strings.Contains(it.link, "silence=") {
			continue
		}
		_, rest, _ := strings.Cut(r.get(it.link), "serial")
		serial := int(binary.BigEndian.Uint32([]byte(rest)))
		if serial != from {
			f.t.Fatalf("group %d is where %d should be: %+v", serial, from, it)
		}
		if g := f.sent[serial]; it.date.Before(g.made.Add(-slack)) || it.date.After(g.aired.Add(slack)) {
			f.t.Fatalf("group %d was made at %v and aired at %v, but is %+v", serial, g.made, g.aired, it)
		}
		from++
	}
	if from != to {
		f.t.Fatalf("the playlist ends before group %d, and not %d", from, to)
	}
}

func unbroken(t testing.TB, items []item) {
	t.Helper()
	for _, it := range items {
		if it.gap || it.run != items[0].run {
			t.Fatalf("there is a gap or a discontinuity at %+v", it)
		}
	}
}

// A player reloads one playlist, reads it with a parser that is not ours, and holds it to RFC 8216 section 6.2.
type player struct {
	link     string
	last     *playlist.Media
	segments map[int]heard
	cues     map[string]bool
	gaps     int
}

type heard struct {
	uri      string
	duration time.Duration
	date     time.Time
	gap      bool
	part     int
}

func (r *rig) player(track, query string) *player {
	r.t.Helper()
	return &player{link: linkIn(r.get("index.m3u8?"+query), track+".list"), segments: map[int]heard{}, cues: map[string]bool{}}
}

var cueTag = regexp.MustCompile(`#EXT-X-DATERANGE.*`)

func (p *player) reload(r *rig) {
	t := r.t
	t.Helper()
	answer, now := r.ask(p.link), new(playlist.Media)
	text := answer.Body.String()
	if err := now.Unmarshal(answer.Body.Bytes()); err != nil || answer.Code != http.StatusOK {
		t.Fatalf("at %v, %s gives %d: %v\n%s", time.Now(), p.link, answer.Code, err, text)
	}
	part := *now.DiscontinuitySequence
	for i, segment := range now.Segments {
		if segment.Discontinuity {
			part++
		}
		h := heard{segment.URI, segment.Duration, *segment.DateTime, segment.Gap, part}
		if before, known := p.segments[now.MediaSequence+i]; known && before != h {
			t.Fatalf("at %v in %s, %+v became %+v", time.Now(), p.link, before, h)
		} else if !known && h.gap {
			p.gaps++
		}
		if p.segments[now.MediaSequence+i] = h; h.duration.Round(s) > time.Duration(now.TargetDuration)*s {
			t.Fatalf("%+v is longer than the target:\n%s", h, text)
		}
	}
	if last := p.last; last != nil {
		grown := now.MediaSequence + len(now.Segments) - last.MediaSequence - len(last.Segments)
		event := last.PlaylistType != nil
		if now.TargetDuration != last.TargetDuration || now.MediaSequence < last.MediaSequence || grown < 0 || event != (now.PlaylistType != nil) ||
			event && now.MediaSequence != last.MediaSequence || last.Endlist && (!now.Endlist || grown > 0) {
			t.Fatalf("at %v, %s was %+v with %d segments, and is\n%s", time.Now(), p.link, *last, len(last.Segments), text)
		}
	}
	for _, tag := range cueTag.FindAllString(text, -1) {
		p.cues[tag] = true
	}
	p.last = now
}

func pick[T any](random *rand.Rand, of ...T) T { return of[random.IntN(len(of))] }
