package sim

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// usesLibrary reports whether the source declares all that the Go library does: the period, whole groups only, and births.
func (s *source) usesLibrary() bool { return !s.Guessed && !s.URL }

// Content implements contract.Voucher.
func (p puller) Content(track string) contract.Content {
	if p.source.holdsEvents(track) {
		return contract.Content{Kind: lineup.Events, Library: true}
	}
	return contract.Content{MediaTime: p.source.Stamped}
}

// Unclocked implements contract.Voucher. These relays guess.
func (puller) Unclocked(string, lineup.Timing) {}

// HadPartner implements contract.Pairer.
func (p puller) HadPartner() bool { return p.paired }

// hearOfPartner has the ingress tell a library of a partner, as seldom as a real session does.
func (s *source) hearOfPartner() {
	const toldEvery = 3 * time.Second
	if s.Elapsed()%toldEvery < s.frameTime(1)+s.Jitter && s.usesLibrary() && s.conn != nil && s.host.Working() {
		s.paired = s.paired || s.host.node.Routes.Partnered(s.spec.Path, s.Name)
	}
}

// publisher is what the process between an encoder and its connection knows of one track.
type publisher struct {
	timetable timetable.Timetable
	handed    int           // the next frame that the encoder will hand over
	onTimeAt  time.Duration // when it last handed one over on time
	datable   map[int]bool  // groups that ended within lateForGood of that
}

func (s *source) startPublisher() {
	s.paired = false
	for t := range s.tracks {
		s.tracks[t].publisher = publisher{timetable: timetable.Timetable{Period: s.period, OwnStamps: true}, onTimeAt: never, datable: map[int]bool{}}
	}
}

// handOver gives the publisher the frames of a batch, whether or not it is connected.
func (s *source) handOver(t int) {
	p := &s.tracks[t].publisher
	if !s.usesLibrary() || s.tracks[t].muted > 0 {
		return
	}
	for p.handed = max(p.handed, s.oldest); p.handed < s.next; p.handed++ {
		group, i := p.handed/s.frames, p.handed%s.frames
		if i == 0 {
			p.timetable.Begin(s.Now(), media.Seq(s.numberOf(group)), s.frameTime(p.handed))
		}
		p.timetable.Frame(s.Now(), media.Seq(s.numberOf(group)), s.frameTime(i))
		if i == s.frames-1 {
			p.timetable.End()
			p.datable[group] = s.Elapsed()-p.onTimeAt < lateForGood || p.handed == s.due
		}
		if p.handed == s.due {
			p.onTimeAt = s.Elapsed()
		}
	}
}

// sendable returns the end of the frames that a track's subscription can be sent.
func (s *source) sendable(t int) int {
	if s.usesLibrary() {
		return s.tracks[t].publisher.handed
	}
	return s.next
}

// declare tells the ingress of a media track.
func (s *source) declare(t int) {
	d := media.Declaration{Period: s.period, Whole: true}
	if s.URL {
		d = media.Declaration{Period: s.period, Frames: s.frames}
	}
	if !s.Guessed && t != s.catalog {
		s.send(func(conn *ingress.Source, _ time.Time) { conn.Declare(s.names[t], d) })
	}
}

// stateBirth follows the start of a group.
func (s *source) stateBirth(t int, seq media.Seq) {
	if s.usesLibrary() && t != s.catalog {
		born := s.tracks[t].publisher.timetable.Born(seq)
		s.send(func(conn *ingress.Source, _ time.Time) { conn.Born(s.names[t], seq, born) })
	}
}
