// Package status describes a running relay, for the admin port and the terminal.
package status

import (
	"slices"
	"time"
)

// Route is one entry of /routes.
type Route struct {
	Channel string   `json:"channel"`
	Source  string   `json:"source"`
	Cost    uint64   `json:"cost"`
	Hops    []string `json:"hops"`
	// State is "active" (supplies viewers here), "standby" (watched and working),
	// "failed" (watched and not working), "misaligned", "unstable" (flapping) or
	// "idle" (nobody here watches the channel).
	State string `json:"state"`
	// Timing is "declared", "guessed" or "contradicted", if that is known.
	Timing string `json:"timing,omitempty"`
	// Health is what the source's ingress says of it: "working", "stalled" on some track, "blank" beside one that is not, or "unknown".
	Health string `json:"health,omitempty"`
	// Preferred: a take, the line-up or manual failback ranks the source first.
	Preferred bool `json:"preferred,omitempty"`
	// Slate: it leads to a slate, which ranks below every real source and is no standby.
	Slate bool `json:"slate,omitempty"`
	// HeldHops and HeldCost are the path that State is about, if that is not the shortest. A standby's avoids the active route.
	HeldHops []string `json:"held_hops,omitempty"`
	HeldCost uint64   `json:"held_cost,omitempty"`
	// Standing is what may overrule the channel's take.
	Standing Standing `json:"-"`

	// Connected is when this relay learnt of the source's latest connection.
	Connected time.Time `json:"-"`
	// The encoded health.Record that this is drawn from, and when it was made. A track's feeds lack them.
	Record    string    `json:"-"`
	Recorded  time.Time `json:"-"`
	RecordDue bool      `json:"-"` // one that lists its tracks may be on the way
	// Outshone: it is blank, and another source clearly is not.
	Outshone bool `json:"-"`
	// Mismatches describes its sound tracks that have another language or role than the channel's of the same name.
	Mismatches []string `json:"-"`
	// OwnNames maps the channel's names for sound tracks to the source's, where they differ; "" is for one that it lacks.
	OwnNames map[string]string `json:"-"`
}

// Ingress returns the relay that the source publishes to.
func (r Route) Ingress() string { return r.Hops[len(r.Hops)-1] }

// Track is a track that this relay splices.
type Track struct {
	Channel   string `json:"channel"`
	Track     string `json:"track"`
	Viewers   int    `json:"viewers"`
	Condition string `json:"condition"`
	// Taps is how many of the viewers are the relay's own HLS. It is counted only while the track does not flow.
	Taps int `json:"-"`
	// Sound says that HLS holds it as sound. It is set only with Taps.
	Sound bool `json:"-"`
	// Feeds are the routes in use, with the hop lists that they are pinned to.
	Feeds []Route `json:"feeds"`
	// NoStandby: no second source is working.
	NoStandby bool `json:"no_standby"`
	// LateStandby names a source that trails too far for the shortest budget, and so does not count.
	LateStandby string `json:"late_standby,omitempty"`
	// SharedPath: one relay is on every working route that is held, a second path to the active source included.
	SharedPath bool `json:"shared_path"`
	// Misaligned: the sources' group numbers disagree.
	Misaligned bool `json:"misaligned"`
	// SlateFailed: the slate is taken, and viewers have the programme.
	SlateFailed bool `json:"slate_failed,omitempty"`
}

// Audience is how many watch a channel at this relay, or wait for it to return.
type Audience struct {
	MoQ int `json:"moq"` // sessions
	HLS int `json:"hls"` // players
	// Freezes is how many its players have reported since the relay started.
	Freezes uint64 `json:"freezes,omitempty"`
}

// Switch is one change of the route that supplies a track.
type Switch struct {
	At      time.Time `json:"at"`
	Channel string    `json:"channel"`
	Track   string    `json:"track"`
	From    Route     `json:"from"`
	To      Route     `json:"to"`
	Group   uint64    `json:"group"` // the first group from the new route
	// Cause is "source_lost", "source_ended", "path_broken", "silent", "late",
	// "incomplete", "misaligned", "failback", "reroute", "take" or "blank".
	Cause   string        `json:"cause"`
	Hit     time.Duration `json:"hit_ns"` // how much later than usual that group was whole
	Viewers int           `json:"viewers"`
	// Since is when the old route supplied its last group, which in an outage is long before At.
	Since time.Time `json:"-"`
	// Failed names the relay or link of the old route that went down at that time, if any did.
	Failed string `json:"failed,omitempty"`
	// Paused: this relay had just been paused, or starved of CPU, so no other is to blame.
	Paused bool `json:"paused,omitempty"`
}

// Planned reports whether the change was no failover.
func (s Switch) Planned() bool {
	return slices.Contains([]string{"failback", "reroute", "take", "blank"}, s.Cause)
}

// Counters only rise.
type Counters struct {
	Delivered uint64 `json:"delivered"` // groups spliced
	Skipped   uint64 `json:"skipped"`   // groups that no source supplied in time, and that a viewer went without
	Stale     uint64 `json:"stale"`     // whole groups dropped for their age
	Hedges    uint64 `json:"hedges"`    // times that a standby was asked to carry
	Shed      uint64 `json:"shed"`      // groups dropped at a full link
	Pulls     uint64 `json:"pulls"`     // subscriptions made to sources

	Engine time.Duration `json:"-"` // spent under the lock of the busiest shard
}

// A Take says which source the whole mesh prefers for a channel.
type Take struct {
	Channel string `json:"channel"`
	Source  string `json:"source"` // empty ends the take before it
	// Holder is that of the operator's token. An old file of takes may have none, for a take that kept a manual failover.
	Holder string `json:"holder,omitempty"`
	Relay  string `json:"relay"` // at which it was made
	// Version is the take's stamp, and the highest wins. See Stamp.
	Version uint64 `json:"version"`
	// Series means nothing, but an old file's checksum covers it.
	Series uint64 `json:"series,string,omitempty"`
}

// Stamp returns the version for a take that is made now, by somebody who has read another: the
// time in milliseconds since 1970, or one more than the other's if a wrong clock has put that ahead.
func Stamp(now time.Time, read Take) uint64 {
	return max(uint64(max(now.UnixMilli(), 0)), read.Version+1)
}

// Receipts are what the relays in reach have said of a take.
type Receipts struct {
	Take
	Unconfirmed []string `json:"unconfirmed,omitempty"` // those that have not said that they have it
	Unsaved     []string `json:"unsaved,omitempty"`     // those that have it only in memory
}

// A Failure says that a source failed while another worked, in a channel whose failback is manual. Only the source's ingress states it.
type Failure struct {
	Channel string `json:"channel"`
	Source  string `json:"source"`
	Under   uint64 `json:"under"` // the version of the channel's take at the time; a later take ends it
	Place   uint64 `json:"place"` // it ranks behind the sources with a lower one, or none
	// Cleared: the channel's failback has since been made automatic.
	Cleared bool `json:"cleared,omitempty"`
}

// Choices are all that a relay saves.
type Choices struct {
	Takes    []Take    `json:"takes"`
	Failures []Failure `json:"failures"`
}

// A Standing says what keeps a channel on a standby under manual failback. The zero value is for nothing.
type Standing struct {
	Failed string // the source whose Failure is the latest in force
	Stays  string // the source that this relay alone has failed over to
}
