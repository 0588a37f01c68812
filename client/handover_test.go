package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
)

// handOvers watches until some time, and returns each group's age in tenths of a second, on arrival and at hand-over.
func (w *world) handOvers(cfg client.WatcherConfig, opts client.SubscribeOptions, until time.Duration) string {
	cfg.Mesh = w.mesh()
	watcher, err := client.NewWatcher(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	defer watcher.Close()
	sub, err := watcher.Subscribe("tv", "video", opts)
	if err != nil {
		w.t.Fatal(err)
	}
	time.AfterFunc(time.Until(w.start.Add(until)), sub.Close)
	var story []string
	for event, err := sub.Next(w.ctx); err == nil; event, err = sub.Next(w.ctx) {
		switch e := event.(type) {
		case *client.Group:
			born := w.start.Add(time.Duration(e.Seq-100) * groupLength)
			story = append(story, fmt.Sprintf("%.1f/%.1f", e.Arrived.Sub(born).Seconds(), time.Since(born).Seconds()))
		case client.Signal:
			story = append(story, e.Kind.String())
		}
	}
	return strings.Join(story, " ")
}

func TestGroupsAreHandedOverAtOneAge(t *testing.T) {
	const ms, atOnce = time.Millisecond, "1.5/1.5 1.5/1.5 1.5/1.5"
	for name, c := range map[string]struct {
		cfg  client.WatcherConfig
		opts client.SubscribeOptions
		want string
	}{
		"by default":     {want: "1.5/1.5 1.5/2.9 1.5/2.9"},
		"a long budget":  {opts: client.SubscribeOptions{Budget: 20 * time.Second}, want: "1.5/1.5 1.5/2.9 1.5/2.9"},
		"a short budget": {opts: client.SubscribeOptions{Budget: 3200 * ms}, want: "1.5/1.5 1.5/2.1 1.5/2.1"},
		"a shorter one":  {opts: client.SubscribeOptions{Budget: 2500 * ms}, want: atOnce},
		"an earlier age": {opts: client.SubscribeOptions{Age: 2300 * ms}, want: "1.5/1.5 1.5/2.3 1.5/2.3"},
		"a later age":    {opts: client.SubscribeOptions{Age: 5 * time.Second}, want: "1.5/1.5 1.5/2.9 1.5/2.9"},
		"none":           {opts: client.SubscribeOptions{Age: client.AtOnce}, want: atOnce},
		"events":         {opts: client.SubscribeOptions{Sparse: true}, want: atOnce},
		"early frames":   {client.WatcherConfig{Delivery: client.DeliveryStream}, client.SubscribeOptions{Early: true}, atOnce},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				if got := w.handOvers(c.cfg, c.opts, 7200*ms); got != c.want {
					t.Errorf("the ages are %s, not %s", got, c.want)
				}
			})
		})
	}
}

func TestAGroupThatIsHeldOutlastsItsRelay(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		time.AfterFunc(3700*time.Millisecond, w.relays[0].crash)
		if got, want := w.handOvers(client.WatcherConfig{}, client.SubscribeOptions{}, 7200*time.Millisecond), "1.5/1.5 1.5/2.9 1.5/2.9"; got != want {
			t.Errorf("the ages are %s, not %s", got, want)
		}
	})
}

func TestAGroupThatComesAfterItsAgeIsNotHeld(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		time.AfterFunc(3400*time.Millisecond, func() { w.relays[0].freeze(1800 * time.Millisecond) })
		if got, want := w.handOvers(client.WatcherConfig{}, client.SubscribeOptions{}, 7200*time.Millisecond), "1.5/1.5 3.2/3.2 1.5/2.9"; got != want {
			t.Errorf("the ages are %s, not %s", got, want)
		}
	})
}

func TestAGroupThatFollowsAGapIsNotHeld(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		time.AfterFunc(2200*time.Millisecond, func() { r.with(func() { r.open = nil }) })
		if got, want := w.handOvers(client.WatcherConfig{}, client.SubscribeOptions{}, 9200*time.Millisecond), "1.5/1.5 1.5/1.5 1.5/2.9"; got != want {
			t.Errorf("the ages are %s, not %s", got, want)
		}
	})
}

func TestAGroupThatIsDatedTooLateIsHeldNoLonger(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		time.AfterFunc(2200*time.Millisecond, func() { r.with(func() { r.open.Born = r.open.Born.Add(300 * time.Millisecond) }) })
		if got, want := w.handOvers(client.WatcherConfig{}, client.SubscribeOptions{}, 7200*time.Millisecond), "1.5/1.5 1.5/2.9 1.5/2.9"; got != want {
			t.Errorf("the ages are %s, not %s", got, want)
		}
	})
}

func TestTheEndFollowsTheLastGroupThatIsHeld(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		time.AfterFunc(3600*time.Millisecond, func() { w.relays[0].signal(contract.Ended) })
		if got, want := w.handOvers(client.WatcherConfig{}, client.SubscribeOptions{}, 5*time.Second), "1.5/1.5 1.5/2.9 ended"; got != want {
			t.Errorf("the ages are %s, not %s", got, want)
		}
	})
}
