package admit

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/transport/socket"
)

// An HLS player takes a seat with the index, and keeps it by reloading its playlists. One that is steered has an id, and
// can be refused and handed over, since it has other relays. Any other is known only by its connection, and is never turned out.
// What an address takes beyond its seats is loose: it goes last, and is no load. See journal/hls-seats.md.

const (
	// A seat lapses after so many readings, which a pause does not use up, or after three target durations if that is longer.
	seatLasts = 3
	// While the relay is recovering its player may be waiting for a handshake, and can have it back untested for so many more.
	seatWaits      = 15
	maxPlayerSeats = 1 << 17
	// An address may take slack times its seats' bitrates, and be ahead of that by a playlist's worth.
	// Its first few answers need no seat, since a player that moves may ask for its segments first.
	slack, ahead, firstAnswers = 1.5, 16 * time.Second, 8
	// headers is the bytes of HTTP's, and of the packets that an exchange leaves part empty.
	headers = 500
)

// Player is who has asked for a file.
type Player struct {
	From netip.AddrPort
	ID   uint32 // 0 unless it is steered
	// Listed says that the operator has named the address as a cache's or a balancer's. Nothing of such a one is loose.
	Listed bool
}

// Reload is a media playlist that a player has asked for.
type Reload struct {
	Video  bool
	Rate   float64 // bit/s of its segments
	Size   int     // about its own bytes
	Parts  int     // of a segment, each of which takes a reload; 0 for none
	Target time.Duration
	// Passing says that a player with no seat is about to leave, and needs none.
	Passing bool
}

type players struct {
	fullAt atomic.Pointer[time.Time] // when a newcomer was last refused, other than in a recovery
	away   atomic.Bool               // many of the steered have stopped reloading

	mu      sync.Mutex
	clients map[netip.Prefix]*client
	seats   map[seatKey]*playerSeat
	lines   map[netip.AddrPort]line
	total   room.Players
	loose   float64 // bit/s
	biggest *client // by claim
	serial  uint64
	// These are bits, since the last reading.
	sent, load float64
	admittedAt time.Time
}

// client is the players at one address.
type client struct {
	from   netip.Prefix
	listed bool
	seats  int
	room.Players
	rates     float64 // of all its seats
	answers   int
	debt      float64 // bits, as of chargedAt
	chargedAt time.Time
	loose     float64 // bit/s, smoothed
	looseBits float64 // since the last reading
}

// claim is the bit/s that it may come to, beyond what is booked.
func (c *client) claim() float64 { return c.Expected + c.loose }

type seatKey struct {
	from netip.Prefix
	id   uint32
	port uint16 // where there is no id
}

type playerSeat struct {
	seatKey
	*client
	tenant         tenant // guarded by holders.mu
	serial         uint64
	picture, sound float64 // bit/s
	expected       float64
	age, left      int // readings
}

func (p Player) key() seatKey {
	if p.ID != 0 {
		return seatKey{from: socket.Subscriber(p.From.Addr()), id: p.ID}
	}
	return seatKey{from: socket.Subscriber(p.From.Addr()), port: p.From.Port()}
}

func (s *playerSeat) rate() float64 { return s.picture + s.sound }

func (ps *players) client(p Player) *client {
	from := socket.Subscriber(p.From.Addr())
	c := ps.clients[from]
	if c == nil {
		c = &client{from: from, listed: p.Listed}
		ps.clients[from] = c
	}
	return c
}

// count adds a seat to the sums, or for -1 takes it off.
func (ps *players) count(s *playerSeat, n float64) {
	c := s.client
	// The reading in which it came may have none of its bits.
	own := room.Players{Expected: s.expected * min(max(float64(room.PlayersSpan+1-s.age)/room.PlayersSpan, 0), 1)}
	if s.id != 0 {
		own.Seated = s.rate()
	}
	for _, sum := range []*room.Players{&c.Players, &ps.total} {
		sum.Seated, sum.Expected = sum.Seated+n*own.Seated, sum.Expected+n*own.Expected
	}
	c.seats, c.rates = c.seats+int(n), c.rates+n*max(s.rate(), own.Expected)
	ps.rank(c)
}

func (ps *players) rank(c *client) {
	if !c.listed && (ps.biggest == nil || c.claim() > ps.biggest.claim()) {
		ps.biggest = c
	}
}

