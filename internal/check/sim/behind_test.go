package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

// warned is a viewer that keeps what it is told of slow links.
type warned struct {
	*viewer
	told *[]warning
}

type warning struct {
	link string
	at   time.Duration
}

func (v warned) Behind(link string) { *v.told = append(*v.told, warning{link, v.Elapsed()}) }

// warnings plays a scenario, and returns what its viewer was told, and when its first source's ingress first had word of a slow link.
func warnings(t *testing.T, text string) (told []warning, ingress warning) {
	t.Helper()
	w, err := newWorld("scenario", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.tamper = func(v *viewer) contract.Sink { return warned{v, &told} }
	for at := time.Second; at < 40*time.Second; at += 100 * ms {
		w.After(at, func() {
			for _, f := range w.sources[0].host.node.Feeds.Feeds() {
				if link := f.Behind(); link != "" && ingress.link == "" && len(f.Hops()) == 1 {
					ingress = warning{link, at}
				}
			}
		})
	}
	if w.play(); w.result.Breach != nil {
		t.Fatal(w.result.Breach)
	}
	return told, ingress
}

func TestViewersAndTheSourceAreToldOfALinkThatIsTooSlow(t *testing.T) {
	const slows = 6 * time.Second
	for percent, within := range map[int]time.Duration{10: 2500 * ms, 33: 2500 * ms, 67: 3500 * ms, 90: 7 * time.Second} {
		for link, n := range map[string]narrowLink{"near>edge": {percent: percent}, "gateway>near": {percent: percent, upstream: true, lone: true}} {
			t.Run(fmt.Sprint(percent, link), func(t *testing.T) {
				t.Parallel()
				told, ingress := warnings(t, n.with())
				if len(told) < 5 || told[0].at > slows+within || slices.ContainsFunc(told, func(w warning) bool { return w.link != link }) {
					t.Errorf("the viewer was told %v", told)
				}
				if ingress.link != link || ingress.at > slows+within+200*ms {
					t.Errorf("the ingress was told %v", ingress)
				}
			})
		}
	}
}

func TestNobodyIsToldOfALinkThatWillDo(t *testing.T) {
	for name, text := range map[string]string{
		"it carries a failover's backlog": narrowLink{percent: 130}.with(sourceStalls + ", at: 21.7s"),
		"the source is slow":              narrowLink{percent: 130, lone: true}.with(sourceSlows + ", at: 20s"),
		"there is a way round":            diamond{declared: true}.with("do: slow, links: [[left, a]], rate: 20kbit, at: 12s"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if told, ingress := warnings(t, text); len(told) > 0 || ingress.link != "" {
				t.Errorf("the viewer was told %v, and the ingress %v", told, ingress)
			}
		})
	}
}
