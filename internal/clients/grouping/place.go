package grouping

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/media"
)

// A source that starts takes the channel's offset if it has the channel's feed. Otherwise it goes by the channel's clock,
// which is all that outlasts a step or a restart. See journal/who-gives-way-in-a-pair.md.

// ownStart is the latest first timestamp of an input that is taken to count from its own start.
const ownStart = time.Minute

// place returns the offset that a source starts with, and whether that is an estimate by the channel's clock.
func (l *timeline) place(channel client.Timeline) (at offset, byClock bool) {
	switch {
	case channel.Live:
		return l.join(channel)
	case channel.Reached > 0:
		return l.goOn(channel)
	}
	return l.startAlone(), false
}

// join places a source beside a partner. That may have stepped or fallen silent since its last word.
func (l *timeline) join(partner client.Timeline) (at offset, byClock bool) {
	if partner.Encoders == media.SeparateEncoders {
		return l.fallIn(partner), true
	}
	same, ahead := l.match(partner)
	if own := l.steps.shift(); !l.released && own != 0 && (ahead+own).Abs() <= estimateError && l.predatesStep(partner, same) {
		return offset{same.base + own, same.wraps}, false
	}
	onTheClock := (l.reached() - partner.Reached).Abs() <= estimateError
	restarted := l.afresh && l.countsFromStart() || l.openedOtherwise(partner, same)
	if own := partner.Own; own != nil && (!l.released || own.Rank.OlderCount(l.rank)) {
		restarted = restarted || !l.continues(*own) && !l.trails(partner, *own) || (own.Shift-partner.Shift).Abs() > rounding
	}
	switch {
	case ahead.Abs() <= estimateError && !l.beganApart(partner, same) && (same.wraps == 0 || !l.afresh || !l.countsFromStart()):
		return same, false
	case ahead.Abs() < sameFeed && !restarted && !onTheClock: // one of the two gets the feed late
		return same, false
	case restarted || l.countsFromStart() || partner.Rank.Count != 0:
		return l.fallIn(partner), true
	}
	return l.offset, false // a partner that states no rank would not hold its own against an estimate
}

// trails reports whether the input may be a partner's feed that comes late: it goes on from where this source stopped, with that one's keyframes.
func (l *timeline) trails(partner, past client.Timeline) bool {
	same, ahead := l.match(partner)
	return ahead < 0 && past.Last != 0 && *l.first+same.total() > past.Last && !l.offBeat(partner, same)
}

// predatesStep reports whether a partner's word is for a picture from before a step that this source has had while it waited.
func (l *timeline) predatesStep(partner client.Timeline, same offset) bool {
	at := partner.At - same.total()
	ownKey := l.key != nil && *l.key >= l.steps.left-rounding && (at-*l.key).Abs() <= rounding
	return partner.At != 0 && !ownKey && at-l.steps.shift() < l.steps.left
}

// fallIn puts an input that shares no times with its partner on that one's boundaries, as near to the clock as it can.
// Their unlike shifts raise the alarm.
func (l *timeline) fallIn(partner client.Timeline) offset {
	var phase time.Duration
	if boundary := cmp.Or(partner.At, l.mesh.Partner().Timestamp); l.key != nil && boundary != 0 {
		phase = boundary - *l.key
	}
	return l.estimate(partner, phase+(partner.Reached-l.reached()-phase).Round(l.group))
}

// estimate returns an offset that adds so much in all. It has the channel's wraps, so that an edge can tell if the feed is the same after all.
func (l *timeline) estimate(channel client.Timeline, total time.Duration) offset {
	same, _ := l.match(channel)
	return offset{(total - wrapTime(same.wraps)).Round(time.Microsecond), same.wraps}
}

// goOn takes up the count of a channel that has no source on the air. Times that lie
// ahead are brought back, since players follow a leap badly, unless they are Unix time.
func (l *timeline) goOn(channel client.Timeline) (at offset, byClock bool) {
	own := channel
	if !l.released {
		own = ownPast(channel)
	}
	behind := own.Reached - l.reached()
	same, _ := l.match(channel)
	switch {
	case l.continues(own):
		return same, false
	case behind <= 0 && (sinceEpoch()-l.reached()).Abs() <= time.Hour:
		return offset{}, false
	}
	return offset{roundUp(behind - wrapTime(same.wraps)), same.wraps}, true
}

// ownPast returns this source's memory of a channel, if that is much the same. By their own clocks two receivers find the same, whatever their skew.
func ownPast(channel client.Timeline) client.Timeline {
	if o := channel.Own; o != nil && (o.Reached-channel.Reached).Abs() <= estimateError && (o.Shift-channel.Shift).Abs() <= rounding {
		return *o
	}
	return channel
}

// continues reports whether the input is the feed of a source that has stopped. It has then kept
// to the clock meanwhile, or else it resumes where it stopped, and is late.
func (l *timeline) continues(past client.Timeline) bool {
	same, ahead := l.match(past)
	if l.released { // it may have been on the air beside that source
		return ahead.Abs() <= estimateError
	}
	skipped := *l.first + wrapTime(same.wraps) + past.Shift - cmp.Or(past.Last, past.Reached-past.Idle)
	if ahead < -estimateError || ahead < -leastLoss && past.Last != 0 { // an ingress that says where it stopped knows its clock well
		return skipped.Abs() <= pauseStep && ahead > -sameFeed && !l.beginsAnew(past, same)
	}
	if ahead > estimateError {
		return ahead < sameFeed && l.belies(past, same)
	}
	return ahead >= -pauseStep || skipped >= -pauseStep
}

// belies reports whether the input, which seems to have leapt ahead of a source's clock, shows that word of that has come late.
// It then keeps to that source's keyframes, and to its dates. Wall clocks may be wrong, and either alone may be chance.
func (l *timeline) belies(past client.Timeline, same offset) bool {
	dated := past.Origin.Add(l.reached() + same.total())
	return time.Since(dated).Abs() <= estimateError && past.At != 0 && l.key != nil && !l.offBeat(past, same)
}

// beginsAnew reports whether the input's first keyframe shows an encoder that has restarted, though its times are near
// to where a source stopped. A sender that resumes has its next keyframe where that was due, or else on its very next picture.
func (l *timeline) beginsAnew(past client.Timeline, same offset) bool {
	if len(l.keys) == 0 || past.Last == 0 || past.At == 0 {
		return false
	}
	key, lead := l.keys[0]+same.total(), l.steps.lead
	followsOn := key > past.Last-rounding && key <= past.Last+heldPictures*(lead.end-lead.dts)
	return !followsOn && !l.onBeat(key-past.At)
}

func (l *timeline) countsFromStart() bool { return l.countsFrom(0) }

func (l *timeline) countsFrom(start time.Duration) bool {
	return *l.first > start-time.Second && *l.first < start+ownStart
}

func sinceEpoch() time.Duration { return time.Duration(time.Now().UnixNano()) }

// startAlone puts an input that counts from its own start on Unix time, so that its next start comes later even
// if every relay has forgotten this one. Two that start together need no word while they keep their own times.
// ffmpeg counts the last minute before a wrap as negative, which MP4 cannot carry, so that gets its own times back.
func (l *timeline) startAlone() offset {
	if *l.first <= -time.Second && *l.first > -2*ownStart {
		return offset{wraps: 1}
	}
	if l.mesh.Partner().Present || !l.countsFromStart() {
		return l.offset
	}
	return offset{base: (sinceEpoch() - l.reached()).Round(l.group).Round(time.Microsecond)}
}
