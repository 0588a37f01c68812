package record

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/media"
)

// A run is a part of a recording in which the channel's numbers, timestamps and dates go together. It ties them to the
// recording's own numbers, which never go back and are the playlists'. The recorder that first creates a run decides it.
type run struct {
	Index  int           `json:"index"`
	Number media.Seq     `json:"number"` // the recording's, of its first group
	Seq    media.Seq     `json:"seq"`    // the channel's
	Start  time.Duration `json:"start"`  // that group's timestamp
	Period time.Duration `json:"period"`
	Origin time.Time     `json:"origin"` // the date of timestamp 0
	// Agreed says that two clocks did.
	Agreed bool `json:"agreed,omitempty"`
	// Stated is the publisher's origin, in Unix ms.
	Stated *int64 `json:"stated,omitempty"`
	Cause  cause  `json:"cause,omitempty"`
	// Drifts counts the runs so far whose cause is drift, and Steps those of them whose other origin is a discontinuity for browsers.
	Drifts int `json:"drifts,omitempty"`
	Steps  int `json:"steps,omitempty"`
}

// A cause is why a run began. All but drift are discontinuities.
type cause string

const (
	newCount  cause = ""
	drift     cause = "drift"  // the media goes on, but its numbers or its dates have moved from its timestamps
	newFormat cause = "format" // the count goes on
	stall     cause = "stall"  // the timestamps go on, after so long that the next numbers are gaps
)

const (
	// maxSlip is how far a run's dates may be from the recorder's clock.
	maxSlip = 10 * time.Second
	// maxDrift is how many periods a group's timestamp may be from that of its number.
	maxDrift = 3
)

// part counts the discontinuities before the run.
func (r run) part() int { return r.Index - r.Drifts }

func (r run) keepsCount() bool { return r.Cause == drift || r.Cause == newFormat }

func (r run) stated() time.Time {
	if r.Stated == nil {
		return r.Origin
	}
	return time.UnixMilli(*r.Stated)
}

func (r run) numberOf(seq media.Seq) media.Seq { return r.Number + seq - r.Seq }

func (r run) startOf(number media.Seq) time.Duration {
	return r.Start + time.Duration(number-r.Number)*r.Period
}

func (r run) dateOf(number media.Seq) time.Time { return r.Origin.Add(r.startOf(number)) }

func (r run) numberAt(date time.Time) media.Seq {
	return r.Number + media.Seq(max(0, date.Sub(r.dateOf(r.Number))/r.Period))
}

// holds reports whether a timestamp is within so many periods of a number's.
func (r run) holds(number media.Seq, start time.Duration, periods int64) bool {
	off := int64((start-r.Start)/r.Period) - int64(number-r.Number) // first, since the product could overflow
	return max(off, -off) <= periods+1 && (start-r.startOf(number)).Abs() <= time.Duration(periods)*r.Period
}

// runs are in order, and not empty where their methods are called.
type runs []run

func (rs runs) latest() run { return rs[len(rs)-1] }

// of returns the position of a number's run.
func (rs runs) of(number media.Seq) int {
	return max(0, sort.Search(len(rs), func(i int) bool { return rs[i].Number > number })-1)
}

func (rs runs) dateOf(number media.Seq) time.Time { return rs[rs.of(number)].dateOf(number) }

// shown returns when a group begins and ends.
func (rs runs) shown(g group) (from, to time.Time) {
	from = rs[rs.of(g.number)].Origin.Add(g.start + g.delay)
	return from, from.Add(g.duration)
}

// holds reports whether a group is of the count that has its number. The one that shows a drift may come before the run that it begins.
func (rs runs) holds(g group) bool {
	i := rs.of(g.number)
	return rs[i].holds(g.number, g.start, maxDrift) || i+1 < len(rs) && rs[i+1].keepsCount() && rs[i+1].holds(g.number, g.start, maxDrift)
}

// numberAt is true to within maxDrift. It takes the first run that reaches a date, since a clock may have gone back.
func (rs runs) numberAt(date time.Time) media.Seq {
	for i, r := range rs[:len(rs)-1] {
		if n := r.numberAt(date); n < rs[i+1].Number {
			return n
		}
	}
	return rs.latest().numberAt(date)
}

// lastCount returns the last runs, which have one count.
func (rs runs) lastCount() runs {
	first := len(rs) - 1
	for first > 0 && rs[first].keepsCount() {
		first--
	}
	return rs[first:]
}

// runLog is a channel's runs, as last read.
type runLog struct {
	store  store.Store
	folder string

	turn *semaphore.Weighted // a lock, which is held while the store is read
	runs runs
	next int // the first index that is not taken
	read time.Time
	lost time.Time // when one could not be read, if any
}

func newRunLog(s store.Store, channel string) *runLog {
	return &runLog{store: s, folder: path.Join(escape(channel), runsFolder), turn: semaphore.NewWeighted(1)}
}

