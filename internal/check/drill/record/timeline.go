package record

import "time"

// maxSteps bounds a timeline, however long the drill.
const maxSteps = 60

// StepLength returns the time that one Step of a drill covers. It is an even
// number of seconds, so that each holds as many groups of the usual length.
func StepLength(drill time.Duration) time.Duration {
	const unit = 2 * time.Second
	return (drill/maxSteps + unit - 1).Truncate(unit)
}

// Timeline has a Step for each StepLength of a drill.
type Timeline []Step

// NewTimeline returns the empty timeline of a drill of that length.
func NewTimeline(drill time.Duration) Timeline {
	length := StepLength(drill)
	return make(Timeline, (drill+length-1)/length)
}

// At returns the step that holds a time, or the nearest one.
func (l Timeline) At(drill, t time.Duration) *Step {
	return &l[min(max(int(t/StepLength(drill)), 0), len(l)-1)]
}

// Step is what all viewers saw in a few seconds. It leaves nothing aside.
type Step struct {
	Tally
	Lateness Histogram `json:"lateness"`
	// Lag is the latest that a timer of the load ran.
	Lag time.Duration `json:"lag_ns"`
	// Harm is one of the step's skips or freezes.
	Harm Example `json:"harm,omitzero"`
}

// Tally holds the counts of a Step.
type Tally struct {
	// Joined viewers want a channel as the step ends. Playing ones also have a picture.
	Joined    int `json:"joined"`
	Playing   int `json:"playing"`
	Delivered int `json:"groups_delivered"`
	Dials     int `json:"dials"` // counted as they succeed or fail
	Failed    int `json:"dials_failed"`
	Trouble
}

// Trouble is what went wrong, in one step or at one relay.
type Trouble struct {
	Skipped  int `json:"groups_skipped"`
	Froze    int `json:"freezes"`
	Moves    int `json:"moves"` // at a relay, those away from it
	Refusals int `json:"refusals"`
}

// Add adds other counts to t.
func (t *Trouble) Add(o Trouble) {
	t.Skipped += o.Skipped
	t.Froze += o.Froze
	t.Moves += o.Moves
	t.Refusals += o.Refusals
}

// Merge adds another timeline of the same drill.
func (l *Timeline) Merge(other Timeline) {
	*l = append(*l, make(Timeline, max(len(other)-len(*l), 0))...)
	for i, o := range other {
		s := &(*l)[i]
		s.Joined += o.Joined
		s.Playing += o.Playing
		s.Delivered += o.Delivered
		s.Dials += o.Dials
		s.Failed += o.Failed
		s.Add(o.Trouble)
		s.Lateness.Merge(o.Lateness)
		s.Lag = max(s.Lag, o.Lag)
		if s.Harm.Who == "" {
			s.Harm = o.Harm
		}
	}
}

// Spot is the trouble of one relay's viewers, and the time over which it came.
type Spot struct {
	Trouble
	Period
}

// AddSpot adds to the trouble at the relay of that name.
func (r *Record) AddSpot(relay string, s Spot) {
	if have, ok := r.Spots[relay]; ok {
		s.Add(have.Trouble)
		s.From, s.To = min(s.From, have.From), max(s.To, have.To)
	} else if r.Spots == nil {
		r.Spots = map[string]Spot{}
	}
	r.Spots[relay] = s
}
