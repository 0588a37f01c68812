# A long path that opens is asked twice, and signalled as unavailable

**How it showed.** In the simulator, with seeds 710016334 and 740100925. The only path came back with a round trip of 0.7 to 0.8 s. Viewers got `unavailable` and their groups in the same instant, and the cached groups crossed twice.

**Found by** a sweep of fresh seeds.

**Cause.** A report came just before the cached groups that had been asked for. It told of a whole group that was not here, later than an answer usually takes, so the edge took that for shed and withdrew its request to make it anew.

**Fix.** Only a report that follows the first frame of the answer is a sign of a shed group.

**Tests.** `first-report-of-a-long-path.yaml` and `hedge-over-a-long-path.yaml` in the simulator.

**Cost.** None.
