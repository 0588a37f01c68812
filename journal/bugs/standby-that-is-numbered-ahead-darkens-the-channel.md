# A standby that is numbered a few groups ahead takes a healthy channel off the air

**Found by** the check of the promises from outside.

**How it showed.** The standby restarted three groups ahead. The edge took the main source to be 6 s late and left it. When the standby was stopped, viewers had nothing for 20 s.

**Cause.** Counts within 30 groups were taken to be the same, and the earliest source sets the live edge.

**Fix.** A newcomer that leads a sound source by over 1.15 s is misaligned while that source supplies (`outvote` in `splice/count.go`). A source is sound if another has been in step with it, or it has run for the 20 s that make any source the live edge, and nothing has shown it late. If it fails, the newcomer takes over as usual.

**Test.** `TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource` in `internal/core`.

**Cost.** A source that was late from its first frame stays the live edge when a punctual one joins over 20 s later. The `misaligned` alarm says that they differ. Two that start together are still compared by their numbers.
