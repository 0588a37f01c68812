package record

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Two recorders may get a channel from two encoders that share no clock. Their groups of one number then have other pictures, so
// the recording stays with one encoder. That is the earlier, whose last group the later can follow with no picture twice.
// See journal/bugs/two-recorders-repeat-pictures.md.

// jitter is by how much groups that begin together may come apart.
const jitter = 150 * time.Millisecond

var errRepeats = fmt.Errorf("%w: it has pictures of the last, which another encoder made", errMisplaced)

// yield reports whether another recorder has saved a group's number. If that one had another copy of the group before, it bids
// for the next, and waits until this one is overdue. It then fails with errRepeats if this one would show some pictures again.
// A slate is no rival.
func (c *channel) yield(ctx context.Context, a *arrival) (taken bool, _ error) {
	const patience, every = time.Second, 400 * time.Millisecond
	if !a.ownClock || a.cut {
		return false, nil
	}
	best := func(number media.Seq) (*listed, error) {
		groups, err := c.readTrack(ctx, number, a.track)
		if i := slices.IndexFunc(groups, func(g listed) bool { return g.number == number && !g.damaged && !g.slate }); i >= 0 {
			return &groups[i], nil
		}
		return nil, err
	}
	before, err := best(a.number - 1)
	if before == nil {
		return false, err
	} else if before.sum == a.previous.sum {
		return false, c.handOver(ctx, a)
	}
	// How long after this copy came the other recorder's is due.
	due := before.saved.Add(a.duration).Sub(c.storeDate(a))
	for bid := false; ; bid = true {
		if rival, err := best(a.number); rival != nil || err != nil {
			return rival != nil, err
		} else if before.cut || due > 2*a.duration { // the store has been slow, so its dates say nothing
			return false, nil
		}
		if time.Since(a.came) > due+patience {
			break
		} else if !bid {
			_ = c.putDate(ctx, c.bidKey(a.number, a.track), c.storeDate(a)) // it bids again with the next
		}
		if !sleep(ctx, every) {
			return false, ctx.Err()
		}
	}
	if due > jitter {
		return false, errRepeats
	}
	return false, nil
}

func (c *channel) bidKey(number media.Seq, track string) string {
	return pageKey(c.name, number, escape(track), fmt.Sprint(number, bidSuffix))
}

// handOver cuts from a group what the next one of an earlier encoder may have too, if that one's recorder has bid. The group keeps its
// length: its last picture is held, and its sound falls silent.
func (c *channel) handOver(ctx context.Context, a *arrival) error {
	bid, err := c.getDate(ctx, c.bidKey(a.number-1, a.track))
	overlap := c.storeDate(a).Sub(bid) - max(a.duration, a.came.Sub(a.previous.came)) // either group may have been held up
	if bid.IsZero() || overlap <= jitter || overlap >= a.duration {
		return err
	}
	track := a.head.mp4
	samples, err := fmp4.ParseFragments(a.data, track)
	kept := slices.IndexFunc(samples, func(s fmp4.Sample) bool { return track.Time(s.DTS) > a.start+a.duration-overlap-jitter/2 })
	if err != nil || kept < 1 {
		return nil //nolint:nilerr // it is saved as it came
	}
	for _, s := range slices.Clone(samples[kept:]) {
		if s.Data = s.Silenced(); s.Data != nil {
			samples[kept] = s
			kept++
		} else {
			samples[kept-1].Duration += s.Duration
		}
	}
	if data, err := fmp4.Fragment(1, samples[:kept]...); err == nil {
		for _, subtitle := range fmp4.SubtitlesOf(a.data) {
			data = fmp4.WithSubtitle(data, subtitle)
		}
		a.data, a.size, a.sum, a.cut = data, int64(len(data)), sumOf(data), true
	}
	return nil
}
