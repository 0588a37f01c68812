package feed

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// When memory is short, cached groups go in the order of their ranks, the highest first.
// A feed's past groups rank by age, above every current group: one that is being received,
// is the feed's latest, or holds state. Current groups rank by size, so that a hog loses its own first.
const (
	sizeRanks = 32 // one for each power of two
	ageStep   = sweepEvery
	ranks     = sizeRanks + int(media.MaxBudget/ageStep) + 1
)

// Memory bounds the bytes that the tables of one relay cache together. It is safe for concurrent use.
type Memory struct {
	limit   int64
	horizon atomic.Int64

	mu   sync.Mutex
	held map[*Table]*holding
}

// holding is what a table had cached at its last sweep.
type holding struct {
	total  int64
	byRank [ranks]int64 // all zero while memory is plentiful
}

// NewMemory returns a limit of so many bytes.
func NewMemory(limit int64) *Memory {
	m := &Memory{limit: limit, held: map[*Table]*holding{}}
	m.horizon.Store(int64(media.MaxBudget))
	return m
}

// Horizon returns the age past which there is no room for groups. Whoever else keeps
// frames that came from a feed should keep none that are older, but for the latest group.
func (m *Memory) Horizon() time.Duration { return time.Duration(m.horizon.Load()) }

// cutoff is what has to go: every group above a rank, and a share of the bytes at it.
type cutoff struct {
	rank  int
	share float64
}

// scarce takes a table's total, and reports whether ranking its groups is worth the time.
// That starts well below the limit, so that every table has done it when the limit is met.
func (m *Memory) scarce(t *Table, total int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held[t] == nil {
		m.held[t] = &holding{}
	}
	m.held[t].total = total
	var all int64
	for _, h := range m.held {
		all += h.total
	}
	if all > m.limit/2 {
		return true
	}
	clear(m.held[t].byRank[:])
	m.horizon.Store(int64(media.MaxBudget))
	return false
}

// fit takes a table's bytes by rank, and returns the cutoff that brings all tables within the limit.
func (m *Memory) fit(t *Table, byRank *[ranks]int64) cutoff {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held[t].byRank = *byRank
	cut, room := cutoff{rank: ranks}, m.limit
	for rank := range ranks {
		var size int64
		for _, h := range m.held {
			size += h.byRank[rank]
		}
		if room -= size; room < 0 {
			cut = cutoff{rank, float64(-room) / float64(size)}
			break
		}
	}
	m.horizon.Store(int64(min(time.Duration(max(cut.rank-sizeRanks, 0))*ageStep, media.MaxBudget)))
	return cut
}

func (f *Feed) rank(now time.Time, c *Copy) int {
	if c == f.copies[len(f.copies)-1] || f.HoldsState() || !c.Whole && !c.Dead {
		return bits.Len32(uint32(c.Size))
	}
	return sizeRanks + int(min(max(now.Sub(c.Born), 0), media.MaxBudget)/ageStep)
}

// trim drops this table's part of what is over the relay's limit.
func (t *Table) trim(now time.Time) {
	var total int64
	for _, f := range t.feeds {
		total += int64(f.size)
	}
	if t.cfg.Memory == nil || !t.cfg.Memory.scarce(t, total) {
		return
	}
	var byRank [ranks]int64
	for _, f := range t.feeds {
		for _, c := range f.copies {
			byRank[f.rank(now, c)] += int64(c.Size)
		}
	}
	cut := t.cfg.Memory.fit(t, &byRank)
	if cut.rank == ranks {
		return
	}
	owed := int64(cut.share * float64(byRank[cut.rank]))
	for _, f := range t.feeds {
		f.drop(func(c *Copy) bool {
			rank := f.rank(now, c)
			if rank == cut.rank && owed > 0 {
				owed -= int64(c.Size)
				return true
			}
			return rank > cut.rank
		})
	}
}
