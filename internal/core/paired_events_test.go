package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// line is a caption that a source is to send.
type line struct {
	from  *encoder
	at    time.Duration
	seq   int
	stamp time.Duration
	text  string // or none, for the source's death
}

// tell sends captions at their times from now, and waits until the last is stale.
func (m *mesh) tell(lines []line) {
	start := m.clock()
	slices.SortStableFunc(lines, func(a, b line) int { return int(a.at - b.at) })
	for _, l := range lines {
		if m.run(start + l.at - m.clock()); l.text == "" {
			l.from.leave(false)
		} else {
			l.from.say("captions", media.Seq(l.seq), l.stamp.Milliseconds()*90, []byte(l.text))
		}
	}
	m.run(media.DefaultBudget)
}

func (s *screen) numbers() (numbers []int) {
	for _, g := range s.groups {
		numbers = append(numbers, int(g.Seq))
	}
	return numbers
}

// Each source leaves some out, and the main one dies. With no words or timestamps in common, the two have to be in step.
func TestEachCaptionOfAPairComesOnceHoweverTheyAreWordedAndCounted(t *testing.T) {
	for seed := range uint64(100) {
		r, m := rand.New(rand.NewPCG(seed, 1)), eventful(t)
		s := m.view("captions", media.DefaultBudget)
		main, backup := m.airPair(0)
		alike, stamped, leaps := r.IntN(2) == 0, r.IntN(2) == 0, r.IntN(2) == 0
		skew, gap := time.Duration(r.IntN(100)-50)*10*time.Millisecond, 50*time.Millisecond
		if !alike && !stamped {
			skew, gap = skew/5, time.Second
		}
		var lines []line
		var want []string
		counts, at, dies := [2]int{10, []int{0, 8, 9, 10, 11, 500}[r.IntN(6)]}, time.Second, 8+r.IntN(8)
		for n := range 20 {
			at += gap + time.Duration(r.IntN(100))*10*time.Millisecond
			l := line{at: at, text: fmt.Sprint("c", n)}
			if want = append(want, l.text); stamped {
				l.stamp = at
			}
			missedBy := r.IntN(8)
			for i, from := range []*encoder{main, backup} {
				missed := i == missedBy && n > 1 && n < dies || from == main && n >= dies
				if l.from, l.seq = from, counts[i]; !missed {
					lines = append(lines, l)
				}
				if !missed || leaps {
					counts[i]++
				}
				if l.at += skew; !alike {
					l.text = strings.ToUpper(l.text)
				}
			}
			if n == dies {
				lines = append(lines, line{from: main, at: at})
			}
		}
		m.tell(lines)
		got := strings.Fields(strings.ToLower(s.story()))
		if skew.Abs() > 150*time.Millisecond || skew > 0 && !leaps { // the lead waits only at a gap in its numbers, and not for long
			slices.Sort(got)
			slices.Sort(want)
		}
		if !slices.Equal(got, want) || !slices.IsSorted(s.numbers()) || s.told("renumbered") {
			t.Errorf("seed %d (alike %v, stamped %v, leaps %v, skew %v, dies at %d): %s, as %v", seed, alike, stamped, leaps, skew, dies, s.story(), s.numbers())
		}
	}
}

func TestAnEventKeepsItsNumberUnlessThatHasBeenPassed(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	var lines []line
	for n, text := range strings.Fields("a b c d") {
		at := time.Duration(n) * time.Second
		if lines = append(lines, line{backup, at, 100 + n, 0, text}); text != "c" {
			lines = append(lines, line{main, at, 10 + n, 0, text})
		}
	}
	m.tell(append(lines, line{main, 5 * time.Second, 20, 0, "e"}, line{main, 6 * time.Second, 18, 0, "f"}, line{main, 7 * time.Second, 30, 0, "g"}))
	if s.wantStory(t, "a b c d e f g"); !slices.Equal(s.numbers(), []int{10, 11, 12, 13, 20, 21, 30}) {
		t.Errorf("the numbers are %v", s.numbers())
	}
}

