# A catalog goes back to an earlier revision

**Found by** the recorded check, once, at seed 7308: a library viewer got an older catalog after a newer one. Two more runs of that seed on the same build were clean, so that sighting itself was never traced. Its faults are drains and a restart, and two of them fall within 0.3 s of a change of catalog.

**How it shows.** Two stories bring it about every time.

- A source moves to another ingress and changes its catalog. An earlier change that was held up on its first connection then arrives, and the edge serves it.
- A viewer moves, over 4 s after a change, to a relay that never got it. The library takes that relay's catalog.

**Cause.** Versions were ordered by when they reached an ingress, and the guards were timers: 1.5 s at an edge, and 4 s in a library.

**Fix.** A publisher's group numbers already rise across its connections, and it now states a random process id. The two are a `media.Revision`. An ingress reports the id, a notice passes both to libraries, and neither an edge nor a library takes a lower revision than it has had. That covers every state track. The timers remain between two sources, for stock ones, and on a path through a relay of version 6.

A relay may go over to a standby whose catalog says the same as its stale one, and then sends no new group. So the edge revises the group that it holds, and a library that has refused one asks again every 4 s.

**A fault in that fix,** found by reading. An ingress also reported the id that it makes up for a stock source. Such a source may count from 0 again for its next broadcast or subscription, and viewers then kept its old state until the new numbers had passed it. Only a stated id is reported now. The test is `TestAStockSourcesStateMayCountAfreshOnOneConnection` in `internal/relay`.

**Not built.** A revision in the catalog's JSON would reach stock viewers, and cross older relays. But applications write their own catalogs, and a pair's would never be alike, so each failover would send every viewer a new one.

**Tests.** `revisions_test.go` in `internal/core`, `TestACatalogDoesNotGoBackAtARelayThatHasLongLackedItsLastRevision` in `client`, `TestALowerRevisionIsNeverTaken` in `policy/move`, and "a lower revision of a state is not taken from the next relay" in `web/test/driver.test.ts`.

**Cost.** About ten bytes in each report of a state track, and twenty in its notice.

**Between two sources** the simulator's sweeps found a state that went back, in about one seed of 2,000. Two were traced, and are now `state_between_sources_test.go` in `check/sim`. Both misread how far one source's media leads the other's.

- A source had renumbered, and so seemed months ahead. When both were cut off, its older state counted as having stood for longer. Counts that are far apart now show no lead.
- A source was 7.6 s late, and its ingress had called it live again. When its partner died, viewers got its score from 7 s before. Its state now waits until it has come to the time of the last change, or supplies pictures.

400 seeds with events and mixed sources pass before and after. That is too few to show that no other cause is left.
