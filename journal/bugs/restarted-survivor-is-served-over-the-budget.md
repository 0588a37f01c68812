# A standby that restarted after its partner's death was served over the budget

**Found by** CI, in `TestSequences/ends-behind-a-partition` on real processes. It then failed three times of three. [The flag *measured*](survivor-loses-groups-within-the-budget.md) had brought it in.

**How it showed.** The main source was cut off. Its standby, 400 ms behind it, finished and started again. Viewers at an edge that started after that got a group 4.21 s old, with a budget of 4 s (P3).

**Cause.** An ingress is told its source's lag only while the partner runs, so it had none for the new life. The edge that had watched both still knew the lead, and so said *measured*. The ingress passed that on with a lag of 0.

**Fix.** An edge first gives that word only while every source runs. Afterwards it only keeps up what the ingress already says (`Measured` in `dating/skew.go`).

**Test.** `survivor-restarts-long-after-the-earlier-source.yaml` in the simulator. Of 480 like scenarios, with four ways for the standby to go and two for the main source, six failed before and none after.

**Tried, and failed.** Comparing the lag that the ingress knows with the lead that the dead source had left. A life that begins after that has none, so the six still failed.

**Cost.** After such a restart, later edges hold 0.5 s of the budget back again, as they did before the flag.
