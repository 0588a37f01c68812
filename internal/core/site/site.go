// Package site is what a relay knows of the relays near it: how full they are, where viewers
// reach them, and whether they still answer. Viewers are referred by it, and a relay that
// falls silent has its viewers warned and its channels fetched before they arrive.
//
// Edges are often linked only to gateways, so each relay reports on itself and on the near
// peers that it hears at first hand. Nothing goes further than that.
package site

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickEvery is how often a relay's state is looked at, and so how stale its neighbours' view may be.
	TickEvery = 250 * time.Millisecond
	// NearRTT is the longest round trip to a peer that counts as near: a city, not a continent.
	NearRTT = 15 * time.Millisecond
	// reportLag is how many ticks a count of viewers can take to reach a neighbour through a gateway.
	reportLag = 4
	// maxMembers bounds the peers that one relay reports on and to.
	maxMembers = 64
	// mourning is how long a peer whose link is down is still reported, as silent.
	mourning = 5 * time.Second
	// awaited is how much longer its viewers are taken to be looking for room.
	awaited = 15 * time.Second
	// tracksEvery spaces the lists of tracks, which are most of a report's bytes.
	tracksEvery = 10 * time.Second
)

// Member is one relay's state.
type Member struct {
	Name    string `json:"name"`
	Life    uint32 `json:"life,omitempty"`    // differs after a restart
	Address string `json:"address,omitempty"` // HOST:PORT for viewers
	Public  bool   `json:"public,omitempty"`  // viewers may go there though they don't list it
	Links   int    `json:"links,omitempty"`
	Viewers int    `json:"viewers,omitempty"`
	Load    int    `json:"load,omitempty"` // thousandths of its room that are in use
	Open    int    `json:"open,omitempty"` // and of its room for newcomers that are not; negative if it is over full

	// PortNeeded is the kbit/s of a port that its viewers need, and PortFree what its own has left for movers, or 0 if that is unknown.
	// They follow Load, and so cause no report themselves.
	PortNeeded int `json:"portNeeded,omitempty"`
	PortFree   int `json:"portFree,omitempty"`

	Excess int `json:"excess,omitempty"` // thousandths of its viewers that its neighbours should take at once

	Busy bool `json:"busy,omitempty"` // its cores are, so it should be sent no viewers

	Late bool `json:"late,omitempty"` // its groups have lately been, so a viewer would gain nothing there

	Cramped bool `json:"cramped,omitempty"` // it has just refused viewers more than they had, who now ask as movers

	Reserves bool `json:"reserves,omitempty"` // it keeps room from newcomers that its neighbours' viewers may have

	Newcomers  bool `json:"newcomers,omitempty"`  // it has room for them,
	Movers     bool `json:"movers,omitempty"`     // for a dead relay's viewers,
	Spares     bool `json:"spares,omitempty"`     // and for spare connections;
	MoverFiles bool `json:"moverFiles,omitempty"` // and open files for the first two on TCP,
	SpareFiles bool `json:"spareFiles,omitempty"` // and for the last,
	FewFiles   bool `json:"fewFiles,omitempty"`   // though only for those who have no choice

	// Intake is how many handshakes a second the whole site may send it to even the load, and Parking how many to park spares.
	Intake  int `json:"intake,omitempty"`
	Parking int `json:"parking,omitempty"`

	Silent bool `json:"silent,omitempty"` // the reporter has stopped hearing it
	// Tracks are the most watched. A relay sends its own now and then, and a witness passes them on when it falls silent.
	Tracks []Track `json:"tracks,omitempty"`
}

// Track is a track and its audience.
type Track struct {
	Channel string `json:"c"`
	Name    string `json:"t"`
	Viewers int    `json:"n"`
}

// Config takes a Site's actions. No function may block or call the Site.
type Config struct {
	Name string
	Life uint32
	Send func(peer string, report []byte)
	// OnSilence is called when every witness has stopped hearing a relay, with those of its
	// tracks that are likely to be asked for here.
	OnSilence func(Member)
	// OnReturn is called when one is heard again that has not restarted, and so may still have its connections.
	OnReturn func(Member)
	// OnExcess, if set, is called with each new Member.Excess that this relay should take its part of.
	OnExcess func(Member)
	// OnRelief, if set, is called when this relay has come to have a Member.Excess that most neighbours will take their parts of.
	OnRelief func()
	// OnShortage, if set, is called when the Shortage changes, and before any OnSilence that has changed it.
	OnShortage func(Shortage)
	// Unlisted, if set, reports whether a relay is to be ignored, though a peer tells of it.
	Unlisted func(name string) bool
}

