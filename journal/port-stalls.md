# When a relay's port stalls

All three relays that gave out [at full size](full-size.md) overflowed their transmit queues, with 12,000 to 25,000 drops. At r0-10, the machine's packet thread fell to a third of its speed for 0.4 s.

## Three changes

**The brake follows what the port carried.** It used to move in fixed steps, with a floor. In a unit model of two dips, the old brake dropped 46 and 90 ms of sends, and had 0.39 and 0.27 of the pace back after 140 ms.
The new one drops under 50 ms, and has over 0.9 back. The test is `TestTheBrakeFollowsWhatThePortCarries`.

**A probe that finds a loss pays for two more.** On six real relays, 0.5 s of loss made 755 viewers skip. Those whose stories were read were on QUIC, where denied probes waited 1 to 1.4 s.
In `TestACrowdRepairsItsLossesSoonAfterAnOutage`, 372 of 400 connections still waited after 0.5 s. With this change alone, at most 20 do.

**Signs of life keep to their share while groups wait.** A braked port counted as idle, so up to 40,000 signs a second kept it full.
A real relay with the first two changes still collapsed for 4 s, when all six ports of an overfull site were narrowed at once.

## In the world

Each cell has groups skipped / viewers frozen, for each of two seeds.

| Build | Port at 20% for 1 s | Port at 50% for 3 s |
|---|---|---|
| Before | 345 / 970, 307 / 125 | 0 / 0, 0 / 2 |
| The brake and probes | 0 / 0, 0 / 2 | 0 / 1, 199 / 61 |
| All three, as kept | 0 / 0, 0 / 1 | 0 / 2, 0 / 66 |

The deep dip is all but cured. **One seed of the shallow dip is worse than before**, with 66 frozen against 2.

## What failed

- Braking signs in step with the pace did no better: 3 / 9 and 0 / 78.
- A first comparison was void, because the world's tunnel miscounted its queue when its speed changed.
- The trials on real machines could not separate the effects of the brake, the probes and a longer transmit queue.
