package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithASlate(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Declaring(WithSlate(Random(seed), seed)).String())
		})
	}
}

func TestASourceBehindALinkThatIsTooSlowGetsItsViewersBackFromTheSlate(t *testing.T) {
	got := pass(t, `
slates: [r0]
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], rtt: 24ms}
channels:
  - {path: news/one, tracks: [video, audio], bitrate: 20.48kbit, group: 1s, frames: 10, keyframe: 1, sources: [{name: main, at: [r2]}]}
viewers:
  - {at: [r1], join: 364ms}
faults:
  - {do: slow, links: [[r0, r2]], at: 12.244s, for: 21.783s, rate: 18.432kbit}`)
	if got.SlateGroups == 0 {
		t.Error("the slate was never needed")
	}
}

func TestASlatesCatalogFollowsThatOfAProgrammeWhichEnded(t *testing.T) {
	pass(t, `
slates: [r1]
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 30ms}
channels:
  - {path: news/one, bitrate: 20.48kbit, group: 2s, frames: 20, keyframe: 1, sources: [{name: main, at: [r2]}]}
viewers:
  - {at: [r1], join: 2.227s}
faults:
  - {do: exit, sources: {name: main}, at: 12.692s, for: 5.197s}`)
}

// Its first group's frames are 0.5 s apart, which no relay knows yet.
func TestASourceOfBatchesThatReturnsDoesNotLoseItsFirstGroupToTheSlate(t *testing.T) {
	pass(t, `
slates: [r0]
mesh:
  links:
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2], rtt: 4ms}
channels:
  - {path: news/one, bitrate: 20.48kbit, group: 4s, frames: 40, keyframe: 1, sources: [{name: main, at: [r2], batch: 5}]}
viewers:
  - {at: [r3], join: 568ms, budget: 16s}
faults:
  - {do: kill, sources: {name: main}, at: 30.968s, for: 15.247s}`)
}