// seat returns a new seat, or nil if there is no room for so many bit/s. The biggest claim counts for no more than the asker's own.
func (g *Gate) seat(p Player, rate float64, mover bool) *playerSeat {
	ps := &g.players
	c, claims := ps.client(p), ps.total.Expected+ps.loose
	if b := ps.biggest; b != nil {
		claims -= max(b.claim()-c.claim()-rate, 0)
	}
	from, fits := p.From.Addr().Unmap(), len(ps.seats) < maxPlayerSeats
	mover = mover && !g.yields(from)
	g.Meter.Locked(func(r *room.Room, now time.Time) { fits = fits && r.FitsPlayer(rate, claims, mover, now) })
	if !fits && !g.makeWay(from, rate) {
		return nil
	}
	ps.serial++
	s := &playerSeat{seatKey: p.key(), client: c, tenant: tenant{from: from, stays: p.ID == 0}, serial: ps.serial}
	ps.seats[s.seatKey] = s
	ps.count(s, 1)
	return s
}

// unseat needs players.mu.
func (g *Gate) unseat(s *playerSeat) {
	g.holders.holdPlayer(&s.tenant, 0)
	g.players.count(s, -1)
	delete(g.players.seats, s.seatKey)
}

// bookPlayers needs players.mu.
func (g *Gate) bookPlayers() {
	g.Meter.Locked(func(r *room.Room, now time.Time) { r.SetPlayers(g.players.total, g.players.load, now) })
}

// AdmitPlayer reports whether there is room for a player that has asked for an index, whose best takes so many bit/s.
func (g *Gate) AdmitPlayer(p Player, rate float64) bool {
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.seats[p.key()] != nil {
		return true
	}
	g.vacate(p.From)
	s := g.seat(p, rate, false)
	if s == nil {
		g.CountRefusal()
		return false
	}
	ps.count(s, -1)
	s.expected, s.left, ps.admittedAt = rate, room.PlayersSpan+1, time.Now()
	ps.count(s, 1)
	g.bookPlayers()
	return true
}

// awaitsPlayers reports whether the relay was full before some trouble, and many of its players have yet to return. Their room is not for newcomers.
func (g *Gate) awaitsPlayers() bool {
	const lately = time.Minute
	at := g.players.fullAt.Load()
	return g.players.away.Load() && at != nil && time.Since(*at) < lately && g.recovering()
}

// TakesPlayers reports whether a new player at an address might be admitted, and counts a refusal if not.
// lacksFile says that its connection has one that is not for newcomers.
func (g *Gate) TakesPlayers(from netip.Addr, lacksFile bool) bool {
	full := lacksFile || g.Busy(false) && !g.MayMakeWay(from)
	if full && !g.recovering() {
		g.players.fullAt.Store(new(time.Now()))
	}
	if full {
		g.CountRefusal()
	}
	return !full
}

// KeepPlayer renews a player's seat, or gives it one as a mover. It reports false if the player should go to another relay.
func (g *Gate) KeepPlayer(p Player, l Reload) bool {
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	rate := l.Rate + 8*float64(max(l.Parts, 1)*(l.Size+2*headers))/l.Target.Seconds()
	s := ps.seats[p.key()]
	if s != nil && !g.holders.holdPlayer(&s.tenant, s.rate()) {
		g.unseat(s)
		g.bookPlayers()
		s = nil
	}
	if s == nil && !l.Passing {
		s = g.seat(p, rate, true)
	}
	if s == nil {
		stays := p.ID == 0 || l.Passing
		if !stays {
			g.CountRefusal()
		}
		return stays
	}
	ps.noteLine(p)
	ps.count(s, -1)
	slot := &s.sound
	if l.Video {
		slot = &s.picture
	}
	first := *slot == 0
	*slot, s.left = rate, max(s.left, seatLasts, int(3*l.Target/room.ReadEvery))
	if s.id != 0 && s.rate() == rate && first { // what is left is for the segments that it starts with
		s.expected /= 2
	}
	if ps.count(s, 1); first {
		g.holders.holdPlayer(&s.tenant, s.rate())
		g.bookPlayers()
	}
	return true
}