// Site is safe for concurrent use. It keeps no time of its own.
type Site struct {
	cfg   Config
	heard atomic.Pointer[view]

	mu       sync.Mutex
	self     Member // as last reported
	tracksAt time.Time
	peers    map[string]*peer
	counts   [reportLag]int // of its viewers at the last ticks, the latest first
	sentOn   map[string]int // newcomers in this tick, by the relay that they were sent to
	missed   []Member       // those that have fallen silent, the latest last
	tickedAt time.Time
	silentAt map[string]time.Time // when each was last reported so
	changed  bool                 // since the last report
}

// view is the site at one moment. It is never changed.
type view struct {
	self     Member
	members  []Member // those that somebody hears, by name
	silent   int      // and how many have lately fallen silent
	shortage Shortage
	alsoFull string
}

type peer struct {
	near, greeted bool
	quiet         bool
	down          time.Time // zero while its link is up
	own           Member    // Name is empty until it has reported
	others        []Member
}

// New returns a Site that knows nobody.
func New(cfg Config) *Site {
	s := &Site{cfg: cfg, self: Member{Name: cfg.Name, Life: cfg.Life}, peers: map[string]*peer{}, sentOn: map[string]int{}, silentAt: map[string]time.Time{}}
	s.heard.Store(&view{self: s.self})
	return s
}

func (s *Site) peer(name string) *peer {
	if p := s.peers[name]; p == nil || !p.down.IsZero() {
		s.peers[name] = new(peer)
	}
	return s.peers[name]
}

