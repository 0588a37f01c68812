# A drill's judge allows for a slower port than the relays were given

**Found by** an independent check of the judges.

**How it showed.** The runs of `region.yaml` and `full-size.yaml` gave relays `--egress 1Gbit`, and the judge allowed for the files' 750 Mbit/s. That forgave a third more time for sending.

**Cause.** The judge read only the scenario.

**Fix.** A higher `--egress` among the relays' flags replaces the scenario's, up to its `port`. Viewers are judged where they run, so across machines they take that flag too.
Each record has the rate that its part assumed, and a drill is inconclusive if they differ.

**Tests.** `TestTheJudgeAllowsNoMoreTimeThanTheRelaysEgressNeeds` and `TestViewersWhoWereJudgedByAnotherEgressVoidADrill` in `internal/check/drill`.

**What is left.** The published runs have not been repeated, since they need many machines. The judge now also reads the rate from a mesh file that the relays are given.