// ChargePlayer takes the bytes of an answer that is about to be written, and reports whether they are loose.
func (g *Gate) ChargePlayer(p Player, bytes int) (loose bool) {
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	c, now := ps.client(p), time.Now()
	allowed := slack * c.rates
	c.debt, c.chargedAt = max(c.debt-allowed*now.Sub(c.chargedAt).Seconds(), 0), now
	if c.answers++; !c.listed && c.answers > firstAnswers && c.debt > allowed*ahead.Seconds() {
		return true
	}
	c.debt += 8 * float64(bytes+headers)
	return false
}

// SentToPlayer counts the bytes of an answer that has gone, and those that the player would have had but for an outage.
func (g *Gate) SentToPlayer(p Player, bytes, awaited int, loose bool) {
	g.asked.Add(1)
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	c, bits := ps.client(p), 8*float64(bytes+headers)
	if ps.sent += bits; loose {
		c.looseBits += bits
		return
	}
	unseated := 1 - min(c.Seated/max(c.rates, 1), 1) // the rest is booked already
	if ps.load += unseated * (bits + 8*float64(awaited)); unseated > 0 && time.Since(ps.admittedAt) < room.ReadEvery {
		g.bookPlayers()
	}
}

// readPlayers ages the seats, and fills in a reading.
func (g *Gate) readPlayers(m *room.Reading) {
	ps := &g.players
	ps.total, ps.loose, ps.biggest = room.Players{}, 0, nil
	for from, c := range ps.clients {
		if c.seats == 0 && time.Since(c.chargedAt) > ahead {
			delete(ps.clients, from)
			continue
		}
		c.loose += (c.looseBits/room.ReadEvery.Seconds() - c.loose) / seatLasts
		c.Players, c.seats, c.rates, c.looseBits = room.Players{}, 0, 0, 0
		ps.loose += c.loose
		ps.rank(c)
	}
	ps.forgetLines()
	steered, away, recovering := 0, 0, g.recovering()
	for _, s := range ps.seats {
		if s.age, s.left = s.age+1, s.left-1; s.id != 0 {
			steered, away = steered+1, away+min(max(seatLasts-1-s.left, 0), 1)
		}
		if s.left < 0 {
			s.picture, s.sound = 0, 0
			g.holders.holdPlayer(&s.tenant, 0)
		}
		if ps.count(s, 1); s.left < 0 && (!recovering || s.left < -seatWaits) {
			g.unseat(s)
		}
	}
	ps.away.Store(10*away > steered)
	m.ToPlayers, m.PlayersLoad, m.Players = ps.sent, ps.load, ps.total
	ps.sent, ps.load = 0, 0
}

// shedPlayers takes back so many bit/s of steered players' seats: the newest, of the addresses that hold most.
// Each is then a mover for whom there is no room.
func (g *Gate) shedPlayers(bits float64) {
	type place struct {
		*playerSeat
		nth int // at its address
	}
	var all []place
	for _, s := range g.players.seats {
		if s.id != 0 {
			all = append(all, place{playerSeat: s})
		}
	}
	slices.SortFunc(all, func(a, b place) int { return cmp.Compare(a.serial, b.serial) })
	held := map[*client]int{}
	for i, s := range all {
		held[s.client]++
		all[i].nth = held[s.client]
	}
	slices.SortStableFunc(all, func(a, b place) int { return cmp.Compare(a.nth, b.nth) })
	for i := len(all) - 1; i >= 0 && bits > 0; i-- {
		bits -= all[i].rate()
		g.unseat(all[i].playerSeat)
	}
}

// takeReading gives the Room a reading, with the players' part of it.
func (g *Gate) takeReading(m room.Reading) {
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	g.readPlayers(&m)
	var beyond float64
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		r.Read(m, now)
		beyond = r.PlayersBeyond(now)
	})
	if beyond > 0 {
		g.shedPlayers(beyond)
		g.bookPlayers()
	}
}

// Unlisted returns the address that has lately given way, or else the one that takes most beyond its seats, if that is more than the room that is left.
func (g *Gate) Unlisted() (from netip.Prefix, short bool) {
	if from, short = g.Yielding(); short {
		return from, true
	}
	ps := &g.players
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if b := ps.biggest; b != nil && b.loose > b.rates {
		g.Meter.Locked(func(r *room.Room, now time.Time) { from, short = b.from, !r.FitsPlayer(0, b.loose, false, now) })
	}
	return from, short
}
