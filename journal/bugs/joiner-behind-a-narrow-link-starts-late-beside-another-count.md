# A joiner behind a narrow link starts late, beside a source with another count

**Found by** a sweep of the simulator, with mixed sources. The last release passes this seed.

**How it showed.** The path to two aligned sources carries 45% of the channel. A third source, on a good path, has restarted its count. A viewer who joins then has no group within 3 s.

**Cause.** The joiner passes over another count while some source of the channel's keeps up. The reports of the aligned source that was only watched stayed punctual, though no group of it could cross the link.

**Fix.** Once a joiner has waited 2.15 s, or a longer group and 400 ms, no route across a link with a long backlog counts as keeping up (`failsJoiner` in `splice/count.go`).

**Test.** `TestAJoinerBehindANarrowLinkStartsInTimeBesideAnotherCount` in `internal/check/sim`. Of 200 scenarios near it, 175 failed and 2 do.

**Cost.** A joiner whose first group would have crossed such a link a little later starts on the other count.
