package room_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
)

const (
	ms       = time.Millisecond
	period   = 2 * time.Second
	bitrate  = 3e6
	group    = bitrate * 2
	batches  = 6 // that make a group; the last goes only when it is whole
	channels = 8
	// left is from a group's end until the usual deadline.
	left = 1900 * ms
	// noticing is how long a stalled source holds up its group.
	noticing = 250 * ms
	// held is how long after its end a library hands a group over.
	held = room.ResumeWithin - period
)

// machine is the truth about a relay, which its Room has to find out.
type machine struct {
	port  float64       // bit/s
	queue time.Duration // at the port, beyond which it drops
	burst float64       // bits that the port lets through at once after a rest, as a token bucket does
	cores float64       // work a second
	poor  float64       // share of the viewers whose own lines delay and lose packets
}

// world runs a Room in virtual time, in steps of a millisecond. It serves viewers as a relay does:
// the earliest deadline first, at the Room's pace and the cores' speed.
type world struct {
	sampler egress.Sampler
	machine
	room   *room.Room
	random *rand.Rand
	now    time.Duration

	classes   [channels][2]room.Class // by whether viewers take whole groups
	struck    [channels]int           // a group whose source fails at its end, or 0
	viewers   []*viewer
	waiting   []*viewer
	refused   int
	joiners   int // admitted, and not yet served
	portFree  time.Duration
	coresFree time.Duration
	cpu       time.Duration
	events    map[time.Duration][]func()
}

type viewer struct {
	quic               bool
	channel            int
	whole, mover, poor bool
	seat               room.Seat

	group, sent int // the group under way, and its batches
	resent      bool
	asked       time.Duration
	arrived     time.Duration   // of the last of those
	late        []time.Duration // how long after its end each group was delivered
}

func newWorld(m machine, seed uint64) *world {
	w := &world{machine: m, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}}
	w.room = room.New(room.Config{Cores: 1}, w.time())
	return w
}

func (w *world) time() time.Time { return time.Unix(0, 0).Add(w.now) }

func (w *world) after(d time.Duration, f func()) {
	at := (w.now + max(d, ms)).Truncate(ms)
	w.events[at] = append(w.events[at], f)
}

// offer has n viewers like v ask to watch, at random times within spread. Two in five want channel 0.
func (w *world) offer(n int, v viewer, spread time.Duration) {
	for range n {
		v := v
		if v.poor = w.random.Float64() < w.poor; w.random.Float64() > 0.4 {
			v.channel = 1 + w.random.IntN(channels-1)
		}
		w.after(time.Duration(w.random.Int64N(int64(spread))), func() { w.ask(&v) })
	}
}

func (w *world) ask(v *viewer) {
	// A relay decides in the newcomer's first turn, which comes after those of the newcomers before it.
	if !v.mover && (w.room.Patience(w.time()) > 0 || w.joiners > 8) {
		w.after(time.Duration(w.random.Int64N(int64(100*ms))), func() { w.ask(v) })
		return
	}
	price, class := room.Price{Period: period, Size: group, AtEnd: group / batches, Left: left, Weight: 1, QUIC: v.quic}, &w.classes[v.channel][0]
	if v.whole {
		price.AtEnd, class = group, &w.classes[v.channel][1]
	}
	var ok bool
	if v.seat, ok = w.room.Admit(class, price, v.mover, w.time()); !ok {
		w.refused++
		return
	}
	v.group, v.asked = int(w.now/period)-1, w.now
	w.viewers = append(w.viewers, v)
	w.joiners++
	w.wake(v)
}

// strike makes the sources of some channels stall at the end of the next group to begin.
func (w *world) strike(some ...int) {
	for _, c := range some {
		w.struck[c] = int(w.now/period) + 1
	}
}

// ready returns when v's next write can be made.
func (w *world) ready(v *viewer) time.Duration {
	born := time.Duration(v.group) * period
	switch {
	case !v.whole && v.sent < batches-1 && len(v.late) > 0 && !v.resent:
		return born + time.Duration(v.sent+1)*period/batches
	case w.struck[v.channel] == v.group:
		return born + period + noticing
	}
	return born + period
}

func (w *world) wake(v *viewer) {
	w.after(w.ready(v)-w.now, func() {
		i, _ := slices.BinarySearchFunc(w.waiting, v, func(a, b *viewer) int { return cmp.Or(cmp.Compare(a.deadline(), b.deadline()), -1) })
		w.waiting = slices.Insert(w.waiting, i, v)
	})
}

