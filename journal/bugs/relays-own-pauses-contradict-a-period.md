# A starved relay's own pauses contradicted a declared period (fixed)

**Found by** seed 2803011502 with `-sources mixed`. ae1f77f5 passes it, and it fails from ab9b6f6c on.

**How it showed.** A source with a period of 500 ms and no timestamps connected again to a relay that had 13% of a core. A group was skipped, and the source was `contradicted` for 7 s.

**Cause.** Without timestamps the period is checked by arrivals, and a new connection has no credit. The relay's pauses made two turns in a row 535 and 545 ms, which looked like a longer period.
The guess that took over dropped the group.

**Fix.** The relay knows its pauses. A turn that is off by no more than the longest pause within it says nothing against the period.
The cost is that a period which is wrong by less than those pauses, at most a few hundred milliseconds on a starved relay, is believed while they last.

**Test.** `starved-relay-keeps-a-declared-period.yaml` in `internal/check/sim/testdata`. Of 600 scenarios near it, 162 failed and none does.
