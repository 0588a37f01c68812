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
An edge that fails over for any other reason stays on the standby by itself. It does return to a source that an operator has taken, since the standby may be black.

## A taken source that trails

A delay in the uplink leaves a group's birth unchanged, so the counts in health records did not show it. The ingress now states it, and the relay refuses a take of a source that is over 1 s behind.
Edges allow 1.45 s, since that estimate is rough. The table counts 1,500 seeds of `bench/sim -takes`, in which nothing failed or froze before.

| An edge accepts as usual | Breaches of P2 | Viewers who froze |
|---|---|---|
| Whatever delay the taken source shows, until it has supplied a live group | 3 | 5 |
| The same, by its quickest path | 1 | 4 |
| **The lesser of its last two delays, measured once** | 0 | 0 |

The first two took a source that was slowing down for one that trailed.
