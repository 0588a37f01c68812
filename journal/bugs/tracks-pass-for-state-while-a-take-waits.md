# Cues are lost or repeated while an edge waits for a taken source

**Found by** the sweep with events, a line-up and takes, in 4 of 700 seeds.

**How it showed.** At the start of a programme, one cue came twice and those before it never came.

**Cause.** The edge opened its feeds before its first step, with no budget. That is how a state track is asked for, so the ingress kept only the latest group.

**Fix.** A feed has its budget from the start. See [the design](../events-follow-the-lead.md).

**Test.** `TestSeedsWithEventsAndState` in `check/sim`.

**Cost.** None known.
