// Package scenario reads the files that describe a drill or a simulated run: a mesh, its
// channels, its viewers and a schedule of faults. docs/drills.md explains the keys of hitless drill.
//
// Each runner refuses what it can't do. Only the simulator has a link's free; a source's url, stamped,
// unstamped, batch and jitter; viewers' expect; a truncation's finish; and the actions drop, move and reprice.
// Only a world has mesh.machine, channels' quiet, and viewers' no_udp and nat.
package scenario

import (
	"slices"
	"time"
)

// Scenario is one file. Times count from the drill's start.
type Scenario struct {
	About    string        `yaml:"about,omitempty"`
	Seed     uint64        `yaml:"seed,omitempty"`
	Duration time.Duration `yaml:"duration,omitempty"`
	// Sample is how often each relay's admin port is read.
	Sample time.Duration `yaml:"sample,omitempty"`
	// ClockError is how far the machines' clocks may disagree. It is forgiven in ages.
	ClockError time.Duration `yaml:"clock_error,omitempty"`
	// OverCapacity declares more viewers than the relays can take, so newcomers may be refused.
	OverCapacity bool `yaml:"over_capacity,omitempty"`
	// Flat fails the drill if a relay's memory or goroutines grow.
	Flat bool `yaml:"flat,omitempty"`
	// Events gives every channel cues, captions and a state track, which are judged by their payloads. Only the simulator has it.
	Events bool `yaml:"events,omitempty"`
	// Slates gives every channel a slate at each of these relays. Only the simulator has it.
	Slates []string `yaml:"slates,omitempty,flow"`
	// Metrics are the prefixes of the relays' metrics to report.
	Metrics  []string   `yaml:"metrics,omitempty"`
	Mesh     Mesh       `yaml:"mesh,omitempty"`
	Channels []Channels `yaml:"channels,omitempty"`
	Viewers  []Viewers  `yaml:"viewers,omitempty"`
	Faults   []Fault    `yaml:"faults,omitempty"`

	// Path is the file that it was read from.
	Path string `yaml:"-"`
	// Digest identifies the file's contents, so that records of others aren't merged in.
	Digest string `yaml:"-"`
	// Text is those contents, for child processes. The file may be a pipe, or be edited during the drill.
	Text  string `yaml:"-"`
	lines map[string]int
}

// Mesh lists relays and links, or generates them, or both.
type Mesh struct {
	Relays  []string `yaml:"relays,omitempty"`
	Links   []Link   `yaml:"links,omitempty"`
	Regions *Regions `yaml:"regions,omitempty"`
	// Egress is the rate at which one relay can send to its viewers; 0 is unlimited.
	Egress Rate `yaml:"egress,omitempty"`
	// Port puts each relay's viewers behind a real port of this rate, on one machine.
	Port Rate `yaml:"port,omitempty"`
	// Public gives every relay a public address, so that viewers follow its neighbours' referrals.
	Public bool `yaml:"public,omitempty"`
	// Direct links relays without proxies, so with no delay, faults or byte counts.
	Direct  bool    `yaml:"direct,omitempty"`
	Machine Machine `yaml:"machine,omitempty"`
}

// Line is what a link costs and how it behaves.
type Line struct {
	Cost   int           `yaml:"cost,omitempty"`
	Free   bool          `yaml:"free,omitempty"` // it costs 0, which in Cost stands for the default
	RTT    time.Duration `yaml:"rtt,omitempty"`
	Jitter time.Duration `yaml:"jitter,omitempty"`
	Loss   Share         `yaml:"loss,omitempty"`
	Rate   Rate          `yaml:"rate,omitempty"`
}

// Link joins two relays, or each of a chain to the next. The first dials the second.
type Link struct {
	Between []string `yaml:"between,omitempty"`
	Line    `yaml:",inline"`
}

