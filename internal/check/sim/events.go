package sim

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// With Scenario.Events, each channel also has these tracks. Its programme has a moment every momentEvery.
const (
	// cueTrack has three cues for one picture at every fifth moment. Each source misses some.
	cueTrack = catalog.CueTrack
	// captionTrack has an event at every third, which each source words in its own way.
	captionTrack = "captions"
	// scoreTrack is a state track that counts the moments.
	scoreTrack = "score"

	momentEvery = 300 * time.Millisecond
	cueScale    = 90_000
)

var eventTracks = []string{cueTrack, captionTrack, scoreTrack}

func (w *world) holdsEvents(track string) bool {
	return w.plan.Events && slices.Contains(eventTracks, track)
}

// WithEvents gives a draft's channels cues, captions and a score.
func WithEvents(draft *scenario.Scenario, _ uint64) *scenario.Scenario {
	draft.Events = true
	return draft
}

// event is one group of those tracks, as a source made it.
type event struct {
	track   string
	what    string // which is the same at every source
	moment  int
	group   int // of the pictures that it belongs to
	seq     media.Seq
	stamp   int64
	payload []byte
	due     time.Duration
	sent    bool // on time, to an ingress that was running
}

// eventSource is a source's part in those tracks.
type eventSource struct {
	told   int // the next frame whose events are to be made
	made   []*event
	pulled []string
}

// makeEvents follows the frames that have been encoded.
func (s *source) makeEvents() {
	e := &s.events
	for e.told = max(e.told, s.oldest); e.told < s.next && s.plan.Events; e.told++ {
		at := s.frameTime(e.told)
		moment := int(at / momentEvery)
		if moment == int(s.frameTime(e.told-1)/momentEvery) {
			continue
		}
		add := func(track, what string, seq, stamp int64, payload []byte) {
			made := &event{track: track, what: what, moment: moment, group: e.told / s.frames, seq: media.Seq(seq), stamp: stamp, payload: payload, due: s.begins + at}
			e.made = append(e.made, made)
			s.sendEvent(made)
		}
		stamp := max(time.Duration(s.numberOf(0))*s.period+at, 0).Milliseconds() * cueScale / 1000
		words := fmt.Appendf(nil, "%d from %s", moment, s.Name)
		if add(scoreTrack, "", int64(moment), 0, words); moment%3 == 0 {
			add(captionTrack, fmt.Sprint("caption ", moment), int64(moment/3), stamp, words)
		}
		for id, seq := moment, stamp; id < moment+3 && moment%5 == 0; id++ {
			if crc32.ChecksumIEEE(fmt.Append(nil, id, s.Name))%5 != 0 {
				add(cueTrack, fmt.Sprint("cue ", id, " at ", stamp), seq, stamp, cuetest.Break(uint32(id), stamp))
				seq++
			}
		}
	}
}

// sendEvent states each birth, as the Go library does.
func (s *source) sendEvent(e *event) {
	if !slices.Contains(s.events.pulled, e.track) {
		return
	}
	age := s.Elapsed() - e.due
	born := s.Now().Add(-age)
	e.sent = e.sent || s.host.Working() && age < maxSkew
	s.send(func(conn *ingress.Source, now time.Time) {
		conn.Begin(now, e.track, e.seq)
		conn.Born(e.track, e.seq, born)
		conn.Frame(now, e.track, e.seq, media.AppendFrame(nil, e.stamp, e.payload))
		conn.End(now, e.track, e.seq)
	})
}

// pullEvents answers a subscription with the latest state, or the events that are fresh.
func (s *source) pullEvents(track string) {
	s.events.pulled = append(s.events.pulled, track)
	s.send(func(conn *ingress.Source, _ time.Time) { conn.Info(track, media.Info{Timescale: cueScale}) })
	again := slices.DeleteFunc(slices.Clone(s.events.made), func(e *event) bool {
		return e.track != track || e.group < s.stampZero/s.frames || track != scoreTrack && s.Elapsed()-e.due > media.DefaultBudget
	})
	if track == scoreTrack {
		again = again[max(len(again)-1, 0):]
	}
	for _, e := range again {
		s.sendEvent(e)
	}
}

func (s *source) releaseEvents(track string) {
	s.events.pulled = slices.DeleteFunc(s.events.pulled, func(name string) bool { return name == track })
}
