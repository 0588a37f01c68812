# The breaches that are called unavoidable

**Problem.** [Guarantees](../docs/guarantees.md#known-breaches) lists eleven cases in which no relay knows enough. Each was put to one test: are there two histories that arrive alike and need opposite answers?
If a line-up, a partner or the source's own word tells them apart, the relay must use it.

| Case | The other history | What decides it | Shown in |
|---|---|---|---|
| A source is late from its first frame | It began later, and is on time | A partner's numbers | [lag-that-no-frame-shows](bugs/lag-that-no-frame-shows.md) |
| A survivor's groups are dropped at 1.5 s late | It had trailed by 0.5 s | An edge that watched both | [survivor-loses-groups](bugs/survivor-loses-groups-within-the-budget.md) |
| A survivor's group is 0.5 s over the budget | It was level, or always alone | The same. A line-up or a publisher's word says that there was a partner. | The same |
| Slow paths, or a long round trip, resume just after 3 s | The path is sound, and the frame is on its way | A report that names the slow link | [two-overlaps](bugs/two-overlaps-resume-just-late.md) |
| A finished channel is `unavailable` | A source is live at the missing relay | A line-up that lets none enter there | [ended-beyond-a-cut](bugs/ended-while-an-unknown-source-is-live-beyond-a-cut.md) |
| A stock source pauses, and returns with new timestamps | It queued that time | A partner, or numbers that go on | [lag-that-no-frame-shows](bugs/lag-that-no-frame-shows.md) |
| A track with no period stops with no signal | It was muted | A period, or `rests` | [sound-with-no-period](bugs/sound-with-no-period-stops-with-no-signal.md) |
| A count that restarts waits 20 s | It is the old count, late | A start from 0, or the publisher's word | [sender-that-restarts](bugs/sender-that-restarts-soon-darkens-the-channel.md) |
| With no clock, a pause passes for lag | It is lag | Any clock | [groups-after-a-rest](bugs/groups-after-a-rest-are-lost.md) |
| A stock viewer's line collapses in mid-group | It holds, and the group must be sent | Nothing: the fault comes after the choice | `TestAStockViewerWhoseLineCollapsesGetsOnlyWholeFreshGroups` |
| A stock viewer stays at a relay that is cut off | Its player would never reconnect | Nothing that it sends | [a-stock-viewer-stays](bugs/a-stock-viewer-stays-at-a-relay-that-is-cut-off.md) |

**Two claims were too wide.** The only test of several slow paths was a bug, since the edge had been told which link was slow. That is fixed.
And a survivor's lead is known to an edge that watched, which now tells later ones through the ingress.

## Removing a guess

`core/guess` gets no new rule, so its open bugs can fall only to removing one. Each of its 224 branches was turned off by itself, under 20 of the marked tests of sources with no clock.
49 removals mended at least one, and 48 of those broke a test that passes. The last was the reopening after an early silence, which mended [dates that are 0.4 s too old](bugs/backlog-after-a-stalled-opening-teaches-a-short-period.md).
But without it, a backlog that is stamped as it is sent was served 8.5 s old. `TestABacklogStampedAsSentIsOldAfterAStallInTheFirstGroups` now guards that. Nothing was removed, and pairs of branches were not tried.

That was done again for the seven marked tests whose entries had neither a twin nor an attempt of their own. 27 removals mended at least one, and each of those broke a test that passes. Most then served a backlog as live.

| Bug | Removals that mend its test |
|---|---|
| [Uneven sound of a standby](bugs/uneven-sound-hides-that-a-standby-trails.md) | 6 |
| [Segments](bugs/segments-without-timestamps-never-play.md) that are served stale, and that are lost | 1, and none |
| [A reconnect](bugs/single-frames-are-dark-after-a-reconnect.md) of single frames, and of groups of two | 4, and 7 |
| [True timestamps after a reconnect](bugs/true-timestamps-are-dated-too-old-after-a-reconnect.md) | 7 |
| [A held-up partner's crash](bugs/track-stops-on-an-overloaded-machine.md) | 7 |
