# A standby that is numbered a few groups ahead takes a healthy channel off the air (partly open)

**Found by** the check of the promises from outside.

**How it showed.** The standby restarted three groups ahead. The edge took the main source to be 6 s late and left it. When the standby was stopped, viewers had nothing for 20 s.

**Cause.** Counts within 30 groups were taken to be the same, and the earliest source sets the live edge.

**Fix.** A newcomer that leads a sound source by over 1.15 s is misaligned while that source supplies (`outvote` in `splice/count.go`). A source is sound if another has been in step with it and nothing has shown it late. If it fails, the newcomer takes over as usual.

**Tests.** `TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource` and `TestAPunctualStandbyShowsThatASourceHasAlwaysBeenLate` in `internal/core`.

**Cost.** If both sources were late from their first frames and one restarts on time, the other stays the live edge. The `misaligned` alarm says that they differ.

**Still open.** A first standby that is numbered ahead looks just like a punctual one beside a source that has always been late. Freshness wins: viewers move to it, and have nothing for 20 s if it then stops. Those cases of the first test are marked as expected to fail.

**Tried.** Calling a source sound after 20 s alone. A tester who read that fix started the main source 2.5 s late and a punctual standby 32 s later, and viewers got stale groups for good.
