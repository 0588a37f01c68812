package relay

import (
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/format/media"
)

// This file has the engine's side of package port. Each call goes to its channel's shard.

func (e *engine) IsState(track string) bool { return e.router.core.IsState(track) }

func (e *engine) Watch(channel, track string, budget time.Duration, sink contract.Sink) (contract.Demand, error) {
	e.router.keepPace()
	d := &demand{shard: e.shardOf(channel)}
	var err error
	d.do(func(s *core.Shard, now time.Time) { d.watch, err = s.Watch(now, channel, track, budget, sink) })
	if err != nil {
		return nil, err
	}
	return d, nil
}

type demand struct {
	*shard
	watch *core.Watch // nil once closed; guarded by the shard's lock
}

func (d *demand) Set(viewers int, least, budget time.Duration) {
	d.do(func(*core.Shard, time.Time) {
		if d.watch != nil {
			d.watch.Set(viewers, least, budget)
		}
	})
}

func (d *demand) SetShortBudgets(budgets []time.Duration) {
	d.do(func(*core.Shard, time.Time) {
		if d.watch != nil {
			d.watch.SetShortBudgets(budgets)
		}
	})
}

func (d *demand) ResumeAt(seq media.Seq) {
	d.do(func(*core.Shard, time.Time) {
		if d.watch != nil {
			d.watch.ResumeAt(seq)
		}
	})
}

func (d *demand) Close() {
	d.do(func(_ *core.Shard, now time.Time) {
		if d.watch != nil {
			d.watch.Close(now)
			d.watch = nil
		}
	})
}

func (e *engine) Attach(channel, name string, cost uint32, p contract.Puller) (contract.Ingest, error) {
	e.router.keepPace()
	in := &ingest{shard: e.shardOf(channel)}
	var err error
	in.do(func(s *core.Shard, now time.Time) { in.source, err = s.Sources.Attach(now, channel, name, cost, p) })
	if err != nil {
		return nil, err
	}
	return in, nil
}

type ingest struct {
	*shard
	source *ingress.Source
}

func (in *ingest) Declare(track string, d media.Declaration) {
	in.do(func(*core.Shard, time.Time) { in.source.Declare(track, d) })
}

func (in *ingest) Born(track string, seq media.Seq, born time.Time, cover time.Duration) {
	in.do(func(*core.Shard, time.Time) {
		in.source.Born(track, seq, born)
		in.source.Covers(track, seq, cover)
	})
}

func (in *ingest) Info(track string, info media.Info) {
	in.do(func(*core.Shard, time.Time) { in.source.Info(track, info) })
}

func (in *ingest) HoldsEvents(track string) (events bool) {
	in.do(func(*core.Shard, time.Time) { events = in.source.HoldsEvents(track) })
	return events
}

func (in *ingest) Begin(track string, seq media.Seq) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.Begin(now, track, seq) })
}

func (in *ingest) Frame(track string, seq media.Seq, f media.Frame) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.Frame(now, track, seq, f) })
}

func (in *ingest) Holding(track string, seq media.Seq, reach time.Duration) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.Holding(now, track, seq, reach) })
}

func (in *ingest) End(track string, seq media.Seq) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.End(now, track, seq) })
}

func (in *ingest) Abort(track string, seq media.Seq) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.Abort(now, track, seq) })
}

func (in *ingest) TrackOver(track string, clean bool) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.TrackOver(now, track, clean) })
}

func (in *ingest) Leave(clean bool) {
	in.do(func(_ *core.Shard, now time.Time) { in.source.Leave(now, clean) })
}