// Their first few may meet by chance, so that they pass for one.
func TestTwoCaptionersWhoDivideTheSpeechDifferentlyAreNotMixed(t *testing.T) {
	const settled, dies, ends = 10 * time.Second, 40 * time.Second, 50 * time.Second
	var sent, strays int
	for seed := range uint64(20) {
		r, m := rand.New(rand.NewPCG(seed, 2)), eventful(t)
		s := m.view("captions", media.DefaultBudget)
		main, backup := m.airPair(0)
		lines := []line{{from: main, at: dies}}
		speak := func(from *encoder, first int, at, until time.Duration) {
			for n := first; at < until; n, at = n+1, at+time.Duration(50+r.IntN(150))*10*time.Millisecond {
				lines = append(lines, line{from, at, n, at, fmt.Sprint(first, "-", n)})
			}
		}
		speak(main, 500, 0, dies)
		speak(backup, 1000*int(seed%2), 7*time.Millisecond, ends)
		m.tell(lines)
		got := strings.Fields(s.story())
		for _, l := range lines {
			switch came := slices.Contains(got, l.text); {
			case l.at > dies+time.Second && !came:
				t.Errorf("seed %d: %s was lost after the failover", seed, l.text)
			case l.at > settled && l.at < dies-time.Second:
				if sent++; came != (l.from == main) {
					strays++
				}
			}
		}
	}
	if strays*50 > sent {
		t.Errorf("of %d captions, %d came from the standby or were lost", sent, strays)
	}
	t.Log(strays, "of", sent)
}

func TestCaptionsThatTwoSourcesSendInTurnAllCome(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	m.tell([]line{{main, 0, 0, 0, "a"}, {backup, time.Second, 1, 0, "b"}, {main, 2 * time.Second, 2, 0, "c"}, {backup, 3 * time.Second, 7, 0, "d"}})
	s.wantStory(t, "a b c d")
}

// Its pictures are on time. With other words and no timestamps, it would be like one that counts lower.
func TestAStandbyWhoseCaptionsAreLateRepeatsNone(t *testing.T) {
	for _, late := range []time.Duration{1300 * time.Millisecond, 7300 * time.Millisecond} {
		for _, gap := range []time.Duration{time.Second, 2500 * time.Millisecond} {
			for _, alike := range []bool{true, false} {
				m := eventful(t)
				main, backup := m.airPair(0)
				var s *screen
				var lines []line
				for n := range 30 {
					l := line{main, time.Duration(n) * gap, n, 0, fmt.Sprint("c", n)}
					if !alike {
						l.stamp = l.at + time.Hour
					}
					if lines = append(lines, l); !alike {
						l.text = strings.ToUpper(l.text)
					}
					l.from, l.at = backup, l.at+late
					lines = append(lines, l)
				}
				joins := m.clock() + 12*gap
				m.each = append(m.each, func() {
					if s == nil && m.clock() >= joins {
						s = m.view("captions", media.DefaultBudget)
					}
				})
				m.tell(lines)
				wrong := func(g *media.Group) bool {
					_, text, _ := g.Frames[0].Split()
					return string(text) != fmt.Sprint("c", g.Seq)
				}
				if len(s.groups) < 18 || slices.ContainsFunc(s.groups, wrong) {
					t.Errorf("%v late, %v apart: %s, as %v", late, gap, s.story(), s.numbers())
				}
			}
		}
	}
}

func TestTheSameWordsComeAsOftenAsTheyAreSaid(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	lines := []line{{from: main, at: 2900 * time.Millisecond}}
	for n := range 12 {
		at := time.Duration(n) * 500 * time.Millisecond
		if lines = append(lines, line{backup, at + 100*time.Millisecond, n, 0, "la"}); n < 6 {
			lines = append(lines, line{main, at, 50 + n, 0, "la"})
		}
	}
	m.tell(lines)
	s.wantStory(t, strings.TrimSpace(strings.Repeat("la ", 12)))
}

func TestACaptionThatIsNearlyStaleWaitsForNoEarlierOne(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", 150*time.Millisecond)
	main, _ := m.airPair(0)
	m.tell([]line{{main, 0, 0, 0, "a"}, {main, time.Second, 1, 0, "b"}, {main, 2 * time.Second, 3, 0, "d"}})
	s.wantStory(t, "a b d")
}
