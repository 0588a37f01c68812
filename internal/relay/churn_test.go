package relay

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	churnPeriod = 500 * time.Millisecond
	churnFrames = 10
)

var churnFor = flag.Duration("churn", 6*time.Second, "how long TestChurn's storm lasts")

type churnPuller struct{ pulls [2]atomic.Int32 }

var churnTracks = [2]string{"video", "audio"}

func (p *churnPuller) Pull(track string) {
	for i, name := range churnTracks {
		if name == track {
			p.pulls[i].Add(1)
		}
	}
}
func (*churnPuller) Release(string) {}
func (*churnPuller) Replaced()      {}

func churnPlay(ctx context.Context, r *Relay, channel, name string, cost uint32, start time.Time, big bool) {
	p, life := new(churnPuller), rand.Uint32()
	in := must(r.engine.Attach(channel, name, cost, p))
	defer in.Leave(false)
	const step = churnPeriod / churnFrames
	var seen [2]int32
	var sent [2]int
	for _, track := range churnTracks {
		in.Declare(track, media.Declaration{Period: churnPeriod, Whole: true})
	}
	for ctx.Err() == nil {
		k := int(time.Since(start)/step) + 1
		time.Sleep(time.Until(start.Add(time.Duration(k) * step)))
		for i, track := range churnTracks {
			if n := p.pulls[i].Load(); n == 0 {
				continue
			} else if n != seen[i] {
				seen[i], sent[i] = n, k-k%churnFrames
				in.Info(track, media.Info{Timescale: uint64(time.Second / step)})
			}
			for ; sent[i] <= k; sent[i]++ {
				seq, index, delta := media.Seq(sent[i]/churnFrames), sent[i]%churnFrames, int64(1)
				if index == 0 {
					in.Begin(track, seq)
					in.Born(track, seq, start.Add(time.Duration(sent[i])*step), 0)
					delta = int64(sent[i])
				}
				payload := fmt.Appendf(nil, "%s %s %s %d %d|%d|", channel, track, name, life, seq, index)
				if size := rand.N(200); big && i == 0 && rand.N(12) == 0 {
					payload = append(payload, make([]byte, size*200)...)
				}
				if in.Frame(track, seq, media.AppendFrame(nil, delta, payload)); index == churnFrames-1 {
					in.End(track, seq)
				}
			}
		}
	}
}

type churnSink struct {
	t              *testing.T
	channel, track string
	open           bool
	seq, last      media.Seq
	frames         []media.Frame
	at             atomic.Int64
	total          *atomic.Int64
	closed         atomic.Bool
}

func (s *churnSink) Info(media.Info) {}
func (s *churnSink) Lapsed(bool)     {}
func (s *churnSink) Failover()       {}
func (s *churnSink) Cut()            { s.open = false }
func (s *churnSink) Open(seq media.Seq, _ time.Time) {
	if s.open || s.closed.Load() {
		s.t.Errorf("%s: Open out of turn", s.channel)
	}
	s.open, s.seq, s.frames = true, seq, nil
}

func (s *churnSink) Append(f media.Frame) {
	_, payload, _ := f.Split()
	if parts := bytes.SplitN(payload, []byte("|"), 3); !s.open || string(parts[1]) != fmt.Sprint(len(s.frames)) {
		s.t.Errorf("%s: frame %d is %.60q", s.channel, len(s.frames), payload)
	}
	s.frames = append(s.frames, f)
}

func (s *churnSink) Signal(c contract.Condition, detail string) {
	if c == contract.Ended {
		s.t.Errorf("%s: condition %d: %s", s.channel, c, detail)
	}
}

func (s *churnSink) Deliver(g *media.Group) {
	if !s.open || g.Seq != s.seq || g.Seq <= s.last && s.last != 0 || len(g.Frames) != churnFrames || len(s.frames) != churnFrames {
		s.t.Errorf("%s: group %d after %d has %d frames, %d appended", s.channel, g.Seq, s.last, len(g.Frames), len(s.frames))
		return
	}
	var head []byte
	for i, f := range g.Frames {
		_, payload, _ := f.Split()
		its, _, _ := bytes.Cut(payload, []byte("|"))
		if i == 0 {
			head = its
		}
		if !bytes.Equal(f, s.frames[i]) || !bytes.Equal(its, head) || !bytes.HasPrefix(its, []byte(s.channel+" "+s.track+" "+g.Source)) || !bytes.HasSuffix(its, fmt.Append(nil, " ", g.Seq)) {
			s.t.Errorf("%s/%s: frame %d of group %d is %.60q", s.channel, s.track, i, g.Seq, payload)
		}
	}
	s.open, s.last = false, g.Seq
	s.at.Store(time.Now().UnixNano())
	s.total.Add(1)
}