func (v *viewer) deadline() time.Duration {
	end := time.Duration(v.group+1) * period
	switch {
	case len(v.late) > 0 && v.whole:
		return end + slices.Min(v.late)/2
	case len(v.late) > 0:
		return end + held
	case v.mover:
		return 0
	}
	return v.asked + time.Second
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += ms {
		for _, f := range w.events[w.now] {
			f()
		}
		delete(w.events, w.now)
		if w.now%room.ReadEvery == 0 {
			w.room.Read(room.Reading{CPU: w.cpu}, w.time())
			w.cpu = 0
		}
		for len(w.waiting) > 0 && w.coresFree < w.now+ms && w.room.Wait(w.time()) == 0 {
			v := w.waiting[0]
			w.waiting = w.waiting[1:]
			w.serve(v)
		}
	}
}

func (w *world) serve(v *viewer) {
	end := time.Duration(v.group+1) * period
	if w.struck[v.channel] == v.group && w.now >= end && !v.resent {
		v.sent, v.resent = 0, true
	}
	n := 1
	if w.now >= w.ready(v) && w.now >= end {
		n = batches - v.sent
	}
	v.arrived = max(v.arrived, w.write(v, float64(n)*group/batches))
	if v.sent += n; v.sent == batches {
		late := v.arrived - end
		if !v.whole && len(v.late) > 0 {
			late = max(late, held)
		}
		if len(v.late) == 0 {
			w.joiners--
		}
		v.late, v.group, v.sent, v.resent = append(v.late, late), v.group+1, 0, false
	}
	w.wake(v)
}

// write sends bits, and returns when they will have passed the port.
func (w *world) write(v *viewer, bits float64) time.Duration {
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	work := bits
	if v.sent == 0 {
		work = room.Work(bits, 1)
	}
	took := seconds(work / w.cores)
	w.coresFree, w.cpu = max(w.coresFree, w.now)+took, w.cpu+took

	w.room.Book(bits, w.time())
	write := room.Write{Bits: bits, Work: work, Began: w.time()}
	probe, watched := offer(w.room, &w.sampler, write)
	queued := max(w.portFree-w.now, 0)
	w.portFree = max(w.portFree, w.now-seconds(w.burst/w.port)) + seconds(bits/w.port)
	w.after(queued, func() { w.room.Done(write, w.time()) })
	if watched {
		probe.Late = min(queued, w.queue) > egress.QueueAllowance || v.poor && w.random.IntN(2) == 0
		probe.Timely = !probe.Late
		probe.Lost = queued > w.queue || v.poor && w.random.IntN(10) == 0
		probe.First = len(v.late) == 0
		w.after(egress.QueueAllowance, func() { w.room.Answered(probe, w.time()) })
		w.after(320*ms, func() { w.room.Observe(probe, w.time()) })
	}
	return max(w.portFree, w.now)
}

// use is the share of the port that the viewers take, or that of the cores if it is larger. Those are
// filled to 60% where a port is to 62%, and count for so much more.
func (w *world) use() float64 {
	n := float64(len(w.viewers))
	return max(n*bitrate/w.port, n*room.Work(group, 1)/period.Seconds()/w.cores*0.62/0.6)
}

// carries is how many viewers would use all of the machine.
func (m machine) carries() int {
	return int(min(m.port/bitrate, m.cores*period.Seconds()/room.Work(group, 1)))
}

// harm counts the viewers who have frozen, with 1 s of margin, or have had a group too late for
// the default budget, and forgets the past but for each viewer's earliest group.
func (w *world) harm() (froze, skipped int) {
	for _, v := range w.viewers {
		if len(v.late) < 2 {
			continue
		}
		earliest, frozen := time.Duration(math.MaxInt64), false
		for _, late := range v.late[1:] {
			earliest = min(earliest, late)
			frozen = frozen || late > earliest+time.Second
		}
		if frozen {
			froze++
		}
		if slices.Max(v.late[1:]) > period {
			skipped++
		}
		v.late = []time.Duration{0, earliest}
	}
	return froze, skipped
}

// offer gives a Room a write that can be watched.
func offer(r *room.Room, sampler *egress.Sampler, w room.Write) (probe egress.Probe, picked bool) {
	picked = sampler.Pick(w.Began)
	return r.Send(w, picked), picked
}
