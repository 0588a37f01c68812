# Events and state follow the lead source

**The problem.** Tracks of events went through the splicer that was made for video. Its rules need a period, so each had an exception for events, and each track chose its own source. Independent tests lost cues with no fault, and no sweep carried any. [Events](../docs/events.md) describes the result.

## Order

| Option | Result |
|---|---|
| A leap shows that nothing is missing (as it was) | 7 to 38 of 180 cues lost |
| Every leap waits 700 ms | A tester lost 1 of 16, and the wait is longer than a cue's lead on its picture |
| Each group header names its predecessor | Not built. It needs a new publisher, so stock and older ones would still wait or lose |
| The order in which the streams were opened | 0 of 180 lost. Chosen: every publisher states it already, and links keep it |

## Which source

Events have their own step in the splicer. Every route carries them, since fetching a standby's took about 1 s.

A standby's cue waits for the lead's, for their skew and 150 ms. While it was delivered at once, a standby that had missed the first of two cues put them in the wrong order.

Cues were compared by content, but other events by number, since two sources may word a caption differently. [That was later undone](events-by-content.md).

Misalignment could have come from health records. A field in the feed's own report was chosen, because it arrives before the event that it judges.
It was first sent on catalogs too. That added messages for every watched channel, and shifted the simulator's random draws, so that five of its cases with guessed sources failed. Catalogs no longer have it.
One of those, `retired-route-is-asked-over-a-slow-link`, also fails on 4 of 30 other seeds without this change. The others were not traced.

## The sweep

`bench/sim -events` judges by payload. These are its failures as the fixes went in:

| Build | Seeds that failed |
|---|---|
| The first design | 4 of 300: state went back to a cached value |
| State waits while a newer one is reported | 6 of 800: events charged twice with a backlog, a false `renumbered`, and state again |
| Stated births are believed, and connections that count alike are remembered | 7 of 1,500: state went back after a relay's pause |
| Any other source's state waits for its route's news | 0 of 700 plain, 0 of 700 crowded, and [4 of 700](bugs/tracks-pass-for-state-while-a-take-waits.md) with takes |
| The same, on more seeds | 15 of 18,000 plain, crowded and with takes, for events or state |
| [Ingresses confirm state](bugs/state-goes-back-at-a-take-behind-a-slow-link.md), events [follow the pictures' path](bugs/cues-stay-behind-a-slow-link.md), and the judge excuses [overtaken captions](bugs/caption-beyond-a-cut-is-overtaken.md), which were 5 of those 15 | 0 of 7,500 such, and [2 of 2,500](bugs/two-rare-seeds-lose-a-caption.md) with mixed sources |

## The details at 85d7d45d

The manual gives only the outline of these.

**Events, cues and state**

Captions, SCTE-35 cues and state tracks may be silent for hours, so their silence says nothing about a source. They follow the channel's pictures instead. [Timing](../docs/timing.md) says which tracks count as events.


At each edge, the *lead* is the source that supplies the channel's video, or else its sound. If nobody there watches those, it is the best source whose media flows. If the pictures take a detour, or a library moves them from a failing relay, events and state go too.

A source whose media is [misaligned](../docs/live-edge.md) supplies no events. A track of events is `unavailable` while no source's media flows. A source with no media of its own may rest while the channel plays at that edge.

**State**

No edge or library goes back to an earlier value of the same hitless publisher. Another source's or a stock source's value that may be older waits 1.5 s after the last change at a failover, and 4 s at a move, or longer behind a slow link. It is then in force. If every source is lost, viewers get the value of the one that got furthest.

When a channel that has `ended` starts again, the last programme's state is dropped.
