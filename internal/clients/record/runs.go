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
	"sync"
	"time"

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
	// Agreed says that the publisher's clock and the recorder's did.
	Agreed bool `json:"agreed,omitempty"`
}

const (
	// maxSlip is how far a run's dates may be from the recorder's clock.
	maxSlip = 10 * time.Second
	// maxDrift is how many periods a group's timestamp may be from that of its number.
	maxDrift = 3
)

func (r run) startOf(number media.Seq) time.Duration {
	return r.Start + time.Duration(number-r.Number)*r.Period
}

func (r run) dateOf(number media.Seq) time.Time { return r.Origin.Add(r.startOf(number)) }

func (r run) numberAt(date time.Time) media.Seq {
	return r.Number + media.Seq(max(0, date.Sub(r.dateOf(r.Number))/r.Period))
}

func (r run) holds(number media.Seq, start time.Duration) bool {
	return (start - r.startOf(number)).Abs() <= maxDrift*r.Period
}

// runs are in order, and not empty where their methods are called.
type runs []run

// of returns the position of a number's run.
func (rs runs) of(number media.Seq) int {
	return max(0, sort.Search(len(rs), func(i int) bool { return rs[i].Number > number })-1)
}

func (rs runs) dateOf(number media.Seq) time.Time { return rs[rs.of(number)].dateOf(number) }

// numberAt is true to within maxDrift. It takes the first run that reaches a date, since a clock may have gone back.
func (rs runs) numberAt(date time.Time) media.Seq {
	for i, r := range rs[:len(rs)-1] {
		if n := r.numberAt(date); n < rs[i+1].Number {
			return n
		}
	}
	return rs[len(rs)-1].numberAt(date)
}

// runLog is a channel's runs, as last read.
type runLog struct {
	store  store.Store
	folder string

	mu   sync.Mutex
	runs runs
	next int // the first index that is not taken
	read time.Time
}

// current returns the runs as they were at most so long ago.
func (l *runLog) current(ctx context.Context, age time.Duration) (runs, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.read) < age {
		return l.runs, nil
	}
	// Asking for the next is cheaper than a listing, and enough unless that may have been swept away.
	last := l.next
	if now.Sub(l.read) > grace {
		items, err := l.store.List(ctx, l.folder)
		if err != nil {
			return nil, err
		}
		if indexes := numbered(items); len(indexes) > 0 {
			l.next, last = max(l.next, indexes[0]), indexes[len(indexes)-1]
		}
	}
	for ; ; l.next++ {
		text, err := l.store.Get(ctx, l.key(l.next))
		if missing := errors.Is(err, fs.ErrNotExist); missing && l.next >= last {
			l.read = now
			return l.runs, nil
		} else if err != nil && !missing {
			return nil, err
		}
		// One that is damaged keeps its index, and its groups show as a gap.
		var r run
		if json.Unmarshal(text, &r) == nil && r.Period >= media.MinPeriod && (len(l.runs) == 0 || r.Number >= l.runs[len(l.runs)-1].Number) {
			l.runs = append(slices.Clip(l.runs), r)
		}
	}
}

// propose adds a run, unless there are others than known by now. Either way, the caller reads them again.
func (l *runLog) propose(ctx context.Context, known runs, r run) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.runs) > 0 && (len(known) == 0 || known[len(known)-1].Index != l.runs[len(l.runs)-1].Index) {
		return nil
	}
	r.Index, l.read = l.next, time.Time{}
	text, err := json.Marshal(r)
	if err == nil {
		err = l.store.Create(ctx, l.key(r.Index), append(text, '\n'))
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// forget removes the runs that end before a number.
func (l *runLog) forget(ctx context.Context, before media.Seq) error {
	l.mu.Lock()
	var items []store.Item
	for ; len(l.runs) > 1 && l.runs[1].Number <= before; l.runs = l.runs[1:] {
		items = append(items, store.Item{Name: strconv.Itoa(l.runs[0].Index)})
	}
	l.mu.Unlock()
	return l.store.Remove(ctx, l.folder, items)
}

func (l *runLog) key(index int) string { return path.Join(l.folder, strconv.Itoa(index)) }

// numbered returns the names that are numbers, in order.
func numbered(items []store.Item) (numbers []int) {
	for _, item := range items {
		if n, err := strconv.Atoi(item.Name); err == nil && n >= 0 && strconv.Itoa(n) == item.Name {
			numbers = append(numbers, n)
		}
	}
	slices.SortFunc(numbers, cmp.Compare)
	return numbers
}