// current returns the runs as they were at most so long ago.
func (l *runLog) current(ctx context.Context, age time.Duration) (runs, error) {
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.turn.Release(1)
	now := time.Now()
	if now.Sub(l.read) < age {
		return l.runs, nil
	}
	if waited(l.lost) > grace { // it may be back
		l.runs, l.next, l.read, l.lost = nil, 0, time.Time{}, time.Time{}
	}
	// Asking for the next is cheaper than a listing, and enough unless that may have been swept away.
	taken := l.next
	if now.Sub(l.read) > grace {
		items, err := l.store.List(ctx, l.folder)
		if err != nil {
			return nil, err
		}
		if indexes := numbered(items, "", copySuffix); len(indexes) > 0 {
			l.next, taken = max(l.next, indexes[0]), indexes[len(indexes)-1]+1
		}
	}
	for {
		const atOnce = 16
		batch, reads := make([]*run, max(1, min(taken-l.next, atOnce))), errgroup.Group{}
		for i := range batch {
			reads.Go(func() (err error) { batch[i], err = l.get(ctx, l.next+i, l.next+i < taken); return err })
		}
		if err := reads.Wait(); errors.Is(err, fs.ErrNotExist) {
			l.read = now
			return l.runs, nil
		} else if err != nil {
			return nil, err
		}
		l.runs, l.next = slices.Clip(l.runs), l.next+len(batch)
		for _, r := range batch {
			if r == nil {
				l.lost = now
			} else if len(l.runs) == 0 || r.Number >= l.runs.latest().Number {
				l.runs = append(l.runs, *r)
			}
		}
	}
}

// get returns nil for a run that is lost, which keeps its index.
func (l *runLog) get(ctx context.Context, index int, taken bool) (*run, error) {
	for _, key := range []string{l.key(index), l.key(index) + copySuffix} {
		text, err := l.store.Get(ctx, key)
		if lost := errors.Is(err, store.ErrDamaged) || taken && errors.Is(err, fs.ErrNotExist); err != nil && !lost {
			return nil, err
		}
		if r := new(run); json.Unmarshal(text, r) == nil && r.Index == index && r.Period >= media.MinPeriod && r.Period <= media.MaxBudget {
			return r, nil
		}
		if !taken { // a store may fail so for a name that it lacks
			items, err := l.store.List(ctx, l.folder)
			if taken = slices.Contains(numbered(items, "", copySuffix), index); !taken {
				return nil, cmp.Or(err, fs.ErrNotExist)
			}
		}
	}
	return nil, nil
}

// propose adds a run, unless another recorder has added one first. Either way, the caller reads them again. Only one goroutine may propose.
func (l *runLog) propose(ctx context.Context, r run) error {
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	if r.Index, l.read = l.next, time.Now().Add(-fresh); len(l.runs) > 0 {
		before := l.runs.latest()
		if r.Drifts, r.Steps = before.Drifts, before.Steps; r.Cause == drift {
			if r.Drifts++; !r.Origin.Equal(before.Origin) {
				r.Steps++
			}
		}
		// Runs that begin together are one discontinuity, since not every player would count two.
		if lower := l.runs[l.runs.of(max(r.Number, 1)-1)]; before.Number == r.Number {
			r.Steps -= max(0, r.part()+r.Steps-lower.part()-lower.Steps-1)
		}
	}
	return l.create(ctx, r)
}

// restore saves a run again if its file has gone, as when files are removed by age.
func (l *runLog) restore(ctx context.Context, r run) error {
	_, err := l.store.Get(ctx, l.key(r.Index))
	if errors.Is(err, fs.ErrNotExist) {
		return l.create(ctx, r)
	} else if errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}

// create writes a run twice, since hours of groups can't be listed without it.
func (l *runLog) create(ctx context.Context, r run) error {
	text, err := json.Marshal(r)
	if text = append(text, '\n'); err == nil {
		err = l.store.Create(ctx, l.key(r.Index), text)
	}
	if err == nil {
		return l.store.Put(ctx, l.key(r.Index)+copySuffix, text)
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// forget drops the runs that end before a number, and returns their files.
func (l *runLog) forget(ctx context.Context, before media.Seq) (items []store.Item) {
	if l.turn.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.turn.Release(1)
	for ; len(l.runs) > 1 && l.runs[1].Number <= before; l.runs = l.runs[1:] {
		name := strconv.Itoa(l.runs[0].Index)
		items = append(items, store.Item{Name: name + copySuffix}, store.Item{Name: name})
	}
	return items
}

func (l *runLog) key(index int) string { return path.Join(l.folder, strconv.Itoa(index)) }

// numbered returns the names that are a number and one of some suffixes, in order.
func numbered(items []store.Item, suffixes ...string) (numbers []int) {
	for _, item := range items {
		for _, suffix := range suffixes {
			if n, err := strconv.Atoi(strings.TrimSuffix(item.Name, suffix)); err == nil && n >= 0 && strconv.Itoa(n)+suffix == item.Name {
				numbers = append(numbers, n)
			}
		}
	}
	slices.SortFunc(numbers, cmp.Compare)
	return numbers
}
