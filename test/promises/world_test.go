package promises

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// layout is a mesh, and where sources and viewers connect to it.
type layout struct {
	links        string
	main, backup string   // ingresses; no backup if empty
	edges        []string // library viewers list all, and stock ones use the first
}

// The transports. Only some carry a URL, and lite-04 has no other place for a query.
var (
	schemes     = []string{"ws", "wss", "tls", "moql", "https"}
	bareSchemes = []string{"tls", "moql"}
)

// anyCertificate accepts the ones that --dev relays make for themselves.
var anyCertificate = &tls.Config{InsecureSkipVerify: true}

// pickScheme draws a transport. The proxies carry only TCP.
func pickScheme(random *rand.Rand, legacy, proxied bool) string {
	fit := slices.DeleteFunc(slices.Clone(schemes), func(s string) bool {
		return legacy && slices.Contains(bareSchemes, s) || proxied && slices.Contains(udpSchemes, s)
	})
	return fit[random.IntN(len(fit))]
}

// cast is who takes part in a run. Each viewer watches each channel.
type cast struct {
	channels []channel
	viewers  []viewer
	flags    map[string][]string // by relay
	site     bool                // the relays are near each other, and the edges have public addresses
	spare    string              // a second relay for the main source, which must then be our library
	old      []string            // relays that start as the older release
	later    []string            // relays that are down until the script starts them
	listed   bool                // the relays have a line-up with the sources and the tracks' names
	knownBug func(Finding) bool  // reports whether a breach is one that the run may have, now and then
}

// world is one run: a mesh with every kind of channel and viewer.
type world struct {
	t        *testing.T
	ctx      context.Context
	layout   layout
	site     bool
	spare    string
	mesh     *meshtest.Mesh
	epoch    time.Time
	links    map[string]*proxy
	channels []*channel
	sources  map[string][]*source // the latest lives, by name
	random   *rand.Rand           // the script's
	tasks    sync.WaitGroup

	mu      sync.Mutex
	rec     Record
	stopped Time // when the viewers were told to stop reading; 0 until then
}

