package grouping

import (
	"log/slog"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// MPEG-TS times have 33 bits at 90 kHz, so they wrap every 26.5 hours. A receiver counts on across
	// a wrap, but one that starts afterwards cannot know how many there have been.
	wrapTicks, wrapRate = 1 << 33, 90_000
	wrap                = wrapTicks * time.Second / wrapRate

	// sameFeed is how far apart two receivers of one feed can be, once the wraps are counted.
	sameFeed = 30 * time.Second
	// estimateError is how far a relay's figure for the time that a source has reached can be out.
	estimateError = 1500 * time.Millisecond
	// ownStart is the latest first timestamp of an input that is taken to count from its own start.
	ownStart = time.Minute
	// answerWait is how long after the publisher's start its input is held back for the relay's word.
	// It is less than ffmpeg takes to analyse a feed, and no more than an encoder takes to make its first group.
	answerWait = 2 * time.Second
	// maxHeld bounds the bytes held back. No live feed brings as many in answerWait, but a file does.
	maxHeld = media.MaxGroup
)

// mesh is what a Publisher has been told of its channel.
type mesh interface {
	Timeline() (client.Timeline, bool)
	Partner() client.Partner
}

// timeline turns a feed's times into the channel's, which never go back. See journal/numbering.md.
//
// It adds nothing unless it must, since receivers that go by the feed's own times agree without a word from each other.
// What it adds for MPEG-TS's wraps, and the shift that it adds for anything else, reach its partner through the relays.
type timeline struct {
	mesh  mesh
	group time.Duration
	log   *slog.Logger
	began time.Time
	// afresh says that the input counts from its connection, so a partner's times differ unless the two began together.
	afresh bool

	steps  steps
	base   time.Duration // the part of the shift that is not for this receiver's own steps
	wraps  int64
	placed bool // the relay's first word has been acted on

	first    *time.Duration // the input's first timestamp
	released bool
	held     [][]fmp4.Sample
	heldSize int
}

func newTimeline(m mesh, group time.Duration, log *slog.Logger) *timeline {
	return &timeline{mesh: m, group: group, log: log, began: time.Now(), steps: steps{log: log}}
}

// shift is what has been added to the feed's times, wraps aside.
func (l *timeline) shift() time.Duration { return l.base + l.steps.shift() }

func wrapTime(wraps int64) time.Duration { return media.TimeOf(wraps*wrapTicks, wrapRate) }

// add takes a fragment, and returns those that are ready, with the channel's times. moved
// reports that they count otherwise than those before them, on the relay's word.
func (l *timeline) add(samples []fmp4.Sample) (ready [][]fmp4.Sample, moved bool) {
	l.held = append(l.held, samples)
	if len(samples) > 0 {
		if l.first == nil {
			l.first = new(samples[0].PTS())
		}
		l.steps.mend(samples, time.Now())
		channel, heard := l.mesh.Timeline()
		if l.released = l.released || l.waitedEnough(samples, heard); l.released && heard {
			moved = l.consult(channel)
		}
	}
	if !l.released {
		return nil, false
	}
	return l.flush(), moved
}

// waitedEnough ends the wait at the start. The first group is of no use until it is whole, and by then the
// relay knows of a partner that started at about the same time.
func (l *timeline) waitedEnough(samples []fmp4.Sample, heard bool) bool {
	for _, s := range samples {
		l.heldSize += max(len(s.Data), 128) // what a sample costs to hold, however small
	}
	spansGroup := l.steps.reached()-*l.first >= min(l.group, answerWait)-maxReorder
	return spansGroup && (heard || time.Since(l.began) >= answerWait) || l.heldSize > maxHeld
}

// consult acts on the relay's word, and reports whether that has moved the times.
func (l *timeline) consult(channel client.Timeline) bool {
	base, wraps := l.base, l.wraps
	switch {
	case channel.Live:
		l.follow(channel)
	case l.placed:
	case channel.Reached > 0:
		l.goOn(channel)
	default:
		l.startAlone()
	}
	l.placed = true
	if l.base == base && l.wraps == wraps {
		return false
	}
	l.log.Info("moving the input's times, so that the channel's numbers go on", "shift", l.shift(), "wraps", l.wraps)
	return true
}

