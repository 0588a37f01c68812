# Whose numbers count

## The problem

An edge that has delivered groups knows which source has been renumbered. One that has just started, or has its first viewer, does not, and took the
best-ranked source. In `faults/mixed.yaml` with seed 2 that was the renumbered one. Viewers who moved there could not go on, and when the source
went back to its numbers they had nothing for 6 s, with a healthy standby all along.

## A count for an edge with no history

| Option | Outcome |
|---|---|
| The higher count | Wrong for a standby that is wildly ahead. |
| The source that has been connected longer | Not built. A healthy source that reconnects loses to a stray one. |
| The group that a moving viewer asks for | Not built. Stock viewers ask for none, and the first viewer would decide for all. |
| A huge `lag` | Needs no new field, but relays of version 1 would date groups by it. |
| **Edges tell the ingress, in a flag** | Chosen. It travels and lasts like a lag. A restart from 0 that the ingress saw in the last 20 s is the second-best sign. |

The first version let the flag lapse by silence. After viewers had been renumbered to a count, joiners were kept off it for 17 s (3 of 25,000 crowded
seeds). An edge that plays a count now denies the flag. A stray count is still taken if no other keeps up, since any count serves a joiner.

With no edge left that has watched, and the ingress's subscription closed 5 s later, no relay has a history. Rank decides then.

## Saying `renumbered` at once

The signal waited 6 s for the old count to return. It now comes 400 ms after every source has been seen with other numbers, unless one is lost or
left in the last 6 s. At first a source that was damped as flapping counted as lost, and two renumberings are enough for that.

## Two counts that are alike

Two encoders that restart from 0 a few seconds apart look like one count with a late source. The ingress's *leeway*, the time from the old count's stop to
the new one's start, bounds how late the source can be. A count that leads by more is another.

That proof only let an edge forget the leader once it had stopped. While it ran, even at half speed, it made the healthy source's groups stale, and when it came
back it took viewers over with a skip. Now such counts are misaligned like any others, and the rule for forgetting is gone. A leeway
outlives the restart by hours, so it proves nothing once the two counts have been in step.

**Without a subscription across the restart, no relay can tell.** Take two worlds. In one, both encoders restart at time 0, and everything from the
second, its connecting included, takes 4 s longer to reach its ingress. In the other, the second restarts at 4 s and nothing is delayed. Unless the old counts were being
compared, each relay gets the same bytes at the same times in both. When the first source dies, P3 forbids the second's groups in one world, and P2 demands them in the
other. Freshness wins, so it is served after 20 s, as a source that is late for good (`restarts-apart-while-nobody-watches.txt`). Only pulling every
track of every channel, watched or not, would part them.

The same holds for a lead that was never seen. A source that is already 500 ms behind its usual time when it is first watched looks like one with that skew, so a
group can be over the budget by as much, against where that source used to be.

## The details at 85d7d45d

The manual gives only the outline of these.

**Whose numbers count**

A source whose numbers are far from those being delivered is *misaligned*. It raises an alarm, and is not used while an aligned source works. If only misaligned sources remain, viewers skip ahead to one that leads slightly, or else get `renumbered`. An edge that has just begun to serve the channel waits 1.5 s for an aligned source, or 5 s if a viewer has come from another relay with its numbers.
