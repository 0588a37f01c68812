# A viewer with a short budget stays dark on a source that the others can use (open in part)

**Found by** a tester of the operator's tools.

**How it shows.** Groups last 2 s, the standby trails by 0.6 s, and one viewer has a budget of 2.5 s beside another with 4 s. The main source crashes and comes back.
The first viewer is told `unavailable`, and gets its next group 13 to 17 s after main is back. If it is the cheaper source that trails, by under 650 ms, it gets nothing for as long as that lasts.
`hitless status` shows no risk for it.

**Cause.** A track's viewers at an edge share one splice, and so one source. The splicer keeps to its hold and its ranking for the viewers that it can serve.

**Test.** `TestAShortBudgetAmongLongerOnesIsServedAsSoonAsMainIsBack` in `internal/core`, expected to fail.

**Tried.** Moving the track for the shortest budget [made the other viewers skip](one-short-budget-moves-every-viewer.md). No rule for one splice serves both: a source that has just come back may fail again,
the short budget needs it now, and the others need it left alone.

A second splice for short budgets was tried in the core alone. It served both viewers, from different sources. But they share the channel's catalog, which describes a track as its supplier does.
With sources of different formats that changed 47 times in a minute, and whichever source it followed, it would be wrong for one viewer. By the code, two more things stand in the way.
The second copy would fill a narrow link for the sake of one viewer's budget, and a viewer learns a track's timescale before it gives its budget, so from the wrong splice.
A fix needs a catalog and a timescale for each splice, and must give way on a full link. That has not been built.

**Fixed in part.** The harm to other viewers had three parts: the open group was cut, the hold was skipped for a source that kept failing, and the track moved back whenever the viewer left.
The splicer is now told those budgets apart, and has none of the three (`haven` in `splice/shortbudget.go`). It moves only at a group's end, and at once only to a source that has failed at most once in ten minutes. It stays for ten minutes after the viewer has gone.

| In virtual time | Before | Now |
|---|---|---|
| The cheaper source trails by 0.45 s, and a viewer with 2.4 s comes and goes five times | Dark throughout | Served within 2 s. One switch, and no skip. |
| Main returns after one crash | 13 to 17 s | Within 4 s |
| Main crashes six times, 15 s apart | | At most 4 switches, and no skip |

**Still open.** The marked test asks for 2.5 s after each of three crashes, which takes the rule that harmed the others.

**One splice can't do better, with a line-up or without.** While only the standby runs, its groups are 2.6 s old when whole, so P3 forbids them. The marked test then needs six switches for three crashes,
and `TestAShortBudgetAmongLongerOnesFollowsAFlappingSourceOnlyOnce` allows the other viewers four for six.
