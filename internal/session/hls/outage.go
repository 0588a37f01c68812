package hls

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// waiting is what a steering pathway's playlists ask for in an outage, in waitParam.
type waiting string

const (
	waitParam = "wait"
	// never: the playlist is refused for a while by a relay that has lost all the others. Shaka leaves for no other reason.
	never waiting = "never"
	// quietly: the playlist lists no outage. It stands still during one, and begins anew after it.
	quietly waiting = "quietly"
	// always: the playlist is not refused by a relay that has never had the channel.
	always waiting = "always"
)

func parseWaiting(text string) waiting {
	if w := waiting(text); w == never || w == quietly || w == always {
		return w
	}
	return ""
}

// holdStart keeps what leaves the playlist in an outage, from where players may have run dry. Shaka seeks if that place leaves
// the playlist. Among gaps it then stops for good, while the seek at the outage's end is what starts it again.
func (w *window) holdStart(left []*segment) {
	const maxGaps = 900
	if w.whole == nil || !w.newest().gap() || w.newest().number-w.whole.number > maxGaps {
		w.lead = nil
		return
	}
	for _, s := range left {
		if s.number+runUp > w.whole.number {
			w.lead = append(w.lead, s)
		}
	}
}

// await returns the size of what the newest gap stands for, to as many players as fetched the last segment.
func (w *window) await() (bytes int) {
	gap := w.newest()
	if w.whole == nil || gap.fetches >= w.whole.fetches {
		return 0
	}
	gap.fetches++
	return int(float64(w.whole.size) * gap.duration.Seconds() / max(w.whole.duration, gap.duration/2).Seconds())
}

// withLead returns all that a playlist lists.
func (w *window) withLead() []*segment {
	if len(w.lead) == 0 || w.lead[0].number+media.Seq(len(w.lead)) != w.first { // a leap or an eviction has come between
		return w.listed()
	}
	return slices.Concat(w.lead, w.listed())
}

// withoutOutage returns what a playlist that waits quietly lists of one of the track's windows.
func (t *track) withoutOutage(w *window) []*segment {
	listed := w.listed()
	if w.whole == nil {
		return listed
	}
	// A gap in one picture takes a player to another, in the same pathway.
	dark := func(s *segment) bool {
		if !s.gap() || !t.video {
			return s.gap()
		}
		peer := t.peer(s)
		return peer == nil || peer.header.Height == 0
	}
	for len(listed) > 0 && dark(listed[len(listed)-1]) {
		listed = listed[:len(listed)-1]
	}
	for i, s := range slices.Backward(listed) {
		if dark(s) && w.isHole(s) {
			return listed[i+1:]
		}
	}
	if len(listed) == 0 {
		return []*segment{w.whole}
	}
	return listed
}

// lastOutage returns the number at which the last outage began that is listed, or 0.
func (w *window) lastOutage() media.Seq {
	if w.whole == nil {
		return 0
	}
	if w.newest().gap() {
		return w.whole.number + 1
	}
	if since := w.sinceJoining(w.listed(), w.newest().number); len(since) < len(w.listed()) {
		return since[0].gapsFrom
	}
	return 0
}

// sinceJoining leaves out any outage that had begun by a number, once it is over. hls.js never gets out of
// a gap that it starts in, and may start its sound earlier than the index says.
func (w *window) sinceJoining(listed []*segment, joined media.Seq) []*segment {
	for i := len(listed) - 1; i > 0; i-- {
		if s := listed[i]; !s.gap() && w.isHole(listed[i-1]) && s.gapsFrom <= joined {
			return listed[i:]
		}
	}
	return listed
}

// unknownOutage is the playlist of a relay that knows a channel only from a player's URL: one gap, at a number that the player has passed.
func unknownOutage(n name, l links) file {
	const usualPeriod = 2 * time.Second
	target := targetFor(cmp.Or(n.period, usualPeriod))
	l.subtitles = n.subtitles
	gap := &segment{number: n.floor, duration: target}
	f := playlistFile(appendSegment(l.playlistHead(target, gap.number), gap, 0, l.to(n.track, "."+strconv.FormatUint(uint64(gap.number), 10)+l.suffix(segmentSuffix))), 0)
	f.substitute = true
	return f
}

// gapsOf returns the numbers that an outage has taken so far, if the player that asks for n is on that timeline.
func gapsOf(t media.Timeline, n name) (stop, end media.Seq, known bool) {
	if t.Period < minPeriod || n.period == 0 || otherPeriod(t.Period, n.period) {
		return 0, 0, false
	}
	numberAt := func(at time.Duration) media.Seq { return t.Seq + media.Seq(max(0, at-t.At)/t.Period) }
	// The latest gap is one that no source can still bring.
	stop, end = numberAt(cmp.Or(t.Last, t.Reached-t.Idle)), numberAt(t.Reached-time.Second)
	return stop, end, end > stop && stop >= max(n.floor, runUp) && (count{start: t.At}).inUnixTime() == n.count().inUnixTime()
}

// outageOf is the playlist of a relay that knows a channel only from its sources' last words: the gaps that one which had it lists.
func outageOf(t media.Timeline, n name, l links) (f file, known bool) {
	stop, end, known := gapsOf(t, n)
	quiet, err := n.absentHeader() // whose links are those of the player's codec
	if err != nil || !known {
		return f, false
	}
	origin := time.UnixMilli(t.Origin)
	if origin.Sub(time.Unix(0, 0)).Abs() < unixSlack {
		origin = time.Unix(0, 0)
	}
	l.variant, l.subtitles = n.variant, n.subtitles
	// It begins with segments that the player has had, for the reason that holdStart gives.
	first := stop - runUp
	if n.joined < stop {
		first = max(first, n.joined)
	}
	b := l.playlistHead(targetFor(t.Period), first)
	if l.subtitles == "" && !l.packs(quiet) {
		b = fmt.Appendf(b, "#EXT-X-MAP:URI=\"%s\"\n", l.to(n.track, ".init"+initSuffix))
	}
	for number := first; number < end; number++ {
		s := &segment{number: number, header: quiet, gapsFrom: stop, duration: t.Period}
		if number < stop {
			s.content, s.counted = new(content), n.period
		}
		b = appendSegment(appendDate(b, origin.Add(t.At+time.Duration(number-t.Seq)*t.Period)), s, 0, l.segment(n.track, s))
	}
	return playlistFile(b, time.Second), true
}

// outageTag begins the entity tag of every playlist that ends in a gap. A relay that has not had the channel can say that such
// a playlist still holds, and a browser then gives its copy to the player, which would have given up at a refusal.
const outageTag = `W/"outage-`

func knowsOfOutage(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("If-None-Match"), outageTag)
}
