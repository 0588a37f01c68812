package sim

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/sim/simnet"
)

// load reads a script into the world. docs/simulator.md lists the statements.
func (w *world) load(script string) error {
	for i, line := range strings.Split(script, "\n") {
		line, _, _ = strings.Cut(line, "#")
		a := &args{world: w, words: strings.Fields(line)}
		if len(a.words) == 0 {
			continue
		}
		if w.statement(a); a.err == nil && len(a.words) > 0 {
			a.err = fmt.Errorf("unexpected %q", a.words[0])
		}
		if a.err != nil {
			return fmt.Errorf("line %d: %w", i+1, a.err)
		}
	}
	return nil
}

func (w *world) statement(a *args) {
	switch {
	case a.flag("links"):
		w.addLinks(a)
	case a.flag("jitter"):
		w.jitter = a.duration()
	case a.flag("until"):
		w.lastEvent = max(w.lastEvent, a.duration())
	case a.flag("groups"):
		w.period, w.frames, w.audio = a.duration(), a.number(), a.flag("audio")
		if w.period <= 0 || w.frames < 1 {
			a.fail(errors.New("a group needs a length and frames"))
		}
	case a.flag("source"):
		s := &source{world: w, index: len(w.sources), name: a.word(), host: a.relay()}
		if a.flag("cost") {
			s.cost = uint32(a.number())
		}
		if a.flag("skew") {
			s.skew = a.duration()
		}
		if s.batch = 1; a.flag("batch") {
			s.batch = max(a.number(), 1)
		}
		if a.flag("jitter") {
			s.wobble = a.duration()
		}
		s.unstamped = a.flag("unstamped")
		if a.flag("url") {
			s.declares = inURL
		} else if a.flag("declares") {
			s.declares = asLibrary
		}
		w.sources = append(w.sources, s)
	case a.flag("expect"):
		w.expected = append(w.expected, expectation{a.relay(), strings.Join(a.words, " ")})
		a.words = nil
	default:
		w.schedule(a)
	}
}

func (w *world) addLinks(a *args) {
	delay := 10 * time.Millisecond
	if a.flag("delay") {
		delay = a.duration()
	}
	top, err := simnet.Parse(strings.Join(a.words, " "), delay)
	a.words = nil
	a.fail(err)
	host := func(i int) *simnet.Host {
		if h := w.Host(top.Relays[i]); h != nil {
			return h
		}
		return w.addRelay(top.Relays[i]).Host
	}
	for _, e := range top.Edges {
		w.AddLink(host(e.A), host(e.B), e.Cost, e.Delay)
	}
}

// schedule reads "TIME VERB ARGUMENTS [for DURATION]".
func (w *world) schedule(a *args) {
	at, name := a.duration(), a.word()
	verb, ok := verbs[name]
	if !ok {
		a.fail(fmt.Errorf("unknown verb %q", name))
		return
	}
	text := name + " " + strings.Join(a.words, " ")
	do, undo := verb(a)
	w.After(at, func() {
		w.logf("> %s", text)
		do()
	})
	if a.flag("for") {
		at += a.duration()
		w.After(at, func() {
			w.logf("> end of %s", text)
			undo()
		})
	}
	w.lastEvent = max(w.lastEvent, at)
}

// args reads the words of one statement. After an error it returns harmless values.
type args struct {
	world *world
	words []string
	err   error
}

func (a *args) fail(err error) {
	if a.err == nil {
		a.err = err
	}
}

func (a *args) word() string {
	if len(a.words) == 0 {
		a.fail(errors.New("a word is missing"))
		return ""
	}
	word := a.words[0]
	a.words = a.words[1:]
	return word
}

// flag takes the next word if it is this one.
func (a *args) flag(word string) bool {
	return len(a.words) > 0 && a.words[0] == word && a.word() == word
}

func (a *args) duration() time.Duration {
	d, err := time.ParseDuration(a.word())
	a.fail(err)
	return d
}

func (a *args) number() int {
	n, err := strconv.Atoi(a.word())
	a.fail(err)
	return n
}

func (a *args) relay() *relay { return a.relayNamed(a.word()) }

func (a *args) relayNamed(name string) *relay {
	if h := a.world.Host(name); h != nil {
		return a.world.relays[h.Index]
	}
	a.fail(fmt.Errorf("no relay %q", name))
	return a.world.addRelay(name)
}

// link reads two relays, and returns the first and the link between them.
func (a *args) link() (*simnet.Host, *simnet.Link) {
	from, to := a.relay(), a.relay()
	l := from.LinkTo(to.Name)
	if l == nil {
		a.fail(fmt.Errorf("no link from %s to %s", from.Name, to.Name))
	}
	return from.Host, l
}

func (a *args) source() *source {
	name := a.word()
	for _, s := range a.world.sources {
		if s.name == name {
			return s
		}
	}
	a.fail(fmt.Errorf("no source %q", name))
	return &source{}
}

// track reads the name of a media track.
func (a *args) track() int {
	if a.flag(trackNames[audio]) {
		return audio
	}
	if name := a.word(); name != trackNames[video] {
		a.fail(fmt.Errorf("no media track %q", name))
	}
	return video
}

// Faults returns the verbs of a script's faults.
func Faults(script string) []string {
	var faults []string
	for line := range strings.Lines(script) {
		if words := strings.Fields(line); len(words) > 1 && words[0] != "links" && words[1] != "watch" && verbs[words[1]] != nil {
			faults = append(faults, words[1])
		}
	}
	return faults
}
