# Two changes of the sound's format silenced the next source

**Found by** an independent test of the fix for [a change of format](change-of-sound-format-loses-a-group.md), which caused it. It was never released.

**How it showed.** The sound went to 5.1, and back 6.6 s later. A receiver that then restarted had no sound for 20 to 28 s, and the slate had none.

**Cause.** Each change began the next number early, and the leads added up to two groups. Relays date a number by the first source to begin it. A group from a source on the grid was then its lead and its length old when it was whole, which was over the budget.

**Fix.** The lead, in all, is at most what the default budget leaves after a group and 0.75 s for skew and travel, and at most a group. A change that needs more loses its group, as in 2bde6d45.

**Tried.** These were only reasoned through. A limit of one group leaves nothing for skew. Undoing the early boundary loses a group at every change, with no fault. Dating each source's sound by its timestamps would remove the cause, and is a change to every relay's dating.

**Tests.** `TestAReceiverThatStartsAfterChangesOfTheSoundsFormatIsHeard` and `TestTheSlateIsHeardAfterChangesOfTheSoundsFormat`, in `test/feeds`. Without the fix, 4 and 1 of their 6 seeds fail. With it, 50 of each pass.

**Cost.** With groups of 2 s, three changes in eight lose a group again, and more of those that follow another closely.

**What is left.** For up to 25 s after a change, the sound is still cut ahead of a source that is on the grid. A failover or a take to that can skip a group of sound, the pair can raise `misaligned`, and a take of the slate can begin a group later. A viewer whose budget is under the default may find that source's sound stale. These follow from the cause, and were not measured again.

## The limit is now a whole group

"A limit of one group leaves nothing for skew" was wrong. Edges already compare two receivers of one feed by their timestamps, and allow the slate a group and a quarter. With that limit 119 of 120 stories passed.
In the other, a restarted receiver's first block came 5 ms after a boundary that was a whole group later than its last life's, and its ingress took it for late. That now allows a twentieth more. So one change loses nothing, wherever it comes, and the lead lasts for up to 40 s.
