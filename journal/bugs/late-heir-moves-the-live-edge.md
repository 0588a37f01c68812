# A late heir moves the live edge

**Found by** a sweep of fresh seeds with mixed sources: 1240000146. It was never in a release, and has not been run on real processes.

**How it showed.** An undeclared standby was 3.3 s late when the punctual source went. Ten seconds later its groups were served at the age of 5.2 s.

**Cause.** A dead source's later groups are dated by an heir that was in step with it (`splice/heir.go`). The standby's dates were in step, since its ingress knew that it was late. When that called it live again, the dead source's dates moved with it.

**Fix.** A source whose own dates have shown it late in the last 20 s is no heir.

**Test.** `late-source-is-no-heir` in `internal/check/sim/testdata`. Of 300 scenarios near it, 299 failed and none does.

**Cost.** If groups get longer in those 20 s, they are dated by the dead source's last period, and so too early.
