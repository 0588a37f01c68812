package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Audience is a set of like viewers. They are numbered region by region, so a
// shard of them can run on a machine in that region.
type Audience struct {
	*scenario.Viewers
	First  int // the ID of its first viewer
	Faults []*Fault

	regions    [][]int // its relays, by region
	fallback   []int
	channels   []int
	popularity []float64 // cumulative; nil deals the channels out in turn
	redraw     float64   // the chance that a channel from the viewer's own region is drawn again
}

// Transport is how a viewer connects.
type Transport uint8

// The transports.
const (
	TLS Transport = iota
	QUIC
	WebSocket
	WebTransport
)

func (t Transport) String() string { return [...]string{"TLS", "QUIC", "WebSocket", "WebTransport"}[t] }

// OverQUIC reports whether t is raw QUIC or WebTransport.
func (t Transport) OverQUIC() bool { return t == QUIC || t == WebTransport }

// Viewer is one viewer, on a connection of its own.
type Viewer struct {
	ID        int
	Audience  *Audience
	Relays    []int // its own, then its fallbacks
	Stock     bool
	Player    string // of HLS, if it has one
	Transport Transport
	Stays     []Stay
}

// Stay is a viewer's time on one channel.
type Stay struct {
	Channel  *Channel
	From, To time.Duration
}

func (p *Plan) addAudiences() error {
	first := 0
	for i := range p.Viewers {
		key := fmt.Sprintf("viewers.%d", i)
		a := &Audience{Viewers: &p.Viewers[i], First: first}
		relays, err := p.relaysNamed(key+".at", a.At)
		if err != nil {
			return err
		}
		for j, r := range relays {
			if j == 0 || p.Relays[r].Region != p.Relays[relays[j-1]].Region {
				a.regions = append(a.regions, nil)
			}
			a.regions[len(a.regions)-1] = append(a.regions[len(a.regions)-1], r)
		}
		if len(a.Fallback) > 0 {
			if a.fallback, err = p.relaysNamed(key+".fallback", a.Fallback); err != nil {
				return err
			}
		}
		if a.channels, err = p.channelsNamed(key+".channels", a.Channels); err != nil {
			return err
		}
		if a.HLS > 0 {
			if err := p.packageChannels(key+".hls", a); err != nil {
				return err
			}
		}
		a.weigh()
		p.setRedraw(a)
		p.Audiences = append(p.Audiences, a)
		first += a.Count
	}
	return nil
}

func (a *Audience) weigh() {
	if a.Zipf == 0 && a.Hot == 0 || len(a.channels) == 1 {
		return
	}
	weights, rest := make([]float64, len(a.channels)), 0.0
	for rank := 1; rank < len(weights); rank++ {
		weights[rank] = math.Pow(float64(rank+1), -a.Zipf)
		rest += weights[rank]
	}
	hot := float64(a.Hot)
	if hot == 0 {
		hot = 1 / (1 + rest)
	}
	sum := hot
	for _, w := range weights {
		sum += w / rest * (1 - hot)
		a.popularity = append(a.popularity, sum)
	}
}

// IsHottest reports whether a channel is the one that most of these viewers watch.
func (a *Audience) IsHottest(c *Channel) bool { return a.popularity != nil && a.channels[0] == c.Index }

// setRedraw finds the least chance of a second draw that puts enough viewers outside.
func (p *Plan) setRedraw(a *Audience) {
	home := make([]float64, len(a.regions))
	for i, region := range a.regions {
		below := 0.0
		for rank, upTo := range a.popularity {
			if !p.Outside(p.Channels[a.channels[rank]], region[0]) {
				home[i] += upTo - below
			}
			below = upTo
		}
	}
	for ; a.redraw < 0.99; a.redraw += 0.01 {
		inside := 0.0
		for _, h := range home {
			inside += h * (1 - a.redraw) / (1 - h*a.redraw) / float64(len(home))
		}
		// The margin keeps the share that is drawn above the one asked for.
		if a.Outside == 0 || 1-inside >= float64(a.Outside)+0.005 {
			return
		}
	}
}

