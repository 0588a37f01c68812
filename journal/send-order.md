# The order of sends within a burst

## The problem

On real machines `region.yaml` froze 2,584 of 300,000 viewers in three faults, and 270 resumed just after 3 s. A relay's aligned burst took 0.9 to 1.2 s when it was short of cores or had a dead neighbour's viewers.
A player freezes when a group is 1 s later than the earliest that one has come.

| Guess | What the records and the code showed |
|---|---|
| Small channels wait behind the aligned burst | Yes. A viewer was owed its group half a slot after it was whole, even if it had never waited. When a standby's skew or a longer burst brought the two together, it waited for 1 s. |
| Movers and early joiners are put last | Not by the code: a mover's offset was 250 ms at most, and early joiners have early slots. But a viewer who had once been served early got no better place for it. |
| The brake for drops cut the pace | Very likely; it has no metric. After a moment's drops two relays sent a flat 0.7 Gbit/s in place of 1.0 in their next burst, while the probes' rate was unchanged. |

## What was tried

`bench/world` ran `internal/check/world/testdata/region.yaml` with 7 relays, 4,300 viewers, 5 aligned and 47 staggered channels, and its first two faults. A private build kept thin groups whole, as real machines do.
Each figure is one seed: viewers who froze, and in brackets newcomers who were kept waiting.

| A whole group is owed after | Newcomers are refused at a wait of | Seed 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|
| Half the slot, as before | 1 s | 7 (0) | 21 (1) | 3 (0) | 0 (0) | 687 (26), and 110 skips |
| The slot, or the shortest wait so far | 1 s | 0 (485) | 0 (415) | | | |
| The same | 1.2 s | 1 (34) | 0 (92) | | | |
| Half the slot, or the shortest wait so far | 1 s | 4 (2) | 2 (9) | | | |
| **The same (chosen)** | **1.1 s** | 0 (0) | 0 (0) | 12 (0) | 0 (0) | 19 (0) |

With the whole slot, the last of a burst wait for every other channel. The longest wait grew by 170 ms, and admission took that for a full relay. With half, it grows by about 40 ms.

The brake now lets go in 0.5 s, not 4 s. By itself that changed nothing in these five seeds, so only a unit test shows its gain.

## Movers

A mover's first group went before all others, even if it had asked in good time. That set its player's pace, and its second group could then wait for the whole burst.

| Tried | On real machines |
|---|---|
| The time of asking gives the first deadline, since a planned move follows a group | In run T a few hundred froze on healthy relays that had just been refilled. Most of their viewers shared the movers' last slot, so whole channels changed places by 400 ms between bursts. |
| That time alone orders movers, and one whom a fault moved counts as never having waited | **Worse.** In run W thousands froze on refilled relays, burst after burst. A move that needs a dial asks at any time, so the guess put viewers from the head of a burst at its tail. |
| **The mover states the least age at which it has had a group, in its subscription's priority (chosen)** | On the same machines, 86 froze in [run Y](region.md), against 7,450 and 1,774. Most of its freezes followed a first group whose wait was not counted; it now is. The guesses are deleted. |

## What is left

- No order helps a relay whose host takes half of its cores. In a longer real run two such relays had nine tenths of the freezes. Their probes cut the pace to between 0.6 and 0.7 Gbit/s too.
- While a source is lost its partner's groups are dated earlier, so a pace set then is understated.
- Waits count from when a group is usually whole, so a change of source still takes its skew out of the margin.
