// Package record holds what a drill saw. A record's size depends on the
// scenario's entries, not on its viewers or its length, and records add up.
package record

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

// Suffix ends the name of every record's file.
const Suffix = ".record.gz"

// Record is what one process saw, or the sum of several.
type Record struct {
	Digest string    `json:"digest"` // of the scenario
	Start  time.Time `json:"start"`
	Parts  []string  `json:"parts"` // such as "viewers 3/100"
	// Egress has each rate, in bit/s, that a part took the relays' ports to have.
	Egress []float64 `json:"egress,omitempty"`
	// Swamped: the machine could not carry all the packets on the viewers' lines.
	Swamped bool `json:"swamped,omitempty"`

	Counts
	Breaches       []*Breach `json:"breaches"`
	Hits           []*Hit    `json:"hits"`
	NeedlessSwitch Example   `json:"needless_switch"`
	FirstFreeze    Example   `json:"first_freeze"`
	// Lateness is of the groups that no fault came near.
	Lateness Histogram `json:"lateness"`
	// RawLateness is of the same, with no time allowed for ports or lines' rates.
	RawLateness Histogram `json:"raw_lateness"`
	Gaps        Histogram `json:"gaps"`
	WarmJoin    Histogram `json:"warm_join"`
	ColdJoin    Histogram `json:"cold_join"`

	HLS HLS `json:"hls,omitzero"`

	Timeline Timeline        `json:"timeline"`
	Spots    map[string]Spot `json:"spots"` // by relay
	Aside    Aside           `json:"aside"`
	Harms    []*Harm         `json:"harms"`
	harms    map[HarmKey]*Harm
	// HarmByPart counts the skips and freezes of each process whose record was merged into this one.
	HarmByPart map[string]int `json:"-"`

	Lags   map[string]Lag `json:"lags"` // by part
	Relays []*Relay       `json:"relays"`
	Links  Links          `json:"links"`
	// Mistimed has the entries of faults that the relays' part applied too late, or never.
	Mistimed []int `json:"mistimed,omitempty"`
	// Failures are outside the promises, such as a relay that exited by itself.
	Failures []string `json:"failures"`
}

// Counts are sums over viewers and sources.
type Counts struct {
	Sources  int `json:"sources"`
	Viewers  int `json:"viewers"`
	Stock    int `json:"stock_viewers"`
	Outside  int `json:"viewers_outside_source_region"`
	Froze    int `json:"viewers_who_froze"`
	Skipped  int `json:"viewers_who_skipped"`
	Groups   int `json:"groups_delivered"`
	Missed   int `json:"groups_skipped"`
	Excused  int `json:"groups_nobody_could_serve"`
	Moves    int `json:"moves_between_relays"`
	Switches int `json:"source_switches"`
	Needless int `json:"needless_source_switches"`
	Signals  int `json:"signals"`
	Refusals int `json:"refusals"`
	// Refused are the newcomers who went without a group, or got a signal, because relays were full.
	Refused    int           `json:"viewers_refused"`
	ViewerTime time.Duration `json:"viewer_ns"`
}

// Example is one thing that happened to one viewer, or on one relay.
type Example struct {
	At    time.Duration `json:"at_ns"`
	Who   string        `json:"who"`
	What  string        `json:"what"`
	Story []string      `json:"story,omitempty"` // the viewer's events around it
}

// NoEntry stands for no entry of the scenario's faults.
const NoEntry = -1

// Breach counts the breaches of one promise that followed one entry's faults.
type Breach struct {
	Promise int     `json:"promise"`
	Entry   int     `json:"entry"`
	Aside   bool    `json:"aside"` // the load ran late near them
	Count   int     `json:"count"`
	First   Example `json:"first"`
	// TurnedAway of them befell viewers for whom there was no room, and who were told so in time.
	TurnedAway int `json:"turned_away,omitempty"`
}

// HitKey says whose hits are counted together.
type HitKey struct {
	Entry int  `json:"entry"`
	Undo  bool `json:"undo"`
	Class int  `json:"class"`
	Tenth int  `json:"tenth"` // of the group, at which the fault came
}

// Hit holds one hit for each viewer and strike.
type Hit struct {
	HitKey
	Hits    Histogram     `json:"hits"`
	Aside   Histogram     `json:"aside"` // those near which the load ran late
	Worst   Example       `json:"worst"`
	Gap     time.Duration `json:"gap"` // the longest between two deliveries
	Raw     time.Duration `json:"raw"` // the worst raw lateness
	Skipped int           `json:"skipped"`
	Froze   int           `json:"froze"`
	// Refetch is the most that was taken off a hit for bytes fetched again, over
	// a link of RefetchRate bits a second.
	Refetch     time.Duration `json:"refetch"`
	RefetchRate float64       `json:"refetch_rate"`
}

// Relay is what one relay used, and what it said of itself.
type Relay struct {
	Name string `json:"name"`
	// CPU is in seconds, over all its lives.
	CPU float64 `json:"cpu_s"`
	// Converged is the longest that it took, from starting with its sources live,
	// to list every route, or that it lived without doing so.
	Converged time.Duration `json:"converged_ns"`
	// Unanswered is the longest that its admin port gave no answer, with no fault to explain that.
	Unanswered time.Duration      `json:"unanswered_ns,omitempty"`
	Usage      []Usage            `json:"usage"`
	Metrics    map[string]float64 `json:"metrics"`
}

