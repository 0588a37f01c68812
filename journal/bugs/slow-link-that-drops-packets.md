# Viewers recover late behind a slow link that drops packets

**Found by** the twins of two runs of `TestSequences` in [the world](../world.md). Both pass on real processes, where a slow link is a proxy that drops nothing.

**How it showed.** The links had a queue of 100 ms, and the lone source sent 500 kbit/s.

| Twin | Link | In three seeds |
|---|---|---|
| `backlog-on-a-narrow-link` | 700 kbit/s, and the source stalls for 5 s | Stock viewers skipped a group that could have been served. In one seed they were still `unavailable` 13 s after the stall, and library viewers too. |
| `edges-link-slows` | Falls to 330 kbit/s, and viewers have another edge | In two, they resumed after about 3.4 s. None skipped. |

**Cause.** Not traced. In the first, each new subscription ends in `unavailable` after 3 s, so its groups may be waiting behind those of the last. The world's TCP is a model, and neither case has been run on the kernel's.

**Also seen once.** At c6e3e561, `faults/slow-links.yaml` froze 4 viewers of 400, with a hit of 982 ms against a target of 900. The promises held. Four runs of earlier builds froze nobody, so it may be new. `TestDrills` marks it.

**Test.** `TestTwins` in `internal/check/world`.

**The first is fixed,** and has lost its mark. Heartbeats waited behind each frame, and the gauge took their wait off its probes'. So the link seemed wide, and 2.4 s of backlog was in flight at once.
[narrow-links](../narrow-links.md#the-gauge) has what was tried.

**The second stayed open for longer.** At 40% of the bitrate, TCP brought nothing for the first 1.3 s. The edge then watches for 1 s before it tells viewers.
A pause for a repair used to restart that second, and no longer does. Of 48 runs at 40% and 66%, 14 still break P2, where 15 did. On real processes one run resumed after 5.2 s, before that change.

**Also open.** If the link has 700 kbit/s from the start, 8 of 16 seeds fail. The three that were looked at skip a group at 6 s, before the stall. The padding that warms a new link is the likely cause, which was not checked.

At 69efab40, `faults/slow-links.yaml` froze nobody in five seeds, with 39 to 52 moves.

**The second is [fixed](../narrow-kinds.md#slow-links),** and has lost its mark. If the link falls to 40% in a group's last 0.4 s, viewers still freeze for about 30 ms.
`faults/slow-links.yaml` keeps its mark: at e51aae6f, seed 12 froze 4 viewers.

The link that is narrow from the start has since kept every promise in 16 seeds of 16, with no skip or freeze. Which change mended it is not known.

**Tried, for the freeze that is left.** A link fell to 40% at four times in a group's last 0.4 s, and the longest gaps were 3.03, 2.98, 2.70 and 2.60 s.
Halving the second for which the edge watches the link left 3.04, 2.98, 2.70 and 2.60 s. So that wait is not the cause, and it stays.