func (w *world) now() Time { return time.Since(w.epoch) }

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) must(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

// record plays a script, and returns what happened.
func record(t *testing.T, l layout, c cast, seed uint64, script func(*world)) *Record {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w := &world{t: t, ctx: ctx, layout: l, site: c.site, spare: c.spare, mesh: meshtest.New(t, l.main), links: map[string]*proxy{}, sources: map[string][]*source{}}
	w.rec.Down, w.rec.Running, w.rec.Full = map[string][]Span{}, map[string][]Span{}, map[string][]Span{}
	delay := 10 * time.Millisecond
	if c.site {
		delay = 0
	}
	for _, link := range strings.Fields(l.links) {
		from, to, _ := strings.Cut(link, "-")
		w.must(w.mesh.AddTopology(from + " " + to))
		w.links[link] = w.newProxy(w.mesh.Relay(to).Addr, delay, 0)
		w.mesh.Relay(from).AddPeer(w.links[link].addr, 1)
		w.rec.Links = append(w.rec.Links, [2]string{from, to})
	}
	for name, flags := range c.flags {
		w.mesh.Relay(name).Args = append(w.mesh.Relay(name).Args, flags...)
	}
	for _, edge := range l.edges {
		if r := w.mesh.Relay(edge); c.site {
			r.Args = append(r.Args, "--public-address", r.Addr)
		}
	}
	if c.listed {
		w.list(c.channels)
	}
	var started []*localmesh.Relay
	for _, r := range w.mesh.Relays() {
		r.Args[slices.Index(r.Args, "--name")+1] = strings.TrimSuffix(r.Name, Twin)
		switch {
		case slices.Contains(c.later, r.Name):
			w.rec.Down[r.Name] = []Span{{-Forever, Forever}}
			continue
		case slices.Contains(c.old, r.Name):
			w.startOld(r.Name)
		default:
			w.must(r.Start())
		}
		started = append(started, r)
	}
	for _, r := range started {
		w.must(r.WaitReady(meshtest.Context(t)))
	}
	w.epoch = time.Now()
	random := rand.New(rand.NewPCG(seed, 0))
	w.random = random
	for _, ch := range c.channels {
		ch.scheme = pickScheme(random, ch.legacy, false)
		if !ch.fixed {
			ch.phase = sec/2 + Time(random.Int64N(int64(2*sec)))
			ch.skew = Time(random.IntN(3)-1) * 400 * time.Millisecond
		}
		w.channels = append(w.channels, &ch)
	}
	w.start("main")
	if l.backup != "" {
		w.start("backup")
	}
	w.tasks.Go(w.timeSelf)
	for _, r := range w.mesh.Relays() {
		w.tasks.Go(func() { w.sampleRoutes(r.Name, r.AdminAddr) })
	}
	for _, edge := range l.edges {
		w.tasks.Go(func() { w.sampleLoad(edge) })
	}
	w.at(2)
	for _, v := range c.viewers {
		for _, ch := range w.channels {
			if v.budget <= defaultBudget || ch.patient {
				w.admit(v, ch, 2*sec)
			}
		}
		w.admit(v, &channel{name: "unknown"}, 2*sec)
	}
	script(w)
	w.locked(func() { w.stopped = w.now() })
	cancel()
	w.tasks.Wait()
	for _, all := range w.sources {
		for _, s := range all {
			s.encoder.Wait()
		}
	}
	for _, watch := range w.rec.Watches {
		if watch.Stock {
			w.rec.Hiccups = append(w.rec.Hiccups, sortBursts(watch.Events)...)
		}
	}
	return &w.rec
}

// admit starts a viewer, within some time.
func (w *world) admit(v viewer, home *channel, within Time) {
	random := rand.New(rand.NewPCG(w.random.Uint64(), 1))
	v.scheme = cmp.Or(v.scheme, pickScheme(random, v.legacy, v.lineFreezes))
	next := func(ctx context.Context) (*channel, context.Context) {
		if !v.zaps {
			return home, ctx
		}
		ctx, cancel := context.WithCancel(ctx)
		time.AfterFunc(sec+Time(random.Int64N(int64(11*sec))), cancel)
		return w.channels[random.IntN(len(w.channels))], ctx
	}
	if v.zaps {
		v.name += "-from-" + home.name
	}
	var urls []string
	edges := slices.Clone(w.layout.edges)
	if v.contrary {
		slices.Reverse(edges)
	}
	for _, edge := range edges {
		addr := w.mesh.Relay(edge).Addr
		switch {
		case v.slow && slices.Contains(udpSchemes, v.scheme):
			addr = w.newLossyLine(addr, random.Uint64(), slowByte)
		case v.slow:
			addr = w.newProxy(addr, farDelay, slowByte).addr
		case v.far && slices.Contains(udpSchemes, v.scheme):
			addr = w.newLossyLine(addr, random.Uint64(), 0)
		case v.far:
			addr = w.newProxy(addr, farDelay, 0).addr
		case v.lineFreezes:
			line := w.newProxy(addr, 0, 0)
			addr = line.addr
			for _, nap := range naps {
				time.AfterFunc(nap.From-w.now(), func() { line.freeze(true, true) })
				time.AfterFunc(nap.To-w.now(), func() { line.freeze(false, false) })
			}
		}
		urls = append(urls, v.scheme+"://"+addr+"/")
	}
	w.tasks.Go(func() {
		sleep(w.ctx, Time(random.Int64N(int64(within))))
		if v.stock {
			w.watchStock(v, edges[0], urls[0], next)
		} else {
			w.watchLibrary(v, edges, urls, next)
		}
	})
}

// tolerance is how late the recorder may run unremarked.
const tolerance = 100 * time.Millisecond

// timeSelf records when this process's timers ran later than that.
func (w *world) timeSelf() {
	const tick = 10 * time.Millisecond
	for last := w.now(); sleep(w.ctx, tick); last = w.now() {
		if now := w.now(); now-last > tick+tolerance {
			w.locked(func() { w.rec.Hiccups = append(w.rec.Hiccups, Span{last, now}) })
		}
	}
}

func (w *world) sampleRoutes(relay, admin string) {
	c := http.Client{Timeout: sec / 2}
	for sleep(w.ctx, sec/4) {
		at := w.now()
		resp, err := c.Get("http://" + admin + "/routes")
		if err != nil {
			continue // the relay is down
		}
		var routes []Route
		_ = json.NewDecoder(resp.Body).Decode(&routes) // and here it went down meanwhile
		resp.Body.Close()
		for i := range routes {
			routes[i].At, routes[i].Took, routes[i].AtTwin = at, w.now()-at, strings.HasSuffix(relay, Twin)
		}
		w.locked(func() { w.rec.Routes = append(w.rec.Routes, routes...) })
	}
}

// at waits until a second of the run.
func (w *world) at(second float64) *world {
	sleep(w.ctx, Time(second*float64(sec))-w.now())
	return w
}

func (w *world) fault(planned bool, what string, struck ...string) {
	w.rec.Faults = append(w.rec.Faults, Fault{At: w.now(), Planned: planned, What: what, Struck: struck})
}

// start begins a new life of a source of every channel.
func (w *world) start(name string) {
	w.startAs(Life{Name: name}, func(ch *channel) uint64 { return ch.first })
}

func (w *world) startAs(life Life, first func(*channel) uint64) {
	w.fault(true, "start", life.Name)
	life.Relay = cmp.Or(life.Relay, map[string]string{"main": w.layout.main, "backup": w.layout.backup}[life.Name])
	if life.Name == "main" {
		life.Spare = w.spare
	}
	w.sources[life.Name] = nil
	for _, ch := range w.channels {
		life := life
		w.sources[life.Name] = append(w.sources[life.Name], w.startSource(ch, &life, first(ch)))
	}
}

// strike does something to the named sources of every channel.
func (w *world) strike(do func(*source), names ...string) { w.each(false, do, names) }

// ease is strike for what must cost viewers nothing.
func (w *world) ease(do func(*source), names ...string) { w.each(true, do, names) }

func (w *world) each(planned bool, do func(*source), names []string) {
	w.fault(planned, "sources", names...)
	for _, name := range names {
		for _, s := range w.sources[name] {
			do(s)
		}
	}
}

func (w *world) down(planned bool, name string) {
	w.fault(planned, "down", name)
	w.rec.Down[name] = append(w.rec.Down[name], Span{w.now(), Forever})
}

func (w *world) up(what, name string) {
	w.fault(true, what, name)
	w.rec.Down[name][len(w.rec.Down[name])-1].To = w.now()
}

func (w *world) crash(relay string) { w.down(false, relay); w.mesh.Relay(relay).Kill() }
func (w *world) pause(relay string) { w.down(false, relay); w.mesh.Relay(relay).Pause() }
func (w *world) wake(relay string)  { w.mesh.Relay(relay).Resume(); w.up("up", relay) }
func (w *world) heal(link string)   { w.links[link].freeze(false, false); w.up("up", link) }

func (w *world) restart(relay string) {
	from := w.now()
	w.mesh.Restart(relay)
	w.rec.Running[relay] = append(w.rec.Running[relay], Span{from, w.now()})
	w.up(Restart, relay)
}

// startOld runs the older release as a relay. Its next restart is an upgrade.
func (w *world) startOld(relay string) {
	r := w.mesh.Relay(relay)
	r.Process = w.mesh.Exec(relay, exec.Command(*older, r.Args...))
}

func (w *world) drain(relay string) {
	from := w.now()
	w.down(true, relay)
	w.must(w.mesh.Relay(relay).Stop(w.ctx))
	w.rec.Running[relay] = append(w.rec.Running[relay], Span{from, w.now()})
}

// starve lets a relay run a tenth of the time, until a second of the run.
func (w *world) starve(relay string, until Time) { w.ration(relay, sec/50, sec/5, until) }

// ration lets a relay run only for a part of every cycle.
func (w *world) ration(relay string, part, cycle, until Time) {
	w.down(false, relay)
	w.rec.Faults[len(w.rec.Faults)-1].Lasts = until - w.now()
	w.throttle(relay, part, cycle, until)
	w.up("up", relay)
}

// hobble lets a relay run a quarter of the time from now on. It still owes every promise.
func (w *world) hobble(relay string) {
	w.fault(false, "hobble", relay)
	w.rec.Faults[len(w.rec.Faults)-1].Lasts = Forever
	w.tasks.Go(func() { w.throttle(relay, sec/25, 4*sec/25, Forever) })
}

func (w *world) throttle(relay string, part, cycle, until Time) {
	for r := w.mesh.Relay(relay); w.now() < until && w.ctx.Err() == nil; sleep(w.ctx, part) {
		r.Pause()
		sleep(w.ctx, cycle-part)
		r.Resume()
	}
}

// cut freezes a link "a-b" from a to b, from b to a, or both.
func (w *world) cut(link string, out, back bool) {
	w.down(false, link)
	w.links[link].freeze(out, back)
}
