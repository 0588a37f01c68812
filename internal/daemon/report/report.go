// Package report is what /status says about a relay, for the live page and for
// 'hitless status'.
package report

import (
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// Report is one relay's state at one moment.
type Report struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	// State is "starting", "ready" or "draining".
	State   string    `json:"state"`
	Started time.Time `json:"started"`
	Now     time.Time `json:"now"`
	// Problems are sentences about what needs an operator, other than channels.
	Problems []string `json:"problems"`

	// Viewers is the sum of the channels', without HLS players.
	Viewers  int             `json:"viewers"`
	Counters status.Counters `json:"counters"`

	// Listed: a mesh file says which relays there should be, so one that is not among Relays is not missed.
	Listed bool    `json:"listed"`
	Relays []Relay `json:"relays"`
	Links  []Link  `json:"links"`
	Peers  []Peer  `json:"peers"`

	// Channels holds the first of the Matching ones, the most urgent first.
	Channels []Channel `json:"channels"`
	Matching int       `json:"matching"`
	Totals   Totals    `json:"totals"`
	// Chosen is the channel that the request named, if there is such a one.
	Chosen *Channel `json:"chosen,omitempty"`
	// Switches are the recent ones of the matching channels, the newest first.
	Switches []status.Switch `json:"switches"`
}

// Relay is a relay that is within reach, or that the mesh file lists, or that vanished lately.
type Relay struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// State is "up", "draining" or "unreachable".
	State   string `json:"state"`
	Sources int    `json:"sources"`
}

// Link is a working link anywhere in the mesh.
type Link struct {
	A    string `json:"a"`
	B    string `json:"b"`
	Cost uint32 `json:"cost"`
}

// Peer is one of this relay's own links, or a listed peer that has none.
type Peer struct {
	Name string `json:"name"` // its address, until it has answered
	// State is "up", "quiet" or "down".
	State string        `json:"state"`
	Cost  uint32        `json:"cost"`
	RTT   time.Duration `json:"rtt_ns"`
	Error string        `json:"error"`
}

// Channel is a channel that has a source, a take or viewers here, that lately lost its last source, or that the line-up awaits.
type Channel struct {
	Name     string          `json:"name"`
	Sources  int             `json:"sources"`
	Viewers  int             `json:"viewers"`
	Audience status.Audience `json:"audience"` // the same, by protocol
	Risks    []Risk          `json:"risks"`
	Ended    bool            `json:"ended,omitempty"` // every source has finished
	// Reasons are sentences about the risks that the sources' health records show, and about a standby that is too late.
	Reasons []string `json:"reasons,omitempty"`
	// Take is the one in force, if any. Choice is a sentence about that, or about the source that the line-up prefers.
	Take   status.Take `json:"take,omitzero"`
	Choice string      `json:"choice,omitempty"`
	// Routes are the pinned ones if the channel is watched here. A second path
	// to the active source has the state "spare_path", and a source that has just connected "starting".
	Routes []status.Route `json:"routes"`
	// Up has each source that is connected or that the line-up lists. It is false for one that is absent or has stalled.
	Up map[string]bool `json:"-"`
	// Missing counts the sources that the line-up lists, and that are not connected.
	Missing int `json:"-"`
}

// Totals count every channel, matching or not.
type Totals struct {
	Channels int            `json:"channels"`
	Watched  int            `json:"watched"`
	Sessions int            `json:"-"`
	Players  int            `json:"hls_players"`
	AtRisk   int            `json:"at_risk"`
	Risks    map[Risk]int   `json:"risks"`
	Sources  map[string]int `json:"sources"` // by their routes' Health, "lost", and any others that are "missing"
	Guessed  int            `json:"guessed"` // sources whose timing is estimated
}

// Risk is a reason why a channel is off the air, or one fault away from it.
type Risk string

// The risks of a channel.
const (
	OffAir        Risk = "off_air"        // no source gives it a picture, or its viewers here get nothing, and it has not ended
	SlateFailed   Risk = "slate_failed"   // its slate is taken, but none works, so viewers get the programme
	SilentTrack   Risk = "silent_track"   // no source supplies one of its tracks, while another flows
	Blank         Risk = "blank"          // a source is black, frozen or silent
	NoStandby     Risk = "no_standby"     // it has one source, or only one that works
	MissingSource Risk = "missing_source" // a source that the line-up lists is not connected
	Misaligned    Risk = "misaligned"     // its sources number their groups differently
	Mismatched    Risk = "mismatched"     // its sources differ in their tracks or formats, so players can't follow a failover
	SharedPath    Risk = "shared_path"    // one relay is on every route that is held to its sources
	Contradicted  Risk = "contradicted"   // a source's frames don't keep to the timing that it declares
)

// Risks lists every Risk, the most urgent first.
var Risks = []Risk{OffAir, SlateFailed, SilentTrack, Blank, NoStandby, MissingSource, Misaligned, Mismatched, SharedPath, Contradicted}
