package record

import (
	"cmp"
	"slices"
	"time"
)

// A process's record stays small, however much goes wrong.
const (
	maxHarms   = 1000
	maxStories = 40
)

// AnySecond is the Second of the harm for which a process's record had no room.
const AnySecond = -1

// HarmKey says whose skips and freezes are counted together.
type HarmKey struct {
	Second    int    `json:"second"` // in which the group was due
	Relay     string `json:"relay"`  // the viewer's, when it began to wait
	Transport string `json:"transport"`
	Stock     bool   `json:"stock"`
	// Hottest: the channel is the most popular one.
	Hottest bool `json:"hottest_channel"`
	// Course is how the viewer came by its next group, such as "moved".
	Course string `json:"course"`
}

// Harm is some skips and freezes that are alike. It leaves nothing aside.
type Harm struct {
	HarmKey
	Skipped int           `json:"groups_skipped"`
	Froze   int           `json:"freezes"`
	Gap     time.Duration `json:"longest_gap_ns"` // between two deliveries
	Example Example       `json:"example,omitzero"`
}

// Add adds the counts of another Harm, and takes its example if h has none.
func (h *Harm) Add(o *Harm) {
	h.Skipped += o.Skipped
	h.Froze += o.Froze
	h.Gap = max(h.Gap, o.Gap)
	if h.Example.Who == "" {
		h.Example = o.Example
	}
}

// AddHarm counts harm that this process saw. It calls example only if it would keep it.
func (r *Record) AddHarm(h Harm, example func() Example) {
	if r.harms[h.HarmKey] == nil && len(r.Harms) < maxStories {
		h.Example = example()
	}
	r.harm(h.HarmKey).Add(&h)
	// The earliest harm says most about its cause, so the latest loses its time and place.
	for len(r.Harms) > maxHarms {
		last := slices.MaxFunc(r.Harms, func(a, b *Harm) int { return cmp.Compare(a.Second, b.Second) })
		r.Harms = slices.DeleteFunc(r.Harms, func(h *Harm) bool { return h == last })
		delete(r.harms, last.HarmKey)
		last.Second, last.Relay = AnySecond, ""
		r.harm(last.HarmKey).Add(last)
	}
}

func (r *Record) harm(key HarmKey) *Harm {
	if r.harms == nil {
		r.harms = map[HarmKey]*Harm{}
		for _, h := range r.Harms {
			r.harms[h.HarmKey] = h
		}
	}
	if r.harms[key] == nil {
		r.harms[key] = &Harm{HarmKey: key}
		r.Harms = append(r.Harms, r.harms[key])
	}
	return r.harms[key]
}

func (r *Record) mergeHarms(o *Record) {
	for _, h := range o.Harms {
		r.harm(h.HarmKey).Add(h)
		if len(o.Parts) == 1 {
			if r.HarmByPart == nil {
				r.HarmByPart = map[string]int{}
			}
			r.HarmByPart[o.Parts[0]] += h.Skipped + h.Froze
		}
	}
}
