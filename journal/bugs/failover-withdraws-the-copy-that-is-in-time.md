# A failover withdraws the copy that would be in time

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** With one path lagging and another too slow, playback resumed after 3.1 to 3.2 s, where the path that was dropped needed 2.1 to 2.6.

**Cause.** A route that took over withdrew the last, though neither had brought a group. And a hedge ended after 2 s because the new active route showed no trouble yet, 50 ms before its last frames.

**Fix.** Both carry until a group is delivered, unless they share a narrow link.

**Tests.** `hedge-ends-just-too-soon.yaml` and `standby-is-left-for-a-slower-path.yaml` in the simulator.

**Cost.** A second copy for up to one more group, in a failover that has already failed once.