// Viewer returns the i-th viewer of an audience.
func (p *Plan) Viewer(a *Audience, i int) *Viewer {
	v := &Viewer{ID: a.First + i, Audience: a}
	rng := p.random(streamViewer, v.ID)
	switch draw := scenario.Share(rng.Float64()); {
	case draw < a.Stock:
		v.Stock = true
	case draw < a.Stock+a.HLS/2:
		v.Player = cmp.Or(a.Player, scenario.HLSJS)
	case draw < a.Stock+a.HLS:
		v.Player = cmp.Or(a.Player, scenario.Shaka)
	}
	switch draw := scenario.Share(rng.Float64()); {
	case v.Player != "":
	case draw < a.QUIC:
		v.Transport = QUIC
	case draw < a.QUIC+a.WebSocket:
		v.Transport = WebSocket
	case draw < a.QUIC+a.WebSocket+a.WebTransport:
		v.Transport = WebTransport
	}
	if v.Relays = a.relays(i, rng); v.Player != "" && !p.Mesh.Public {
		v.Relays = v.Relays[:1] // nothing steers it
	}
	leave := min(cmp.Or(a.Leave, p.Duration), p.Duration)
	for at := a.Join.Draw(rng); at < leave; at = v.Stays[len(v.Stays)-1].To {
		stay := Stay{p.pickChannel(a, i+len(v.Stays), v.Relays[0], rng), at, leave}
		if a.Change.Max > 0 {
			stay.To = min(at+a.Change.Draw(rng), leave)
		}
		v.Stays = append(v.Stays, stay)
	}
	return v
}

func (a *Audience) relays(i int, rng *rand.Rand) []int {
	region := i * len(a.regions) / a.Count
	near := a.regions[region]
	// Channels dealt in turn go round once for each relay, so all pairs occur.
	turn := i
	if a.popularity == nil {
		turn = (i%len(a.channels) + i/len(a.channels)) % len(near)
	}
	list := []int{near[turn%len(near)]}
	add := func(from []int, most int) {
		start := rng.IntN(len(from))
		for j := 0; j < len(from) && most > 0; j++ {
			if r := from[(start+j)%len(from)]; !slices.Contains(list, r) {
				list = append(list, r)
				most--
			}
		}
	}
	if a.fallback != nil {
		add(a.fallback, 4)
		return list
	}
	add(near, 2)
	if others := len(a.regions) - 1; others > 0 {
		start := rng.IntN(others)
		for j := range 2 {
			add(a.regions[(region+1+(start+j)%others)%len(a.regions)], 1)
		}
	}
	return list
}

func (p *Plan) pickChannel(a *Audience, turn, relay int, rng *rand.Rand) *Channel {
	if a.popularity == nil {
		return p.Channels[a.channels[turn%len(a.channels)]]
	}
	for try := 0; ; try++ {
		rank, _ := slices.BinarySearch(a.popularity, rng.Float64())
		c := p.Channels[a.channels[min(rank, len(a.channels)-1)]]
		if try == 20 || p.Outside(c, relay) || rng.Float64() >= a.redraw {
			return c
		}
	}
}

// Outside reports whether a relay is outside the region of a channel's first source.
func (p *Plan) Outside(c *Channel, relay int) bool {
	return p.Relays[c.Sources[0].Relays[0]].Region != p.Relays[relay].Region
}

// EachViewer yields a shard's part of every audience.
func (p *Plan) EachViewer(shard Shard) func(yield func(*Viewer) bool) {
	return func(yield func(*Viewer) bool) {
		for _, a := range p.Audiences {
			if shard.Audience != "" && shard.Audience != a.Name {
				continue
			}
			from, to := shard.Range(a.Count)
			for i := from; i < to; i++ {
				if !yield(p.Viewer(a, i)) {
					return
				}
			}
		}
	}
}
