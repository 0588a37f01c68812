# One fixed age

**Problem.** A player's clock is set by its earliest group, and the relay did not know that clock. It steered it with slots, holds and paces, which every change of load, source or relay upset.

**Choice.** The library keeps a whole group until it is 2.9 s old, and the relay sends its end at once. With a player's 1 s, every viewer has one deadline.

## Rivals

In virtual time: 52 cases on three fresh seeds. They are full edges with skews of 450 to -480 ms under a crash or a stall at four phases, with stock viewers among them, lossy paths of 80 ms, sites of three that lose an edge, and a picture that had been black.

| | Froze | Skipped | Breaches | Mean of the worst hits | Raw lateness, p50 and p99 | A player's delay |
|---|---|---|---|---|---|---|
| c47ae07b | 70 | 3 | 0 | 89 ms | 479, 683 ms | 3.0 to 3.8 s |
| The same, with a margin of 1.9 s | 0 | 3 | 0 | 89 ms | 479, 683 ms | 3.9 to 4.7 s |
| An age of 2.7 s | 108 | 2 | 0 | 72 ms | 121, 362 ms | 3.7 s |
| **An age of 2.9 s** | 2 | 2 | 0 | 72 ms | 121, 362 ms | 3.9 s |

The delays are the age at hand-over plus the margin. All figures are from before the rule on a group's length, below. The first three real seeds are from before those on gaps and second copies too.

On real processes, [fixed-age/drill.yaml](fixed-age/drill.yaml) ran with `--egress 200Mbit`, two builds side by side on six cores of a machine that was overloaded throughout. Nobody skipped.

| Viewers who froze, of 118 | Seed 611 | 612 | 613 | 611 again | 621 | 622 | Raw lateness, p50 |
|---|---|---|---|---|---|---|---|
| c47ae07b | 1 | 11 | 8 | 3 | 0 | 4 | 380-580 ms |
| The same, with a margin of 1.9 s | 0 | 0 | 0 | | | | 440-580 ms |
| 2.7 s | 0 | 0 | 1 | | | | 0-61 ms |
| 2.9 s | 0 | 0 | 1 | 0 | 0, void | 0 | 0-47 ms |
| c47ae07b's library at new relays | 5 | 4 | 12 | | | | 445-580 ms |
| The new library at c47ae07b's relays | 0 | 1 | 1 | | | | 415-500 ms |

The load ran late in the void run, and 18 viewers there resumed late after their relay's pause: the first by 0.1 s, for a group that was not held. Joins took 21 to 30 ms at the median in the other runs, against 23 to 33.

**The delay is what prevents the freezes:** a margin of 1.9 s does as well. Beyond that, the design gains a delay that is the same at any load and within the budget, where that margin is up to 0.7 s over it. Groups arrive 0.35 s sooner, and wait where a relay's death can't take them.
2.7 s loses to c47ae07b at a full edge, whose holds had put the deadline at 3.75 s. It saved no breach.

In the tests of whole relays, 308 runs that both builds have, 1,699 frozen viewers became 176, and 172 became 7 at a lost site. Those who skipped went from 4,625 to 4,665.
Half a site's pause has 36 late resumptions that are not refusals, where it had none; all its breaches of P2 rose by 1%. Stock viewers keep their order: in a thin crowd of 420, 30% of them stock, none froze with either build.

### 2.8 s against 2.9 s

A fault just after a group's start leaves 3 s less the age for whatever else is late. An outside workload, whose sources ran 130 ms behind their nominal times, resumed after 3.004 to 3.017 s. 2.8 s would double that slack.

Both ages ran in virtual time on the same 147 full edges: seven skews and lengths of group, seven faults and phases, and seeds 7400 to 7402. [fixed-age/cases.py](fixed-age/cases.py) writes them for `bench/world`.

| Age | P2's slack | Groups | Breaches | Skipped | Froze | Longest gap |
|---|---|---|---|---|---|---|
| 2.8 s | 0.2 s | 113,141 | 0 | 0 | 12 | 3,073 ms |
| **2.9 s** | 0.1 s | 113,141 | 0 | 0 | 0 | 2,973 ms |

