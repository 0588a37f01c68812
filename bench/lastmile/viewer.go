package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// crossing is how far apart two streams' goroutines may run without that telling their order.
const crossing = 5 * time.Millisecond

// kind is the viewers that share a transport and a client, and what they saw.
type kind struct {
	scheme, name string
	stock        bool

	mu        sync.Mutex
	down, up  int64
	ages      []time.Duration // of every group finished on the wire
	overtaken int
}

func (k *kind) String() string {
	groups := float64(*viewers) * length.Seconds() / group.Seconds()
	slices.Sort(k.ages)
	inTime, _ := slices.BinarySearch(k.ages, media.DefaultBudget)
	var oldest, median time.Duration
	if n := len(k.ages); n > 0 {
		oldest, median = k.ages[n-1], k.ages[n/2]
	}
	return fmt.Sprintf("%-6s %-8s %22.1f %6.1f | %6d %10d %12d %7.3f %11.3f", k.scheme, k.name, float64(k.down)/groups, float64(k.up)/groups,
		len(k.ages), k.overtaken, len(k.ages)-inTime, oldest.Seconds(), median.Seconds())
}

// recorder returns what one viewer calls for each group that it has seen finished.
func (k *kind) recorder() func(seq uint64) {
	var highest uint64
	var highestAt time.Time
	return func(seq uint64) {
		now := time.Now()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.ages = append(k.ages, now.Sub(time.Unix(0, int64(seq)*int64(*group))))
		if seq > highest {
			highest, highestAt = seq, now
		} else if now.Sub(highestAt) > crossing {
			k.overtaken++
		}
	}
}

// watch plays one viewer to the end of the run.
func (k *kind) watch(ctx context.Context, relay string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &line{addr: relay}
	if k.scheme == "moql" || k.scheme == "https" {
		if err := l.forwardUDP(ctx); err != nil {
			return err
		}
	}
	var start uint64
	if *behind > 0 {
		start = uint64(time.Now().UnixNano()/int64(*group)) - *behind
	}
	subscribe := subscribeWithLibrary
	if k.stock {
		subscribe = subscribeAsStock
	}
	if err := subscribe(ctx, k.scheme+"://"+l.addr, l, start, k.recorder()); err != nil {
		return err
	}
	time.Sleep(*warm)
	down0, up0 := l.packets()
	time.Sleep(*length)
	down, up := l.packets()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.down, k.up = k.down+down-down0, k.up+up-up0
	return nil
}

func subscribeWithLibrary(ctx context.Context, url string, l *line, start uint64, finished func(uint64)) error {
	w, err := client.NewWatcher(client.WatcherConfig{
		Mesh: client.Mesh{Relays: []string{url}, TLS: insecure, Dial: l.dialTCP},
		Trace: func(t client.Trace) {
			if t.Kind == client.TraceGroupFinished {
				finished(t.Seq)
			}
		},
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, w.Close)
	_, err = w.Subscribe(channel, synthetic.Track, client.SubscribeOptions{Start: start})
	return err
}

// subscribeAsStock asks for no notices, and has the stock browser client's windows.
func subscribeAsStock(ctx context.Context, url string, l *line, start uint64, finished func(uint64)) error {
	session, err := (&transport.Dialer{TLS: insecure, NetDial: l.dialTCP, StockWindows: true}).Dial(ctx, url)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { session.Close(0, "") })
	session.Accept(func(stream transport.RecvStream) {
		r := lite.NewReader(stream, lite.V05)
		kind, _ := r.Type()
		header, err := r.GroupHeader()
		if _, cut := io.Copy(io.Discard, stream); kind == lite.StreamGroup && err == nil && cut == nil {
			finished(uint64(header.Seq))
		}
	}, func(transport.Stream) {})
	setup, err := session.OpenUni(ctx)
	if err != nil {
		return err
	}
	if err := setup.WriteFrames(lite.Setup{Role: lite.RoleSubscriber}.Append(nil), nil, true); err != nil {
		return err
	}
	control, err := session.OpenBidi(ctx)
	if err != nil {
		return err
	}
	request := lite.Subscribe{ID: 1, Path: channel, Track: synthetic.Track}
	if start > 0 {
		request.Start = lite.At(media.Seq(start))
	}
	_, err = control.Write(request.Append(nil))
	return err
}
