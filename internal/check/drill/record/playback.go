package record

import (
	"slices"
	"time"
)

// Playback is what an HLS viewer saw of a track, beside its segments.
type Playback struct {
	// Played has the playhead's passing of the start of each group. All tracks of a stay have the same.
	Played []Turn
	Begun  Begun
	Listed []Listing
}

// Begun is the parts that a player had of the group after its last turn, when it was last stopped.
type Begun struct{ Came, Lasts time.Duration }

// Turn is one group's turn to be played.
type Turn struct {
	Event               // the group's delivery, but At is when the playhead reached it
	Came  time.Duration // when the last of its tracks came or, for parts, would have had to come whole
}

// Listing is one answer with the track's playlist.
type Listing struct {
	Asked  time.Duration
	Relay  int
	Newest uint64 // the last number that is no gap, or 0
	Flaw   string
}

// HLS sums up the HLS viewers. The other counts include them too.
type HLS struct {
	Viewers int `json:"viewers"`
	Froze   int `json:"viewers_who_froze"`
	Skipped int `json:"viewers_who_skipped"`
	// Delay is the age of each group's start as it was played.
	Delay   Histogram `json:"delay"`
	Strikes []*Strike `json:"strikes"`
}

// Strike is what one entry's faults, or none, did to one kind of player. It has a sample for each stay that they touched.
type Strike struct {
	Entry   int    `json:"entry"`
	Player  string `json:"player"`
	Samples int    `json:"samples"`
	// Buffer is the least that a player had left when its next group came.
	Buffer  time.Duration `json:"least_buffer_ns"`
	Freeze  time.Duration `json:"longest_freeze_ns"`
	Froze   int           `json:"froze"`
	Skipped int           `json:"groups_skipped"`
}

// AddStrike adds samples to those that are like them.
func (h *HLS) AddStrike(s Strike) {
	i := slices.IndexFunc(h.Strikes, func(have *Strike) bool { return have.Entry == s.Entry && have.Player == s.Player })
	if i < 0 {
		h.Strikes = append(h.Strikes, &s)
		return
	}
	have := h.Strikes[i]
	have.Samples, have.Froze, have.Skipped = have.Samples+s.Samples, have.Froze+s.Froze, have.Skipped+s.Skipped
	have.Buffer, have.Freeze = min(have.Buffer, s.Buffer), max(have.Freeze, s.Freeze)
}

func (h *HLS) merge(o HLS) {
	h.Viewers, h.Froze, h.Skipped = h.Viewers+o.Viewers, h.Froze+o.Froze, h.Skipped+o.Skipped
	h.Delay.Merge(o.Delay)
	for _, s := range o.Strikes {
		h.AddStrike(*s)
	}
}
