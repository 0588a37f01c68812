package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

type unheard struct{}

func (unheard) Changed()        {}
func (unheard) Heard(time.Time) {}

// localFeed returns a feed of a table of its own, which the test supplies as an ingress would.
func localFeed(now time.Time, memory *feed.Memory, keep time.Duration) (*feed.Table, *feed.Feed) {
	table := feed.NewTable(feed.Config{Name: "i", Memory: memory, Open: func(time.Time, *feed.Feed) {}})
	hold := table.Hold(feed.Track{Channel: "news", Source: "main", Name: "video"}, []string{"i"}, unheard{})
	hold.Want(now, wire.Want{Carry: true, Keep: keep}, 1)
	table.Flush(now)
	return table, hold.Feed
}

func supply(now time.Time, f *feed.Feed, seq media.Seq, frames ...media.Frame) {
	f.Apply(now, wire.Begin{Seq: seq, Life: 1, Born: now})
	for _, data := range frames {
		f.Apply(now, wire.Frame{Tag: wire.Tag(seq), Data: data})
	}
	f.Apply(now, wire.End{Tag: wire.Tag(seq), Frames: len(frames), Born: now})
}

func sized(payload int) media.Frame { return media.AppendFrame(nil, 0, make([]byte, payload)) }

func TestOldestGroupsGoFirstAcrossTables(t *testing.T) {
	now, group := time.Unix(1000, 0), sized(1000)
	memory := feed.NewMemory(int64(15 * len(group)))
	monitors, monitored := localFeed(now, memory, media.MaxBudget)
	ordinaries, ordinary := localFeed(now, memory, media.DefaultBudget)
	for seq := range media.Seq(40) {
		now = now.Add(time.Second)
		supply(now, monitored, seq, group)
		supply(now, ordinary, seq, group)
		ordinaries.Tick(now)
		monitors.Tick(now)
	}
	if kept := ordinary.Copies(); len(kept) != 5 {
		t.Errorf("the ordinary feed has %d groups, want the 5 of its budget", len(kept))
	}
	if kept := monitored.Copies(); len(kept) != 10 || kept[0].Seq != 30 {
		t.Errorf("the monitored feed has %d groups from %d, want the latest 10", len(kept), kept[0].Seq)
	}
	if got := memory.Horizon(); got != 10*time.Second {
		t.Errorf("the horizon is %v, want 10s", got)
	}
}

func TestHogLosesItsCurrentGroupBeforeOthersDo(t *testing.T) {
	now, memory := time.Unix(1000, 0), feed.NewMemory(100_000)
	hogs, hog := localFeed(now, memory, media.DefaultBudget)
	others, other := localFeed(now, memory, media.DefaultBudget)
	supply(now, hog, 1, sized(200_000))
	supply(now, other, 1, sized(1000))
	for range 2 {
		now = now.Add(time.Second)
		others.Tick(now)
		hogs.Tick(now)
	}
	if hog.Copy(1) != nil || other.Copy(1) == nil {
		t.Errorf("the hog has %d groups and the other feed %d, want 0 and 1", len(hog.Copies()), len(other.Copies()))
	}
}

func TestLargestGroupIsKeptWhole(t *testing.T) {
	now := time.Unix(1000, 0)
	_, f := localFeed(now, nil, media.DefaultBudget)
	frames, data := make([]media.Frame, media.MaxGroupFrames), media.AppendFrame(nil, 1<<60, make([]byte, media.MaxGroup/media.MaxGroupFrames))
	for i := range frames {
		frames[i] = data
	}
	if supply(now, f, 1, frames...); !f.Copy(1).Whole {
		t.Error("a group of exactly the limit was dropped")
	}
}

// The cost of a group must not depend on how many are cached.
func BenchmarkGroupAFrame(b *testing.B) {
	for _, keep := range []time.Duration{time.Second, media.MaxBudget} {
		b.Run(fmt.Sprint(keep), func(b *testing.B) {
			now, data := time.Unix(1000, 0), sized(100)
			table, f := localFeed(now, nil, keep)
			for seq := media.Seq(0); b.Loop(); seq++ {
				now = now.Add(20 * time.Millisecond)
				supply(now, f, seq, data)
				table.Tick(now)
			}
		})
	}
}

func TestAnIngressKeepsGroupsAWhileForTheViewersOfARequesterThatHasLeft(t *testing.T) {
	now := time.Unix(1000, 0)
	table, f := localFeed(now, feed.NewMemory(1<<20), media.DefaultBudget)
	long := table.Hold(f.Track(), f.Hops(), unheard{})
	long.Want(now, wire.Want{Keep: 16 * time.Second}, 1)
	table.Flush(now)
	supply(now, f, 1, sized(1))
	long.Release()
	table.Flush(now)
	for _, c := range []struct {
		after time.Duration
		kept  bool
	}{{4500 * time.Millisecond, true}, {5500 * time.Millisecond, false}} {
		table.Tick(now.Add(c.after))
		if kept := f.Copy(1) != nil; kept != c.kept {
			t.Errorf("after %v: kept %v", c.after, kept)
		}
	}
}
