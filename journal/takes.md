# Takes

**Problem.** An independent test lost a confirmed take in over twenty ways. Relays wrote takes of their own to make a failover last, a counter ordered takes, only memory held them, and edges left a taken source that trailed.

## Which take wins

| Option | Verdict |
|---|---|
| A counter | The side of a cut with more commands wins. |
| The relay's clock | A request that waited at a hung relay gets the later time. |
| **The command's clock, above the stamp that it has read** | A wrong clock matters only across a cut, and the command warns of one. |

The stamp fits the old version field, so older relays order takes the same way.

## Where it is kept

Each relay writes one file, and sends its receipt only after that. The file names the authorities that the relay trusts, so a new mesh with the same names ignores it.
It has a checksum, because one wrong digit in a stamp would spread to every relay. Under `--dev` nothing tells two meshes apart, so nothing is saved, and the command says so.
Publishers still keep their channel's take, since a container that was set up for an earlier release may have nowhere to write.

## What manual failback follows

| Option | Verdict |
|---|---|
| A better quorum for the relays' takes | A cut is still no failure of the source. |
| A source's place in its health record | A trial passed 12 cases. But the record goes with its source or its relay, and it showed no stall of under 5 s. |
| **A failure that the ingress states, flooded and saved like a take** | It outlasts both, and the next take ends it. |

An ingress states none if it was paused or draining, if the source turns up at another relay within 1 s or beyond a cut, or if no partner worked meanwhile.
A [stall too short for that](bugs/short-stall-splits-the-mesh-under-manual-failback.md) counts once an edge has failed over for it. An edge that fails over for any other reason stays on the standby by itself. It does return to a source that an operator has taken, since the standby may be black.

## A taken source that trails

A delay in the uplink leaves a group's birth unchanged, so the counts in health records did not show it. The ingress now states it, and the relay refuses a take of a source that is over 1 s behind.
Edges allow 1.45 s, since that estimate is rough. The table counts 1,500 seeds of `bench/sim -takes`, in which nothing failed or froze before.

| An edge accepts as usual | Breaches of P2 | Viewers who froze |
|---|---|---|
| Whatever delay the taken source shows, until it has supplied a live group | 3 | 5 |
| The same, by its quickest path | 1 | 4 |
| **The lesser of its last two delays, measured once** | 0 | 0 |

The first two took a source that was slowing down for one that trailed.

## When viewers return

The other source may be black, so every group of it counts. But a failback must not oscillate. The table counts changes of source in five minutes, if a taken source stalls for 2 s at these intervals.

| Wait before a return | 13 s | 16 s | 19 s | 25 s | 40 s | Why not |
|---|---|---|---|---|---|---|
| A hold that doubles to five minutes, and a trial | 1 | 1 | 3 | 5 | 7 | Minutes of black. |
| One that doubles to 12 s, and a trial | 1 | 1 | 3 | 24 | 14 | [Up to 28 s of black](bugs/taken-source-waits-minutes-to-return.md), and for good where the table has 1. |
| 3 s, and a trial | 24 | 36 | 30 | 24 | 14 | 7 to 9 s of black after each fault, and more while the source's frames count as jerky. |

**Chosen: no wait.** Each fault of the source then costs one change away and one back, and there is no change without a fault. A source that fails within 6 s of a return, twice in a row, must be on time for 6 s.
That is longer than the slowest flap that [routing damps](damping.md) works. With 20 stalls or crashes, 1 to 7 s apart, viewers go back at most twice. No wait can both keep viewers off a source that stalls every 16 s and return within a group or two, so the test that demanded the first has gone.

Reports don't show that a link has room, so a path that was too narrow keeps its hold and trial. Under manual failback a source that failed alone is about to lose its place, so viewers don't hurry back to it.

For the first group after an outage we first held the track back, and changed the active route by hand. The ordinary rules undid that, since a source that has just returned looks late beside the last group delivered. Leaving the other source's groups out for that time is shorter, and works.

## The details at 85d7d45d

The manual gives only the outline of these.

**Taking a source**

You can also choose the channel on the [live page](../docs/runbook.md#the-admin-port) and paste the token, to get a preview and a button for each source. The one that this relay plays, or would play, is outlined.

Viewers switch within two groups, and skip nothing if the sources share a clock. If the source is behind the other, they wait that much longer for its first group. The command fails, and takes nothing, if the source is not sending, has other group numbers, or is more than 1 s late (0.7 s with groups of 3 s). A taken source still fails over, and viewers return as soon as it works.

A take survives partitions and restarts. Of two takes the later wins, by the clocks of the machines where the operators made them, so keep those clocks right. The command warns of any relay that has not confirmed or saved the take.

`hitless status` marks each take in force with `*`, among the channels that its `--limit` lets it show. No alert tells of one that was forgotten.

**The file of takes**

Each relay saves the mesh's takes, and the failovers that `failback: manual` keeps, in `takes-NAME.json`. The file is in `/var/lib/hitless` with the package or the container, so give a container a volume there. Otherwise it is in `$STATE_DIRECTORY`, or else in the relay's credentials directory. A relay under `--dev` saves nothing.

The file needs no backup, since a relay learns every take from its peers, and an old file never beats a later take. A relay ignores a file that is damaged or comes from another certificate authority, and logs that. If the disk is full or read-only, takes still apply, and the relay logs the error and keeps trying. Don't edit the file: end a take with `--auto`.
