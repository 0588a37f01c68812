# An outage that was seen once on an overloaded machine (open)

**Found by** the check of the promises from outside, with seed 70419 and a load average of up to 360 on 32 cores. No judge set it aside.

**How it showed.** In `TestPromises/source-crashes-one-relay`, the standby crashed, and the lite-04 source that was left trailed it by 0.4 s. One viewer with a budget of 3 s had nothing for the last 11 s. Those with 4 s played on.

**Cause.** Not known. That budget leaves 0.56 s for the error in a guessed date, which errs towards older, and the sender itself was being held up. It has not been brought back, so it has no test.

Two other outages of that run have been explained: [a restarted count](restarted-count-of-short-groups-is-taken-for-late.md), and probably [a backlog on a narrow link](backlog-on-a-narrow-link-costs-a-fresh-group.md).

A later tester saw the outside check's `random-702` skip six groups of a lite-04 source, once, on a busy machine, and kept no record. It held in five more runs.