// Regions generates Count regions r0, r1, ... of Relays relays r0-0, r0-1, ...
// The first Gateways of a region link to all its relays, and each to the
// gateway with the same number in every other region.
type Regions struct {
	Count    int  `yaml:"count,omitempty"`
	Relays   int  `yaml:"relays,omitempty"`
	Gateways int  `yaml:"gateways,omitempty"`
	Inside   Line `yaml:"inside,omitempty"`
	Between  Line `yaml:"between,omitempty"`
}

// Channels is a set of like channels, NAME/0, NAME/1, ...
type Channels struct {
	Name string `yaml:"name,omitempty"`
	// Path is the whole path of a single channel, and by default its name.
	Path    string        `yaml:"path,omitempty"`
	Count   int           `yaml:"count,omitempty"`
	Tracks  []string      `yaml:"tracks,omitempty"`
	Bitrate Rate          `yaml:"bitrate,omitempty"`
	Group   time.Duration `yaml:"group,omitempty"`
	Frames  int           `yaml:"frames,omitempty"`
	// Bitrates are those of the tracks that differ from Bitrate, by name.
	Bitrates map[string]Rate `yaml:"bitrates,omitempty"`
	// Keyframe is how many times larger a group's first frame is than the others.
	Keyframe int `yaml:"keyframe,omitempty"`
	// Stagger spreads the channels' group boundaries evenly, so that one fault
	// meets every position in the group.
	Stagger bool `yaml:"stagger,omitempty"`
	// Listed gives the relays a line-up with the channels' periods, tracks and sources.
	Listed  bool     `yaml:"listed,omitempty"`
	Sources []Source `yaml:"sources,omitempty"`
	Quiet   []Quiet  `yaml:"quiet,omitempty"`
}

// Quiet is a time in which channels have only a share of their bitrate.
type Quiet struct {
	During Span  `yaml:"during,omitempty"`
	Share  Share `yaml:"share,omitempty"`
}

// Source describes one source of each channel in a set.
type Source struct {
	// Name defaults to a, b, ... in the order of the list.
	Name string `yaml:"name,omitempty"`
	// At lists relays or regions, over which the channels are spread. Empty is every relay.
	At []string `yaml:"at,omitempty"`
	// Fallback lists the relays that the source moves to when its own fails.
	Fallback []string `yaml:"fallback,omitempty"`
	Cost     int      `yaml:"cost,omitempty"`
	// Skew is how much later than the channel's clock the source emits.
	Skew Span `yaml:"skew,omitempty"`
	// Process runs the source as a process of its own, which faults signal.
	Process bool `yaml:"process,omitempty"`
	// Guessed has the source declare nothing, so that its ingress must estimate its timing.
	Guessed bool `yaml:"guessed,omitempty"`
	// Stamped has such a source say that its timestamps are the media's own, as a catalog does. In a drill the library always says so.
	Stamped bool `yaml:"stamped,omitempty"`
	// URL has it declare only its period and frames, as a stock publisher can.
	URL bool `yaml:"url,omitempty"`
	// Unstamped frames are stamped as they arrive, as lite-04's are.
	Unstamped bool `yaml:"unstamped,omitempty"`
	// Batch is how many frames it sends at a time.
	Batch int `yaml:"batch,omitempty"`
	// Jitter is the most that a frame is late by.
	Jitter time.Duration `yaml:"jitter,omitempty"`
}

