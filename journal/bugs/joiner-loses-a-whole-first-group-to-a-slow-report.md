# A joiner loses a whole first group when the standby's report is slow

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** A link on the standby's path gained 376 ms during a channel's first watched group. The main source's copy was whole at 4.1 s and was withheld. The viewer started on the next group, 3.01 s after the fault.

**Cause.** One of an undeclared source's first groups is taken for short if another source's ends markedly later (`splice/measure.go`). A report that is held up on its way looks the same until it comes.
It then gives the standby's period, which the group fills. But a joiner passed the group over for good as soon as that report said that the standby had finished.

**Fix.** It is passed over only if the period doesn't clear it (`outlastedElsewhere`).

**Test.** `TestAJoinerKeepsAWholeFirstGroupThoughTheStandbysPathSlows` in the simulator. None of 1,000 nearby scenarios fails, where 647 did.

**Cost.** None seen.
