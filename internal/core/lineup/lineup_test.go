package lineup

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/pattern"
)

// numbered returns a line-up whose rules have the periods 1, 2, 3 and so on.
func numbered(patterns ...string) *Lineup {
	var rules []Rule
	for i, text := range patterns {
		rules = append(rules, Rule{pattern.MustParse(text), Entry{Period: time.Duration(i + 1)}})
	}
	return New(Declared, rules...)
}

func TestTheFirstEntryThatMatchesApplies(t *testing.T) {
	l := numbered("news/one", "news/*", "news/two", "/sport//one/", "sport/**", "sport/one", "**/hd")
	for channel, want := range map[string]time.Duration{
		"news/one": 1, "news/two": 2, "news/two/hd": 7, "news": 0, "sport/one": 4, "sport": 5, "sport/one/hd": 5, "film": 0,
	} {
		if got := l.Find(channel).Period; got != want {
			t.Errorf("%s has entry %d, want %d", channel, got, want)
		}
	}
}

func TestAnEntryIsHiddenByAnEarlierOneThatHasAllItsChannels(t *testing.T) {
	l := numbered("news/one", "news/*", "news/two", "news/one", "news/cam-*", "news/**", "sport/*")
	for i, want := range []int{0, 1, 1, 0, 1, 5, 6} {
		if by, hidden := l.Hidden(i); by != want || hidden != (want != i) {
			t.Errorf("rule %d is hidden by %d (%v), want %d", i, by, hidden, want)
		}
	}
}

func TestAnEntrysTimingBeatsTheRelays(t *testing.T) {
	l := New(Declared, Rule{pattern.MustParse("old/*"), Entry{Timing: Guess}}, Rule{Match: pattern.MustParse("new/*")})
	for channel, want := range map[string]Timing{"old/one": Guess, "new/one": Declared, "other": Declared} {
		if got := l.Find(channel).Timing; got != want {
			t.Errorf("%s has timing %d, want %d", channel, got, want)
		}
	}
	if got := (*Lineup)(nil).Find("any").Timing; got != Unstated {
		t.Errorf("no line-up gives timing %d", got)
	}
}

func TestOnlyTracksThatNeverPauseAreDeclared(t *testing.T) {
	e := Entry{Period: time.Second}
	if got := e.Declaration("any"); got.Period != time.Second {
		t.Errorf("with no tracks listed, got %+v", got)
	}
	e.Tracks = []Track{
		{Name: "video", Kind: Video, Period: time.Second, Frames: 25},
		{Name: "mic", Kind: Audio, Period: time.Second, Rests: true},
		{Name: "captions", Kind: Events},
	}
	for track, want := range map[string]media.Declaration{"video": {Period: time.Second, Frames: 25}, "mic": {}, "captions": {}, "other": {}} {
		if got := e.Declaration(track); got != want {
			t.Errorf("%s: got %+v, want %+v", track, got, want)
		}
	}
}

func TestASourceMayEnterWhereverAnyIngressLetsIt(t *testing.T) {
	older := Entry{Period: 1, Sources: []Source{{"main", []string{"b", "a"}}}}
	newer := Entry{Period: 2, Sources: []Source{{"main", []string{"c", "a"}}, {"backup", []string{"d"}}}}
	want := Entry{Period: 1, Sources: []Source{{"main", []string{"a", "b", "c"}}, {"backup", []string{"d"}}}}
	if got := Merge([]Entry{{}, older, newer}); !reflect.DeepEqual(got, want) || len(older.Sources[0].Relays) != 2 {
		t.Errorf("got %+v from %+v", got, older)
	}
}

func TestTheIndexFindsWhatAScanWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(parts ...string) string {
		path := make([]string, 1+random.IntN(3))
		for i := range path {
			path[i] = parts[random.IntN(len(parts))]
		}
		return strings.Join(path, "/")
	}
	for range 5000 {
		var texts []string
		for len(texts) < 6 {
			if text := draw("a", "ab", "*", "a*", "*b", "**"); strings.Count(text, "**") < 2 {
				texts = append(texts, text)
			}
		}
		l, channel := numbered(texts...), draw("a", "ab", "b")
		want := 1 + slices.IndexFunc(l.rules, func(r Rule) bool { return r.Match.Matches(channel) })
		if got := int(l.Find(channel).Period); got != want {
			t.Fatalf("%s in %q: got entry %d, want %d", channel, texts, got, want)
		}
		want = slices.IndexFunc(l.rules, func(r Rule) bool { return r.Match.Contains(l.rules[5].Match) })
		if got, _ := l.Hidden(5); got != want {
			t.Fatalf("%q: the last is hidden by %d, want %d", texts, got, want)
		}
	}
}

func BenchmarkFindAmongTenThousandPatterns(b *testing.B) {
	texts := make([]string, 10_000)
	for i := range texts {
		texts[i] = fmt.Sprintf("tv/channel-%d/*", i)
	}
	l := numbered(texts...)
	for b.Loop() {
		l.Find("tv/channel-9999/hd")
	}
}