// Viewers is a set of like viewers.
type Viewers struct {
	Name  string `yaml:"name,omitempty"`
	Count int    `yaml:"count,omitempty"`
	// At lists relays or regions, over which the viewers are spread. Empty is every relay.
	At []string `yaml:"at,omitempty"`
	// Fallback lists the other relays that a viewer knows. Empty picks two of
	// At in its own region and two elsewhere.
	Fallback []string `yaml:"fallback,omitempty"`
	// Channels lists sets or channels, most popular first. Empty is every channel.
	Channels []string `yaml:"channels,omitempty"`
	// Zipf is the exponent of popularity; 0 deals the channels out evenly.
	Zipf float64 `yaml:"zipf,omitempty"`
	// Hot is the share of the viewers on the first channel.
	Hot Share `yaml:"hot,omitempty"`
	// Outside is the least share of viewers outside their first source's region.
	Outside Share `yaml:"outside,omitempty"`
	// Stock is the share that speaks plain moq-lite, without the viewer library.
	Stock Share `yaml:"stock,omitempty"`
	// HLS is the share that plays HLS, over HTTP/1.1.
	HLS Share `yaml:"hls,omitempty"`
	// Player is what they all have. Empty gives half of them each.
	Player string `yaml:"player,omitempty"`
	// Tuned gives their players the presets for a relay that goes silent.
	Tuned bool `yaml:"tuned,omitempty"`
	// Parts has them ask for the playlists with low delay.
	Parts bool `yaml:"parts,omitempty"`
	// QUIC, WebSocket and WebTransport are the shares of the others on those transports; the rest use TLS.
	QUIC         Share `yaml:"quic,omitempty"`
	WebSocket    Share `yaml:"websocket,omitempty"`
	WebTransport Share `yaml:"webtransport,omitempty"`
	// Spare has the library keep an idle connection to a second relay always, or never.
	// Unset, it does when its relay is crowded.
	Spare *bool `yaml:"spare,omitempty"`
	// Delivery is "whole" or "stream"; empty leaves it to the library.
	Delivery string        `yaml:"delivery,omitempty"`
	Join     Span          `yaml:"join,omitempty"`
	Leave    time.Duration `yaml:"leave,omitempty"` // 0 is never
	Change   Span          `yaml:"change,omitempty"`
	Budget   time.Duration `yaml:"budget,omitempty"`
	// Rate is the speed at which the viewer reads each TCP connection; 0 is unlimited.
	Rate Rate `yaml:"rate,omitempty"`
	// Line is what all of a viewer's packets cross. Nil is a perfect one.
	Line *ViewerLine `yaml:"line,omitempty"`
	// NoUDP drops all that the viewer sends on UDP.
	NoUDP bool `yaml:"no_udp,omitempty"`
	// NAT is the silence after which the viewer's NAT forgets a connection; 0 is never.
	NAT time.Duration `yaml:"nat,omitempty"`
	// Behind makes the viewer ask to start this many groups in the past.
	Behind int `yaml:"behind,omitempty"`
	// Expect is what each must see of its first track, in order: sources' names, skips and signals.
	Expect *string `yaml:"expect,omitempty"`
}

// ViewerLine is one viewer's line. Rate is towards the viewer, and Loss is each way.
type ViewerLine struct {
	Rate   Rate          `yaml:"rate,omitempty"`
	RTT    time.Duration `yaml:"rtt,omitempty"`
	Jitter time.Duration `yaml:"jitter,omitempty"`
	Loss   Share         `yaml:"loss,omitempty"`
}

// Transfer returns how long so many bytes take over a viewer's line, without its delay.
func (v *Viewers) Transfer(bytes int) time.Duration {
	if v.Line == nil {
		return v.Rate.Time(bytes)
	}
	return max(v.Rate.Time(bytes), v.Line.Rate.Time(bytes))
}

// RTT returns the round trip of a viewer's line.
func (v *Viewers) RTT() time.Duration {
	if v.Line == nil {
		return 0
	}
	return v.Line.RTT
}

// HasLines reports whether any viewer has a line.
func (s *Scenario) HasLines() bool {
	return slices.ContainsFunc(s.Viewers, func(v Viewers) bool { return v.Line != nil })
}

