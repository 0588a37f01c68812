package grouping

import "time"

const (
	// proofGroups is how many groups in a row show that an encoder has the right interval. Two may be scene cuts.
	proofGroups = 3
	// warnEvery spaces the warnings about a track that makes no groups, by its own times.
	warnEvery = time.Minute
)

// proof is what a track has shown of its encoder's settings. Wrong ones end the publisher, so that its operator learns
// of them at once. Once they are known to be right, a fault is the feed's, strikes both sources of a pair, and may pass.
type proof struct {
	given  bool
	run    int // groups that have begun in a row
	misses int // boundaries without a keyframe
	warned *time.Duration
}

// begin takes the start of a group, and whether that follows on from the last.
func (p *proof) begin(adjacent bool) {
	if !adjacent {
		p.run = 0
	}
	p.run++
	p.given = p.given || p.run >= proofGroups
}

// refuse takes the reason why a track makes no groups. It returns that if the track has never worked, and otherwise logs it.
func (t *track) refuse(why error) error {
	if !t.proof.given {
		return why
	}
	t.warn(why)
	return nil
}

func (t *track) warn(why error) {
	if p := &t.proof; p.warned == nil || (t.dts-*p.warned).Abs() >= warnEvery {
		p.warned = new(t.dts)
		t.log.Warn("a track makes no groups; it resumes when its feed allows", "track", t.name, "why", why.Error())
	}
}
