# A failback on a lossy link cuts a group

**Found by** running the example in [Drills](../../docs/drills.md) in `bench/sim`. Its links lose 0.5% of their packets.

At the failback, 16 s after the stall ends, one edge gives a group to the recovered source, cuts it, and delivers the standby's copy 111 ms late. Nothing is skipped, but that breaches P5.

**Likely cause.** A lost packet in the first group after a failback is judged without the usual allowance for loss. That has not been confirmed.

**Open.** The example no longer cuts a group, but any change to the messages moves its losses. It is probably [the same bug as on any lossy link](lost-packets-cut-a-group.md), whose test is marked.
