# A joiner loses a whole first group when the standby's report is slow (open)

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** A link on the standby's path gained 376 ms during a channel's first watched group. The main source's copy was whole at 4.1 s and was withheld. The viewer started on the next group, 3.01 s after the fault.

**Cause.** One of an undeclared source's first groups is taken for short if another source's ends markedly later (`splice/measure.go`). A report that is held up on its way looks the same.
The standby's copy would have cleared it, but came when the group was too old for a joiner.

**Not tried.** A report would have to say when its group ended, or how many frames it had. That changes the protocol between relays.

**Test.** `TestAJoinerKeepsAWholeFirstGroupThoughTheStandbysPathSlows` in `internal/check/sim` is marked as expected to fail.