Four viewers froze in every seed of one case: a stall at 95% of a group, beside a standby that lags by 450 ms. The last second copies arrive 3.87 s after the group's start, and admission fills an edge up to a deadline of 3.9 s. An earlier trial of about 100 cases had three such.
So 2.9 s stays: freezes are the number that matters most, and the outside runs are a breach only if the group before the fault is not counted. 2.8 s would need admission's deadline lowered with it, at about a twentieth of the seats of such an edge by the arithmetic. That was not run.

## What each rule gains

| Rule | Without it |
|---|---|
| What is only caution in an age does not bring a group forward. The notice states it. | While the relay had seen one source only, groups went 0.5 s early and set the clock. 4 of 60 froze at a later fault, where c47ae07b had none. |
| A group that follows a gap is not held. | It had come 2.5 s after the fault, and was handed over at 3.35 s, which broke P2 for 4 viewers. The price is that a player which keeps its earliest clock has only its own margin after an outage, as before. |
| The relay announces a second copy that waits for its turn. | The holds had also put off the moment at which a viewer gives its relay up. At a stall, 69 of 250 moved for nothing, and a real run's worst hit went from 250 to 926 ms. Now none moves, and it is 253. |
| A group is taken to be at least as old as it is long. | A date that was too late made the hold longer than a player's margin, just after a source had started on a busy machine. |
| The relay still holds ends if the budget is over 4 s, and a period and the line's time are over 3.5 s. | Reasoned: such a second copy is in time for the budget, and not for the age. |
| Groups under 1.5 s have a lower age: a period more than their length, or 1 s, less 0.1 s. | Reasoned: groups of 0.5 s would gain 2.4 s of delay for nothing. Their length and 0.9 s would not do, since a full edge with groups of 1.5 s and skew needs 3.7 s. |

The web player asks for no hold, so that its ladder sees real arrivals, and counts no group as earlier than the age. A joiner starts at 3.5 s and eases back to 3.9 s in 80 s: starting there would keep its first picture still for up to 1.8 s.

## What was not deleted

[One queue](one-queue.md) has since deleted the slots.

c47ae07b's libraries need every slot, hold and pace that they have. Holding all their ends for 750 ms would free that code, but adds as much lateness at an idle relay, so it was not built. Only the libraries' pace is gone.
When those libraries go, so do `cursor/hold.go` and `send/held.go` but for the slow line, `room/peak.go`, `Price.Held`, `Price.Untimed`, `ownShare` and `lite/pace.go`. Stock viewers still need an order.

## For one queue

- Viewers with `holds=1` still get slots, for order only. Giving each the last slot that it can afford, which is the order of deadlines, changed nothing in the 52 cases of one seed.
- The deadline is 3.9 s by the relay's date, less the library's doubt about its clock. That date starts a frame before the group's first, so it is 3.8 s at 10 frames a second.
- The relay is not told an application's earlier age, and admission takes no account of the lower age of short groups.
- A viewer gives its relay up 0.6 s after its usual arrival, whatever its deadline. `announceSecondCopy` can go once `move` knows that.
- A hiccup of over 0.1 s at the hand-over makes a group more than 1 s late, which `test/promises` counts.

## The details at 85d7d45d

The manual gives only the outline of these.

**When groups are handed over**

The libraries and `hitless watch` keep each whole group until it is 2.9 s old. A player with 1 s of margin then runs 3.9 s behind its source, and no failover or move changes its timing. A group that arrives later is handed over at once. So are the first group, one that follows a gap, early frames, events and state, so take a player's timing from the second group.

| To cut the delay | The age is then |
|---|---|
| Use a shorter budget | At most the budget less 1.1 s |
| Use groups under 1.5 s | 1.9 s for groups of 1 s, and 1.4 s for those of 0.5 s |
| Set `age`, `--age`, or `Age` in Go | What you say, or none. A failover at a busy relay can then freeze the player. |