// Links is the traffic that crossed the proxies from a time to the end.
type Links struct {
	From  time.Duration `json:"from_ns"`
	Bytes int64         `json:"bytes"`
	// Peak is the highest rate of one link in one direction, over 100 ms.
	Peak     float64       `json:"peak_bits_per_s"`
	PeakAt   time.Duration `json:"peak_at_ns"`
	PeakLink int           `json:"peak_link"`
}

// Usage is one reading of a relay's memory and goroutines.
type Usage struct {
	At         time.Duration `json:"at_ns"`
	Memory     float64       `json:"resident_bytes"`
	Heap       float64       `json:"live_heap_bytes"`
	Goroutines float64       `json:"goroutines"`
}

// AddBreach adds breaches, and keeps the earliest example of their kind.
func (r *Record) AddBreach(b Breach) {
	for _, have := range r.Breaches {
		if have.Promise == b.Promise && have.Entry == b.Entry && have.Aside == b.Aside {
			have.Count += b.Count
			have.TurnedAway += b.TurnedAway
			if b.First.At < have.First.At {
				have.First = b.First
			}
			return
		}
	}
	r.Breaches = append(r.Breaches, &b)
}

// AddFreeze keeps the earliest example of a freeze.
func (r *Record) AddFreeze(e Example) {
	if e.Who != "" && (r.FirstFreeze.Who == "" || e.At < r.FirstFreeze.At) {
		r.FirstFreeze = e
	}
}

// Hit returns the hits counted under a key, which it adds if it is new.
func (r *Record) Hit(key HitKey) *Hit {
	for _, h := range r.Hits {
		if h.HitKey == key {
			return h
		}
	}
	r.Hits = append(r.Hits, &Hit{HitKey: key})
	return r.Hits[len(r.Hits)-1]
}

// Merge adds other hits to h.
func (h *Hit) Merge(other *Hit) {
	if h.Hits.Count == 0 || other.Hits.Max > h.Hits.Max {
		h.Worst = other.Worst
	}
	if other.Refetch > h.Refetch {
		h.Refetch, h.RefetchRate = other.Refetch, other.RefetchRate
	}
	h.Hits.Merge(other.Hits)
	h.Aside.Merge(other.Aside)
	h.Gap, h.Raw = max(h.Gap, other.Gap), max(h.Raw, other.Raw)
	h.Skipped += other.Skipped
	h.Froze += other.Froze
}

// Merge adds another record of the same drill to r.
func (r *Record) Merge(o *Record) {
	r.Parts = append(r.Parts, o.Parts...)
	r.Egress = slices.Compact(slices.Sorted(slices.Values(append(r.Egress, o.Egress...))))
	r.Swamped = r.Swamped || o.Swamped
	if r.Needless == 0 {
		r.NeedlessSwitch = o.NeedlessSwitch
	}
	r.AddFreeze(o.FirstFreeze)
	r.add(o.Counts)
	for _, b := range o.Breaches {
		r.AddBreach(*b)
	}
	for _, h := range o.Hits {
		r.Hit(h.HitKey).Merge(h)
	}
	r.Lateness.Merge(o.Lateness)
	r.RawLateness.Merge(o.RawLateness)
	r.Gaps.Merge(o.Gaps)
	r.WarmJoin.Merge(o.WarmJoin)
	r.ColdJoin.Merge(o.ColdJoin)
	r.HLS.merge(o.HLS)
	r.Timeline.Merge(o.Timeline)
	for relay, spot := range o.Spots {
		r.AddSpot(relay, spot)
	}
	r.Aside.add(o.Aside)
	r.mergeHarms(o)
	for part, lag := range o.Lags {
		r.AddLag(part, lag)
	}
	r.Relays = append(r.Relays, o.Relays...)
	r.Links = cmp.Or(r.Links, o.Links)
	r.Mistimed = append(r.Mistimed, o.Mistimed...)
	r.Failures = append(r.Failures, o.Failures...)
}

// AddLag notes how late a part's timers ran.
func (r *Record) AddLag(part string, lag Lag) {
	if r.Lags == nil {
		r.Lags = map[string]Lag{}
	}
	r.Lags[part] = lag
}

func (c *Counts) add(o Counts) {
	c.Sources += o.Sources
	c.Viewers += o.Viewers
	c.Stock += o.Stock
	c.Outside += o.Outside
	c.Froze += o.Froze
	c.Skipped += o.Skipped
	c.Groups += o.Groups
	c.Missed += o.Missed
	c.Excused += o.Excused
	c.Moves += o.Moves
	c.Switches += o.Switches
	c.Needless += o.Needless
	c.Signals += o.Signals
	c.Refusals += o.Refusals
	c.Refused += o.Refused
	c.ViewerTime += o.ViewerTime
}

// Write saves the record as compressed JSON.
func (r *Record) Write(path string) error {
	var data bytes.Buffer
	zip := gzip.NewWriter(&data)
	if err := errors.Join(json.NewEncoder(zip).Encode(r), zip.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(path, data.Bytes(), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

// Read loads a record that Write saved.
func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := new(Record)
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zip).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a drill's record: %w", path, err)
	}
	return r, nil
}