// Receive takes a peer's report.
func (s *Site) Receive(from string, report []byte) error {
	var members []Member
	if err := json.Unmarshal(report, &members); err != nil {
		return fmt.Errorf("its report on the site: %w", err)
	}
	if len(members) == 0 || len(members) > 1+maxMembers || members[0].Name != from {
		return fmt.Errorf("its report on the site must begin with itself, and name at most %d others", maxMembers)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p, own := s.peer(from), members[0]
	if own.Tracks == nil {
		own.Tracks = p.own.Tracks
	}
	s.changed = s.changed || differs(p.own, own)
	p.own, p.others = own, slices.DeleteFunc(members[1:], func(m Member) bool { return s.cfg.Unlisted != nil && s.cfg.Unlisted(m.Name) })
	s.review()
	return nil
}

// Quiet says that a link has fallen silent, or has recovered.
func (s *Site) Quiet(name string, quiet bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peer(name).quiet = quiet
	s.report(nil)
	s.review()
}

// Down says that a link has closed.
func (s *Site) Down(now time.Time, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peer(name)
	p.quiet, p.down = true, now
	s.report(nil)
	s.review()
}

// Tick takes this relay's state and the round trips of its links, and reports what has changed.
// It calls tracks only when a list is due.
func (s *Site) Tick(now time.Time, self Member, links map[string]time.Duration, tracks func() []Track) {
	nearest := slices.SortedFunc(maps.Keys(links), func(a, b string) int { return cmp.Or(cmp.Compare(links[a], links[b]), cmp.Compare(a, b)) })
	var list []Track
	if now.Sub(s.tracksAt) >= tracksEvery { // only Tick uses it
		s.tracksAt, list = now, tracks()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.peers, func(_ string, p *peer) bool {
		forgotten := !p.down.IsZero() && now.Sub(p.down) > mourning
		s.changed = s.changed || forgotten
		return forgotten
	})
	for i, name := range nearest {
		// A link that has only just closed may still be in the list. Any other has returned.
		if p := s.peers[name]; p == nil || !p.down.IsZero() && now.Sub(p.down) >= TickEvery {
			s.peers[name] = new(peer)
		}
		if p := s.peers[name]; p.down.IsZero() {
			p.near = i < maxMembers && links[name] <= NearRTT
			s.changed = s.changed || p.near && !p.greeted
		}
	}
	clear(s.sentOn)
	s.tickedAt = now
	copy(s.counts[1:], s.counts[:])
	s.counts[0] = self.Viewers
	if self.Name, self.Life, self.Links = s.cfg.Name, s.cfg.Life, len(links); differs(s.self, self) {
		s.self, s.changed = self, true
	}
	if s.changed || len(list) > 0 {
		s.report(list)
	}
	s.review()
}

// differs reports whether a change is worth telling. Counts wobble, and a steady site should be quiet.
func differs(a, b Member) bool {
	far := func(x, y int) bool { return max(x-y, y-x) > 20+max(x, y, -x, -y)/50 }
	return a.Name != b.Name || a.Address != b.Address || a.Public != b.Public || a.Links != b.Links || far(a.Viewers, b.Viewers) || far(a.Load, b.Load) ||
		far(a.Open, b.Open) || far(a.Excess, b.Excess) || far(a.Intake, b.Intake) || far(a.Parking, b.Parking) || a.FewFiles != b.FewFiles || a.Busy != b.Busy || a.Late != b.Late || a.Cramped != b.Cramped || a.Reserves != b.Reserves || a.Life != b.Life ||
		a.Newcomers != b.Newcomers || a.Movers != b.Movers || a.Spares != b.Spares || a.MoverFiles != b.MoverFiles || a.SpareFiles != b.SpareFiles
}

// report tells the near peers of this relay and of each other.
func (s *Site) report(tracks []Track) {
	members := []Member{s.self}
	members[0].Tracks = tracks
	names := slices.Sorted(maps.Keys(s.peers))
	for _, name := range names {
		if p := s.peers[name]; p.near && p.own.Name != "" && len(members) <= maxMembers {
			m := p.own
			if m.Silent = p.quiet; !m.Silent || s.manyQuiet() {
				m.Tracks = nil
			}
			members = append(members, m)
		}
	}
	report, _ := json.Marshal(members) // it holds nothing that can fail
	for _, name := range names {
		if p := s.peers[name]; p.near && p.down.IsZero() {
			p.greeted = true
			s.cfg.Send(name, report)
		}
	}
	s.changed = false
}

// manyQuiet reports whether several near peers are silent at once, which says more about this relay than about them.
func (s *Site) manyQuiet() bool {
	const several = 3
	quiet := 0
	for _, p := range s.peers {
		if p.near && p.quiet {
			quiet++
		}
	}
	return quiet >= several
}

// review weighs what the witnesses say, and raises the alarm for each relay that none hears any more.
func (s *Site) review() {
	heard, silent := map[string]Member{}, map[string]Member{}
	testify := func(m Member) {
		if _, known := heard[m.Name]; m.Silent && len(m.Tracks) >= len(silent[m.Name].Tracks) {
			silent[m.Name] = m
		} else if !m.Silent && !known && m.Name != s.cfg.Name {
			heard[m.Name] = m
		}
	}
	witnesses := slices.DeleteFunc(slices.Sorted(maps.Keys(s.peers)), func(name string) bool {
		return !s.peers[name].near || s.peers[name].own.Name == ""
	})
	for _, name := range witnesses { // a relay's own word is the freshest
		m := s.peers[name].own
		m.Silent = s.peers[name].quiet
		testify(m)
	}
	for _, name := range witnesses {
		if p := s.peers[name]; !p.quiet {
			for _, m := range p.others {
				testify(m)
			}
		}
	}
	members := slices.SortedFunc(maps.Values(heard), func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	s.missed = slices.DeleteFunc(s.missed, func(was Member) bool {
		m, back := heard[was.Name]
		if back && m.Life == was.Life {
			s.cfg.OnReturn(m)
		}
		return back
	})
	self := s.self
	self.Viewers = slices.Min(s.counts[:]) // or relays that fill together would each seem the fullest
	maps.DeleteFunc(silent, func(name string, _ Member) bool { return heard[name].Name != "" || name == self.Name })
	for name := range silent {
		s.silentAt[name] = s.tickedAt
	}
	maps.DeleteFunc(s.silentAt, func(name string, at time.Time) bool { return heard[name].Name != "" || s.tickedAt.Sub(at) > awaited })
	now := &view{self: self, members: members, silent: len(s.silentAt), shortage: shortage(self, members, len(s.silentAt)), alsoFull: alsoFull(members)}
	last := s.heard.Swap(now)
	if now.shortage != last.shortage && s.cfg.OnShortage != nil {
		s.cfg.OnShortage(now.shortage)
	}
	s.announceExcess(now, last)
	for _, before := range last.members {
		if m, gone := silent[before.Name]; gone {
			// Its viewers spread over the whole site, and a track that brings none here would be fetched in vain.
			m.Tracks = slices.DeleteFunc(slices.Clone(m.Tracks), func(t Track) bool { return t.Viewers <= len(members) })
			s.cfg.OnSilence(m)
			s.missed = append(s.missed[max(len(s.missed)-maxMembers, 0):], before)
		}
	}
}
