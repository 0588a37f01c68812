# A long path that opens is asked twice, and signalled as unavailable

**How it showed.** In the simulator, with seed 710016334. The only path came back with a round trip of 0.8 s. Viewers got `unavailable` and their groups in the same instant, and the cached groups crossed twice.

**Found by** a sweep of fresh seeds.

**Cause.** A feed's first report comes just before its cached groups. It told of a whole group that was not here, later than an answer usually takes, so the edge took that for shed and withdrew its request to make it anew.

**Fix.** The report with which a route becomes live is no sign of a shed group.

**Test.** `first-report-of-a-long-path.yaml` in the simulator.

**Cost.** None.