// Fault is one entry of the schedule, which may strike many times.
type Fault struct {
	Name string `yaml:"name,omitempty"`
	Do   Action `yaml:"do,omitempty"`

	// Exactly one of these says what is struck.
	Sources *SourceSelector `yaml:"sources,omitempty"`
	Relays  []string        `yaml:"relays,omitempty"`
	Links   [][]string      `yaml:"links,omitempty"`
	Viewers string          `yaml:"viewers,omitempty"`

	At time.Duration `yaml:"at,omitempty"`
	// Position delays each strike to this share of the way through a group of
	// the first source struck, or of the first channel.
	Position *Share `yaml:"position,omitempty"`
	// For is the time until the fault is undone; 0 is never.
	For Span `yaml:"for,omitempty"`
	// Every repeats the fault until Until, or the end.
	Every Span          `yaml:"every,omitempty"`
	Until time.Duration `yaml:"until,omitempty"`
	// Pick draws this many of the targets for each strike.
	Pick int `yaml:"pick,omitempty"`
	// InTurn strikes one target after another, once each.
	InTurn bool `yaml:"in_turn,omitempty"`
	// Separately gives each target a schedule of its own.
	Separately bool `yaml:"separately,omitempty"`
	// Outside declares a fault that something other than the drill applies.
	Outside bool `yaml:"outside,omitempty"`

	// Then is how a source that fell behind recovers: "backlog" or "jump".
	Then string `yaml:"then,omitempty"`
	// Speed is a slow source's pace, or a starved relay's share of the time.
	Speed Share `yaml:"speed,omitempty"`
	// By is a source's lag, or the delay added each way to a slow link.
	By time.Duration `yaml:"by,omitempty"`
	// Rate is the speed of a slow link or viewer.
	Rate Rate `yaml:"rate,omitempty"`
	// Offset is added to a renumbered source's numbers; 0 restarts them from 0.
	Offset int64 `yaml:"offset,omitempty"`
	// Finish ends a truncated group as if it were whole.
	Finish bool `yaml:"finish,omitempty"`
	// To is the relay that a source moves to, the only one that a twin links to, or the one that is given a take.
	To string `yaml:"to,omitempty"`
	// Cost is a link's new cost.
	Cost int `yaml:"cost,omitempty"`
}

// SourceSelector picks sources. Every key that is present narrows it.
type SourceSelector struct {
	Name     string   `yaml:"name,omitempty"`
	Channels []string `yaml:"channels,omitempty"`
	// Role is "active" (a channel's first source, the default without a name), "standby" or "both".
	Role  string   `yaml:"role,omitempty"`
	At    []string `yaml:"at,omitempty"`
	First int      `yaml:"first,omitempty"`
	// Track confines a stall to one track.
	Track string `yaml:"track,omitempty"`
}

// Action is what a fault does.
type Action string

// The actions. docs/drills.md says what each does to each kind of target.
const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Exit      Action = "exit"
	Stall     Action = "stall"
	Slow      Action = "slow"
	Lag       Action = "lag"
	Truncate  Action = "truncate"
	Renumber  Action = "renumber"
	Omit      Action = "omit"
	PowerOff  Action = "power-off"
	Drain     Action = "drain"
	Starve    Action = "starve"
	Twin      Action = "twin"
	StepClock Action = "step-clock"
	Isolate   Action = "isolate"
	Cut       Action = "cut"
	CutOneWay Action = "cut-one-way"
	Reset     Action = "reset"
	Drop      Action = "drop"    // a source's connection breaks, and its encoder runs on
	Move      Action = "move"    // a source connects to the relay To
	Reprice   Action = "reprice" // a link's cost becomes Cost
	Take      Action = "take"
	Blank     Action = "blank" // a source sends black or silence, and its publisher says so
)

// Aftermath is how long a scenario with no duration goes on after its last event. It outlasts
// the damping of routes, and a late source's wait to be called live.
const Aftermath = 32 * time.Second

// StarvePeriod is the cycle in which a starved relay runs and is stopped.
const StarvePeriod = 200 * time.Millisecond

// The players of HLS.
const (
	HLSJS = "hls.js"
	Shaka = "shaka"
)

// How a source that fell behind recovers.
const (
	Backlog = "backlog"
	Jump    = "jump"
)

// The roles that a SourceSelector can name.
const (
	Active  = "active"
	Standby = "standby"
	Both    = "both"
)
