package relay

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	massPeriod = 2 * time.Second
	massFrames = 10
	massStep   = massPeriod / massFrames
)

// BenchmarkMassDeath kills the active sources of 8,000 channels at once, and reports the latest that a
// group then is, for those channels and for 200 others on the same relays and links. The four relays
// run in this process, and sources and viewers use their engines with no sessions, whose
// teardown would take longer than all that is measured here. Run it with -benchtime 1x.
func BenchmarkMassDeath(b *testing.B) {
	const victims, bystanders = 8000, 200
	relay := func(name string, peers ...*Relay) *Relay {
		cfg := Config{Name: name, Listen: "127.0.0.1:0", Dev: true, Auth: auth.Dev(name), Log: slog.New(slog.DiscardHandler)}
		for _, p := range peers {
			cfg.Peers = append(cfg.Peers, link.Peer{Addr: p.Addr().String(), Cost: 1})
		}
		r, err := Start(cfg)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = r.Close() })
		return r
	}
	main, standby := relay("main"), relay("standby")
	edge := relay("edge", relay("gateway", main, standby))
	ctx, stop := context.WithCancel(b.Context())
	doomed, kill := context.WithCancel(ctx)
	var sources sync.WaitGroup
	defer sources.Wait()
	defer stop()
	defer kill()

	began, viewers := time.Now(), make([]*timedSink, victims+bystanders)
	for i := range viewers {
		channel, life, phase := fmt.Sprint("tv/", i), doomed, massPeriod*time.Duration(i)/victims
		if i >= victims {
			life, phase = ctx, massPeriod*time.Duration(i-victims)/bystanders
		}
		viewers[i] = &timedSink{start: began.Add(phase)}
		sources.Go(func() { play(life, main, channel, "main", 0, viewers[i].start) })
		sources.Go(func() { play(ctx, standby, channel, "standby", 100, viewers[i].start) })
	}
	time.Sleep(massPeriod)
	for i, v := range viewers {
		if _, err := edge.engine.Watch(fmt.Sprint("tv/", i), "video", media.DefaultBudget, v); err != nil {
			b.Fatal(err)
		}
	}
	worst := func(viewers []*timedSink) (ms []float64) {
		for _, v := range viewers {
			ms = append(ms, time.Duration(v.worst.Swap(0)).Seconds()*1000)
		}
		slices.Sort(ms)
		return ms
	}
	time.Sleep(5 * massPeriod)
	worst(viewers)
	time.Sleep(massPeriod)
	b.ReportMetric(slices.Max(worst(viewers)), "calm-max-ms")
	kill()
	time.Sleep(2 * massPeriod)
	b.ReportMetric(slices.Max(worst(viewers[victims:])), "bystander-max-ms")
	b.ReportMetric(worst(viewers[:victims])[victims*99/100], "victim-p99-ms")
	for i, v := range viewers {
		if v.skipped.Load() || time.Since(v.end(media.Seq(v.last.Load()))) > massPeriod+time.Second {
			b.Fatalf("channel %d skipped or stopped", i)
		}
	}
}

// puller says whether a source's picture is wanted. It leaves other names unanswered.
type puller struct{ wanted atomic.Bool }

func (p *puller) Pull(track string) {
	if track == "video" {
		p.wanted.Store(true)
	}
}

func (*puller) Release(string) {}
func (*puller) Replaced()      {}

// play is a source whose frame k is due k steps after start, until ctx ends and it dies.
func play(ctx context.Context, r *Relay, channel, name string, cost uint32, start time.Time) {
	p := new(puller)
	in, err := r.engine.Attach(channel, name, cost, p)
	if err != nil {
		panic(err)
	}
	defer in.Leave(false)
	timer, sent := time.NewTimer(0), -1
	for k := 0; ; k++ {
		timer.Reset(time.Until(start.Add(time.Duration(k) * massStep)))
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if !p.wanted.Load() {
			continue
		}
		if sent < 0 {
			in.Info("video", media.Info{Timescale: uint64(time.Second / massStep)})
			sent = k - k%massFrames
		}
		for ; sent <= k; sent++ {
			seq, delta := media.Seq(sent/massFrames), int64(1)
			if sent%massFrames == 0 {
				in.Begin("video", seq)
				delta = int64(sent)
			}
			in.Frame("video", seq, media.AppendFrame(nil, delta, make([]byte, 400)))
			if (sent+1)%massFrames == 0 {
				in.End("video", seq)
			}
		}
	}
}

// timedSink notes how late groups are.
type timedSink struct {
	start       time.Time
	worst, last atomic.Int64
	skipped     atomic.Bool
}

func (s *timedSink) end(seq media.Seq) time.Time {
	return s.start.Add(time.Duration(seq+1)*massPeriod - massStep)
}

func (s *timedSink) Deliver(g *media.Group) {
	if last := s.last.Swap(int64(g.Seq)); last != 0 && int64(g.Seq) != last+1 {
		s.skipped.Store(true)
	}
	s.worst.Store(max(s.worst.Load(), int64(time.Since(s.end(g.Seq)))))
}

func (*timedSink) Info(media.Info)                   {}
func (*timedSink) Open(media.Seq, time.Time)         {}
func (*timedSink) Append(media.Frame)                {}
func (*timedSink) Cut()                              {}
func (*timedSink) Lapsed(bool)                       {}
func (*timedSink) Failover()                         {}
func (*timedSink) Signal(contract.Condition, string) {}
