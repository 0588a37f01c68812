package sim

import (
	"regexp"
	"time"

	"github.com/hitless/hitless/internal/ingress"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/timetable"
)

// declaring is how much a source says of its tracks.
type declaring int

const (
	nothingDeclared declaring = iota
	inURL                     // the period and the frames, as a stock publisher can
	asLibrary                 // the period, whole groups only, and births
)

var (
	sourceLines = regexp.MustCompile(`(?m)^(\s*source [^#\n]*?)( unstamped)?( url| declares)?[ \t]*$`)
	renumbering = regexp.MustCompile(`(?m)^\s*\S+ renumber .*$`)
)

// Declaring returns a script with sources that declare everything and stay aligned.
func Declaring(script string) string {
	script = renumbering.ReplaceAllString(expectations.ReplaceAllString(script, ""), "")
	return sourceLines.ReplaceAllString(script, "$1 declares")
}

// Mixed returns a script whose sources each declare everything, only what a URL can, or nothing, as the seed says.
func Mixed(script string, seed uint64) string {
	return sourceLines.ReplaceAllStringFunc(expectations.ReplaceAllString(script, ""), func(line string) string {
		kind := []string{"$1$2", "$1$2 url", "$1 declares"}[seed%3]
		seed /= 3
		return sourceLines.ReplaceAllString(line, kind)
	})
}

// publisher is what the process between an encoder and its connection knows of one track.
type publisher struct {
	timetable timetable.Timetable
	handed    int           // the next frame that the encoder will hand over
	onTimeAt  time.Duration // when it last handed one over on time
	datable   map[int]bool  // groups that ended within lateForGood of that
}

func (s *source) startPublisher() {
	for t := range s.tracks {
		s.tracks[t].publisher = publisher{timetable: timetable.Timetable{Period: s.period}, onTimeAt: never, datable: map[int]bool{}}
	}
}

// handOver gives the publisher the frames of a batch, whether or not it is connected.
func (s *source) handOver(t int) {
	p := &s.tracks[t].publisher
	if s.declares != asLibrary || s.tracks[t].muted > 0 {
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
	if s.declares == asLibrary {
		return s.tracks[t].publisher.handed
	}
	return s.next
}

// declare tells the ingress of a media track.
func (s *source) declare(t int) {
	d := media.Declaration{Period: s.period, Whole: true}
	if s.declares == inURL {
		d = media.Declaration{Period: s.period, Frames: s.frames}
	}
	if s.declares != nothingDeclared && t != catalog && (t != audio || s.audio) {
		s.send(func(conn *ingress.Source, _ time.Time) { conn.Declare(trackNames[t], d) })
	}
}

// stateBirth follows the start of a group.
func (s *source) stateBirth(t int, seq media.Seq) {
	if s.declares == asLibrary && t != catalog {
		born := s.tracks[t].publisher.timetable.Born(seq)
		s.send(func(conn *ingress.Source, _ time.Time) { conn.Born(trackNames[t], seq, born) })
	}
}

// allDeclare reports whether nothing about the channel needs to be guessed.
func (w *world) allDeclare() bool {
	for _, s := range w.sources {
		if s.declares != asLibrary {
			return false
		}
	}
	return true
}
