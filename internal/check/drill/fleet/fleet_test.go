package fleet

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/localmesh"
)

// A flaw is what is wrong with a fake relay.
type flaw string

const (
	crashesInDrain flaw = "it crashes as it drains"
	hangsInDrain   flaw = "it hangs as it drains"
	hangs          flaw = "it hangs after 15 s"
	twinCrashes    flaw = "its twin crashes"
)

// fake is a relay's process.
type fake struct {
	context.Context
	exit   context.CancelCauseFunc
	flaw   flaw
	frozen chan struct{} // holds a value meanwhile
}

func (p *fake) Signal(s os.Signal) {
	switch {
	case s == syscall.SIGSTOP || s == syscall.SIGTERM && p.flaw == hangsInDrain:
		p.Pause()
	case s == syscall.SIGTERM && p.flaw != crashesInDrain:
		time.AfterFunc(2*time.Second, func() { p.exit(nil) })
	default:
		p.Kill()
	}
}

func (p *fake) Kill()        { p.exit(errors.New("killed")) }
func (p *fake) Pause()       { p.frozen <- struct{}{} }
func (p *fake) Resume()      { <-p.frozen }
func (p *fake) Exited() bool { return p.Err() != nil }
func (p *fake) Log() string  { return "" }

func (p *fake) Wait(context.Context) error {
	if <-p.Done(); errors.Is(context.Cause(p), context.Canceled) {
		return nil
	}
	return context.Cause(p)
}

// host runs one fake relay at a time, and serves its admin port.
type host struct {
	flaw    flaw
	running chan *fake // always holds the latest
}

func (h host) launch(name string, _ []string) (localmesh.Child, error) {
	p := &fake{flaw: h.flaw, frozen: make(chan struct{}, 1)}
	p.Context, p.exit = context.WithCancelCause(context.Background())
	if name == "a" {
		<-h.running
		h.running <- p
	} else if h.flaw == twinCrashes {
		p.Kill()
	}
	if h.flaw == hangs {
		time.AfterFunc(15*time.Second, p.Pause)
	}
	return p, nil
}

func (h host) RoundTrip(r *http.Request) (*http.Response, error) {
	p := <-h.running
	if h.running <- p; p.Exited() {
		return nil, syscall.ECONNREFUSED
	}
	if len(p.frozen) > 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("[]"))}, nil
}

func TestARelayIsHeldToWhatNoFaultExplains(t *testing.T) {
	const drain = "{do: drain, relays: [a], at: 5s}"
	for _, c := range []struct {
		faults        string
		flaw          flaw
		fails, silent bool
	}{
		{faults: drain},
		{faults: drain + ", {do: kill, relays: [a], at: 6s}"},
		{faults: "{do: drain, relays: [a], at: 5s, for: 1s}"},
		{faults: "{do: drain, relays: [a], at: 5s, for: 9s}"},
		{faults: "{do: kill, relays: [a], at: 5s, for: 9s}"},
		{faults: "{do: pause, relays: [a], at: 5s, for: 4s}"},
		{faults: "{do: power-off, relays: [a], at: 5s}"},
		{faults: "{do: twin, relays: [a], at: 5s}"},
		{faults: "{do: twin, relays: [a], at: 5s}", flaw: twinCrashes, fails: true},
		{faults: drain, flaw: crashesInDrain, fails: true},
		{faults: "{do: drain, relays: [a], at: 5s, for: 4s}", flaw: crashesInDrain, fails: true},
		{faults: drain, flaw: hangsInDrain, silent: true},
		{flaw: hangs, silent: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, err := plan.Parse("s.yaml", []byte("duration: 20s\nmesh: {relays: [a]}\nchannels: [{name: tv}]\nfaults: ["+c.faults+"]"))
			if err != nil {
				t.Fatal(err)
			}
			h := host{c.flaw, make(chan *fake, 1)}
			h.running <- nil
			f, err := Start(t.Context(), Config{
				Plan: p, Shard: plan.Shard{Count: 1}, Hosts: []string{"127.0.0.1:1"}, AdminPort: 2,
				Launch: h.launch, Admin: &http.Client{Transport: h, Timeout: 10 * time.Second},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			var out record.Record
			f.Run(t.Context(), plan.NewClock(time.Now()), &out)
			if silence := out.Relays[0].Unanswered; len(out.Failures) > 0 != c.fails || silence > 3*time.Second != c.silent {
				t.Errorf("[%s] %s: the failures are %q, and it was silent for %v", c.faults, c.flaw, out.Failures, silence)
			}
		})
	}
}

func TestTheOperatorsSettingsDoNotReachADrillsRelays(t *testing.T) {
	t.Setenv("HITLESS_CONFIG", "mesh.yaml")
	t.Setenv("GOGC", "77")
	f := Fleet{Config: Config{Binary: "printenv", Dir: t.TempDir()}}
	p, err := f.execute("a", []string{"GOGC", "HITLESS_CONFIG"})
	if err != nil {
		t.Fatal(err)
	}
	if _ = p.Wait(t.Context()); p.Log() != "77\n" {
		t.Errorf("the relay got %q", p.Log())
	}
}
