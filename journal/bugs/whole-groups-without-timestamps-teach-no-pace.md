# A late source of whole groups without timestamps passed for punctual (partly open)

**Found by** the check of the promises from outside, once, in `TestPromises/odd-late-for-good-alone`. A developer brought it back in virtual time, with brief stops at random moments within each group.

**How it showed.** An undeclared lite-04 source sent each group at once, and fell 5 s behind. Its groups were served 5 s old. With groups 2 s apart that took a busy relay.
With groups 3 s or more apart, it was enough that their frames came 1 ms apart.

**Cause.** Only a steady pace shows such a source's lateness, and these taught none. A group whose frames came in two or three lots passed for one that had stalled, or for a backlog.
Each silence of over 2.5 s opened the subscription anew, so no group's start was ever known.

**Fix.** A silence between groups that is as long as the one before, within a quarter, is no stall. The group after it opens nothing, and its turn counts (`usualRest` in `guess/guess.go`).
A group that comes in one lot no longer makes the relay forget that its source rests (`noteRest` in `guess/turns.go`).

**Tests.** `TestALateSourceOfWholeGroupsKeepsItsAgeHoweverTheirFramesCome` and `TestALateSourceOfWholeGroupsKeepsItsAgeAtABusyRelay` in `internal/core/ingress`.
Of 20,000 random runs, two thirds with a lag of 5 s from the fifth to seventh group on, 601 had a group dated over 1 s too young, and now 159 do. With no fault, groups dated over 1 s too old fell from 10,973 to 1,655.

**Cost.** None was seen.

**Still open.** 136 of those 159 runs had arrivals that were held up by as much as 150 ms at a time. The first groups then show no pace before the source falls behind, and the longest of them stands for the period, so the lateness wears off.
`TestALateSourceOfWholeGroupsKeepsItsAgeAfterAnUnevenStart` is marked as expected to fail.

**Tried.** Counting frames under 2 ms apart as one lot left 245 such runs. Not believing a single turn after a silence left 185, and dated more punctual groups too old.

**Since each track has [one clock](../one-clock.md).** With a period, what is marked above passes in `TestWithAPeriod`. It stays open only for a track with no clock, which a secured mesh refuses.