// Links, sources and viewers all come and go at once, on relays with different numbers of shards.
// Every group must have its own frames, every track must come back, and nothing may be left afterwards.
func TestChurn(t *testing.T) {
	const channels = 8
	log := new(logBuffer)
	relays, lists := map[string]*Relay{}, map[string][]link.Peer{}
	var names []string
	for i, spec := range []string{"in1", "in2 in1", "mid1 in1 in2", "mid2 in1 in2 mid1", "edge1 mid1 mid2", "edge2 mid1 mid2 edge1"} {
		words := strings.Fields(spec)
		cfg := Config{Name: words[0], Listen: "127.0.0.1:0", Dev: true, Auth: auth.Dev(words[0]), Log: slog.New(slog.NewTextHandler(log, nil)), shards: 1 + i}
		for _, p := range words[1:] {
			cfg.Peers = append(cfg.Peers, link.Peer{Addr: relays[p].Addr().String(), Cost: 1})
		}
		r := must(Start(cfg))
		t.Cleanup(func() { _ = r.Close() })
		relays[words[0]], lists[words[0]], names = r, cfg.Peers, append(names, words[0])
	}
	all, stop := context.WithCancel(t.Context())
	defer stop()
	storm, calm := context.WithTimeout(all, *churnFor)
	defer calm()
	// spell ends at random while the storm lasts.
	spell := func(longest time.Duration) context.Context {
		if storm.Err() != nil {
			return all
		}
		ctx, cancel := context.WithTimeout(storm, rand.N(longest))
		t.Cleanup(cancel)
		return ctx
	}
	var tasks sync.WaitGroup
	var total atomic.Int64
	var latest sync.Map
	start := time.Now()
	for i := range channels {
		channel := fmt.Sprint("tv/", i)
		for cost, name := range []string{"main", "backup"} {
			tasks.Go(func() {
				for all.Err() == nil {
					churnPlay(spell(*churnFor), relays[names[rand.N(3)]], channel, name, uint32(cost*100), start, i%2 == 0)
					time.Sleep(rand.N(time.Second) * time.Duration(rand.N(2)))
				}
			})
		}
		for _, edge := range []string{"edge1", "edge2", "mid2"} {
			for _, track := range churnTracks {
				tasks.Go(func() {
					for all.Err() == nil {
						s := &churnSink{t: t, channel: channel, track: track, total: &total}
						d := must(relays[edge].engine.Watch(channel, track, time.Second+rand.N(8*time.Second), s))
						latest.Store(edge+" "+channel+" "+track, s)
						<-spell(2 * time.Second).Done()
						d.Set(2, 2*time.Second, 2*time.Second+rand.N(8*time.Second))
						<-spell(4 * time.Second).Done()
						d.Close()
						s.closed.Store(true)
					}
				})
			}
		}
	}
	for storm.Err() == nil {
		name := names[rand.N(len(names))]
		r := relays[name]
		switch rand.N(4) {
		case 0:
			for i := range lists[name] {
				lists[name][i].Cost = rand.N[uint32](5)
			}
			r.SetPeers(lists[name])
		case 1:
			r.Routes("")
			r.Tracks()
			r.Counters()
			r.Topology()
		default:
			r.links.Fail(names[rand.N(len(names))], errors.New("cut"))
		}
		time.Sleep(rand.N(200 * time.Millisecond))
	}
	calmed := time.Now().Add(time.Second).UnixNano()
	settles := func(fault func() string) {
		for limit := time.Now().Add(2 * time.Minute); fault() != ""; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Error(fault())
				return
			}
		}
	}
	settles(func() (fault string) {
		for key, s := range latest.Range {
			if s.(*churnSink).at.Load() < calmed {
				return fmt.Sprint(key, " is still dark")
			}
		}
		return ""
	})
	stop()
	tasks.Wait()
	t.Logf("%d groups, %d links lost", total.Load(), strings.Count(log.String(), "link down"))
	settles(func() string {
		for name, r := range relays {
			if routes := r.Routes(""); len(routes) > 0 {
				return fmt.Sprint(name, " keeps routes ", routes)
			}
			for _, s := range r.engine.shards {
				left := readShard(s, func(c *core.Shard) [3]int { return [3]int{len(c.Feeds.Feeds()), len(c.Watches()), c.Sources.Len()} })
				if left != [3]int{} {
					return fmt.Sprint(name, " keeps feeds, tracks and sources: ", left)
				}
			}
		}
		return ""
	})
}
