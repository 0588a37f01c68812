package grouping

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Each group says whether its source shares a clock with its partner. Between two that don't, edges and libraries pass over
// what might repeat. The line-up may state it, and otherwise the source goes by evidence. See journal/two-encoders.md.

// gstreamerStart is the timestamp from which GStreamer's mpegtsmux counts.
const gstreamerStart = time.Hour

// recentKeys is enough to hold one that begins a group, whatever the scene cuts.
const recentKeys = 16

// kinship is what a source has found out about its partner's encoder. It stands while no partner is on the air.
type kinship struct {
	stated   media.Encoders
	ownClock bool
	met      media.Opening // the partner's
	later    bool          // that one counts from another start, though its times are near
	pair     [2]media.Rank // this source's and the partner's
	paired   time.Time     // when either last changed
}

// forgivenAfter is how long after lateness begins a group may be the first to leave it out.
const forgivenAfter = 24 * time.Second

// lateSince returns how much of a track's forgiven lateness has come since the two met. A partner that starts falls in with
// this source as it is, and has been forgiven nothing. before is the rest, as the last call returned it.
func (k *kinship) lateSince(forgiven, before time.Duration, now time.Time) (since, rest time.Duration) {
	if now.Sub(k.paired) < forgivenAfter {
		return 0, forgiven
	}
	return max(forgiven-before, 0), min(forgiven, before)
}

// review takes the relay's word, once l has acted on it.
func (k *kinship) review(l *timeline, partner client.Timeline, now time.Time) {
	if k.stated = partner.Encoders; !partner.Live {
		// Two that restart together have made groups before they hear of each other.
		k.ownClock = k.ownClock || !l.released && (partner.OwnClock || partner.Own != nil && partner.Own.OwnClock)
		return
	}
	if pair := [2]media.Rank{l.rank, partner.Rank}; pair != k.pair {
		k.pair, k.paired = pair, now
	}
	same, ahead := l.match(partner)
	if k.met != partner.Rank.Opening { // only the first word can show it, since either may fall behind
		k.met, k.later = partner.Rank.Opening, l.startedLater(partner, same, ahead)
	} else if k.later && ahead.Abs() <= media.MaxSkew+leastGain && !l.openedOtherwise(partner, same) {
		k.later = false // that word was from the other side of a splice
	}
	switch rise := same.total() - l.total(); {
	case rise.Abs() <= rounding:
		k.ownClock = k.later
	case partner.Rank != l.agreed && l.isCurrent(partner, rise, now):
		k.ownClock = k.later || !l.oneFeed(partner, same, ahead)
	}
}

// unlocked reports whether only the clock compares the two's times. They may have the same keyframes all the same, as on RTMP.
func (k *kinship) unlocked() bool { return k.stated == media.SeparateEncoders || k.ownClock }

// apart reports whether the two share no clock.
func (k *kinship) apart() bool { return k.unlocked() && k.stated != media.SharedEncoders }

// seam returns what to say of a group that begins with a sample. last is what was said of the track's group before.
// A still sample has no checksum, since any encoder may have the same bytes for silence or for black.
func (k *kinship) seam(first fmp4.Sample, last fmp4.Seam, still bool) fmp4.Seam {
	seam := fmp4.Seam{OwnClock: k.apart(), Picture: first.Track.Codec.IsVideo(), Reorder: first.Track.Time(int64(first.Offset))}
	if k.stated == media.SeparateEncoders {
		return seam
	}
	if seam.Before = last.Sum; !still {
		seam.Sum = crc32.ChecksumIEEE(first.Data)
	}
	return seam
}

// oneFeed reports whether a partner's offset would bring this source nearer to that one's clock, as it does if
// the two have the same feed, unless they only rounded a pause differently.
func (l *timeline) oneFeed(partner client.Timeline, same offset, ahead time.Duration) bool {
	rise := (same.total() - l.total()).Abs()
	return ahead.Abs() < sameFeed && (ahead.Abs() < max(estimateError, rise/2) || rise <= pauseStep+rounding) && !l.beganApart(partner, same)
}

// noteOpening takes the sample by which a partner can tell whether it has the same encoder.
func (l *timeline) noteOpening(s fmp4.Sample) {
	if l.countsFromStart() || l.countsFrom(gstreamerStart) {
		l.rank.Opening = media.Opening{At: uint32(s.PTS().Milliseconds()), Sum: crc32.ChecksumIEEE(s.Data)}
	}
}

// openedOtherwise reports whether the input and a partner's count from the starts of different encoders. Two receivers
// of one open with the same picture, or else with two of its keyframes, and have the same boundaries.
func (l *timeline) openedOtherwise(partner client.Timeline, same offset) bool {
	ours, theirs := l.rank.Opening, partner.Rank.Opening
	if partner.Encoders == media.SharedEncoders || ours == theirs || ours == (media.Opening{}) || theirs == (media.Opening{}) {
		return false
	}
	apart, interval := ours.Apart(theirs), l.group
	if len(l.keys) > 1 {
		interval = l.keys[1] - l.keys[0]
	}
	if missed := apart.Round(interval); missed > 0 && (apart-missed).Abs() <= slack {
		return false
	}
	return apart <= maxReorder || l.offBeat(partner, same) // B-frames move an encoder's first timestamp
}

// startedLater reports whether an encoder whose times are near to its partner's is another that merely started soon after.
// Two that count from one input's start are no further apart than a pair may be. Times that count from a connection show nothing.
func (l *timeline) startedLater(partner client.Timeline, same offset, ahead time.Duration) bool {
	return l.openedOtherwise(partner, same) && (l.afresh || ahead.Abs() > media.MaxSkew+leastGain)
}

// beganApart reports whether the input counts from another start than a partner's.
func (l *timeline) beganApart(partner client.Timeline, same offset) bool {
	return l.afresh && l.countsFromStart() && l.offBeat(partner, same)
}

// offBeat reports whether a partner's offset would put none of the input's keyframes on a boundary.
func (l *timeline) offBeat(partner client.Timeline, same offset) bool {
	return partner.At != 0 && l.key != nil && !slices.ContainsFunc(l.keys, func(key time.Duration) bool {
		return l.onBeat(partner.At - key - same.total())
	})
}
