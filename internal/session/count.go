package session

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
)

const (
	// countEvery is how often a publisher is told of its channel's other sources.
	countEvery = 3 * time.Second
	// newcomerEvery is that for a new one, which may find within a second that its line is full.
	newcomerEvery = 200 * time.Millisecond
)

// tellCounts lets a publisher that started while cut off from its partner take up the partner's
// numbers. Watching the channel would not show them, since its relay may play that very publisher.
func (s *session) tellCounts(origin contract.Origin) {
	counts, ok := origin.(contract.Counts)
	for tick := time.Tick(countEvery); ok; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-tick:
		}
		for path, channel := range s.source.Published() {
			if seq, apart := counts.Furthest(channel); apart {
				s.viewer.Publisher.TellCount(path, seq)
			}
		}
	}
}

// tellNeed lets a publisher that can serve only one side of a cut know whether this side needs it.
// It also tells it of a partner, and of its channel's take, which it remembers for relays that start later.
func (s *session) tellNeed(origin contract.Origin, take *keptTake) {
	told := map[lite.NoticeKind]bool{lite.NoticePreceded: false, lite.NoticePaired: false}
	tell := func(kind lite.NoticeKind, path string, yes bool) {
		if was, ok := told[kind]; !ok || was != yes {
			told[kind] = yes
			s.viewer.Publisher.TellWhether(kind, path, yes)
		}
	}
	for looked := time.Now(); ; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-time.After(newcomerEvery):
		case <-s.viewer.Publisher.SideChanged():
		}
		take.renew()
		if s.canRest(looked) {
			continue
		}
		looked = time.Now()
		if s.source.Channels() != 1 { // our library publishes one
			continue
		}
		for path, channel := range s.source.Published() {
			if partners, ok := origin.(contract.Partners); ok {
				tell(lite.NoticePreceded, path, partners.Preceded(channel, s.source.Name))
				tell(lite.NoticePaired, path, told[lite.NoticePaired] || partners.Partnered(channel, s.source.Name))
			}
			if audience, ok := origin.(contract.Audience); ok {
				tell(lite.NoticeWatched, path, audience.Watched(channel, s.source.Name))
			}
		}
	}
}

// canRest reports whether a publisher has been told lately enough. Just after a cut, it must soon
// know whether this side has kept any viewers, and just after a heal, how the other side counts.
func (s *session) canRest(told time.Time) bool {
	return min(time.Since(s.began), s.viewer.Publisher.SideAge()) > countEvery && time.Since(told) < countEvery
}

// tellPartner lets a publisher number its groups as its partner does, or go on from where the channel stopped.
func (s *session) tellPartner(origin contract.Origin) {
	marks, ok := origin.(interface {
		contract.Marks
		contract.Partners
	})
	told := lite.Notice{}
	for looked, starting := time.Now(), false; ok; {
		select {
		case <-s.conn.Context().Done():
			return
		case <-time.After(newcomerEvery):
		}
		if !starting && s.canRest(looked) {
			continue
		}
		looked = time.Now()
		if s.source.Channels() != 1 { // our library publishes one
			continue
		}
		for path, channel := range s.source.Published() {
			numbering := marks.Numbering(channel, s.source.Name)
			starting = numbering.Starting
			told = s.viewer.Publisher.TellPartner(path, numbering, marks.Partnered(channel, s.source.Name), told)
			s.viewer.Publisher.TellTimeline(path, numbering.Timeline)
		}
	}
}
