package wire

import (
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Beat is where the numbers of a source's media had got to at some time. The zero value is none.
type Beat struct {
	Track uint32 // a hash of its name
	Seq   media.Seq
	Born  time.Time
	Step  time.Duration // from one number to the next
	// Shift is what the source adds to its feed's times, if Stated.
	Shift  time.Duration
	Stated bool
	// Rough says that the connection has yet to finish a group. One that began in mid-group is then dated too late.
	Rough bool
}

// Leads returns how much sooner than another's b's source begins a group, if they can be compared.
func (b Beat) Leads(other Beat) (lead time.Duration, known bool) {
	if b.Step <= 0 || other.Step <= 0 || b.Track != other.Track {
		return 0, false
	}
	older := b // only its own step projects it truly
	if other.Born.Before(b.Born) {
		older = other
	}
	d := float64(int64(b.Seq-other.Seq))*float64(older.Step) - float64(b.Born.Sub(other.Born))
	return time.Duration(max(min(d, math.MaxInt64/4), -math.MaxInt64/4)), true
}

func (b *Beat) code(c *coder) {
	number(c, &b.Track, math.MaxUint32)
	number64(c, &b.Seq)
	c.instant(&b.Born)
	c.duration(&b.Step, time.Nanosecond)
	c.duration(&b.Shift, time.Millisecond)
	c.flags(&b.Stated, &b.Rough)
}