// match returns the wraps with which the channel's shift makes this feed's times the channel's, and how far ahead of them they then are.
func (l *timeline) match(channel client.Timeline) (wraps int64, ahead time.Duration) {
	behind := channel.Reached - channel.Shift - (l.steps.reached() - l.steps.shift())
	if *l.first < wrap { // otherwise the times are no MPEG-TS's own
		wraps = int64(behind.Round(wrap) / wrap)
	}
	return wraps, wrapTime(wraps) - behind
}

// follow takes up the shift and the wraps of a partner that has the same feed, at its start or where they are higher.
func (l *timeline) follow(partner client.Timeline) {
	wraps, ahead := l.match(partner)
	if !l.placed && l.countsFromStart() && (ahead.Abs() >= sameFeed || l.afresh && (ahead.Abs() > estimateError || wraps != 0)) {
		l.fallIn(partner)
		return
	}
	if ahead.Abs() >= sameFeed || l.steps.settling(time.Now()) {
		return
	}
	l.wraps = max(l.wraps, wraps)
	// If only the partner's feed has stepped back, its shift would put this source ahead of it.
	if more := partner.Shift - l.shift(); more > rounding && ahead < max(estimateError, more/2) || more < 0 && !l.placed {
		l.base += more
	}
}

// fallIn puts an input that shares no times with its partner on that one's boundaries, as near to the clock as it can.
// A failover then goes on at once, within half a group, and their unlike shifts raise the alarm.
func (l *timeline) fallIn(partner client.Timeline) {
	var phase time.Duration
	boundary, held := l.mesh.Partner().Timestamp, slices.Concat(l.held...)
	if i := slices.IndexFunc(held, func(s fmp4.Sample) bool { return s.Key && s.Track.Codec.IsVideo() }); i >= 0 && boundary != 0 {
		phase = boundary - held[i].Track.Time(held[i].DTS)
	}
	l.base = (phase + (partner.Reached - l.steps.reached() - phase).Round(l.group)).Round(time.Microsecond)
}

// goOn takes up the count of a channel that has no source on the air. Times that lie far ahead
// are brought back, since players follow a leap badly, unless they are Unix time.
func (l *timeline) goOn(channel client.Timeline) {
	wraps, ahead := l.match(channel)
	behind := channel.Reached - l.steps.reached()
	wentBack := *l.first+wrapTime(wraps)+channel.Shift < channel.Reached-channel.Idle-pauseStep
	switch {
	case wraps >= 0 && ahead.Abs() < sameFeed && !wentBack: // it is the same feed
		l.base, l.wraps = channel.Shift-l.steps.shift(), wraps
	case behind > 0, behind < -sameFeed && (sinceEpoch()-l.steps.reached()).Abs() > time.Hour:
		l.base = roundUp(behind)
	}
}

func (l *timeline) countsFromStart() bool { return *l.first > -time.Second && *l.first < ownStart }

func sinceEpoch() time.Duration { return time.Duration(time.Now().UnixNano()) }

// startAlone puts an input that counts from its own start on Unix time, so that its next start comes later even
// if every relay has forgotten this one. Two that start together need no word while they keep their own times.
func (l *timeline) startAlone() {
	if !l.mesh.Partner().Present && l.countsFromStart() {
		l.base = (sinceEpoch() - l.steps.reached()).Round(l.group).Round(time.Microsecond)
	}
}

// partner is the Publisher's, if its timestamps can be compared with this source's.
func (l *timeline) partner() client.Partner {
	if channel, _ := l.mesh.Timeline(); (channel.Shift - l.shift()).Abs() > rounding {
		return client.Partner{}
	}
	return l.mesh.Partner()
}

// flush returns all that is held, with the channel's times.
func (l *timeline) flush() [][]fmp4.Sample {
	ready := l.held
	l.held = nil
	for _, samples := range ready {
		for i := range samples {
			samples[i] = later(samples[i].Later(l.wraps*wrapTicks, wrapRate), l.base)
		}
	}
	return ready
}

// later returns s with a shift added, to the nearest tick.
func later(s fmp4.Sample, shift time.Duration) fmp4.Sample {
	s.DTS += s.Track.Ticks(shift)
	return s
}
