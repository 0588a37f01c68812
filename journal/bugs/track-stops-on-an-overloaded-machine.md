# An outage that was seen once on an overloaded machine (open)

**Found by** the check of the promises from outside, with seed 70419 and a load average of up to 360 on 32 cores. No judge set it aside.

**How it showed.** In `TestPromises/source-crashes-one-relay`, the standby crashed, and the lite-04 source that was left trailed it by 0.4 s. One viewer with a budget of 3 s had nothing for the last 11 s. Those with 4 s played on.

**Cause.** Not known. That budget leaves 0.56 s for the error in a guessed date, which errs towards older, and the sender itself was being held up. It has not been brought back, so it has no test.

Two other outages of that run have been explained: [a restarted count](restarted-count-of-short-groups-is-taken-for-late.md), and probably [a backlog on a narrow link](backlog-on-a-narrow-link-costs-a-fresh-group.md).

A later tester saw the outside check's `random-702` skip six groups of a lite-04 source, once, on a busy machine, and kept no record. It held in five more runs.

A check with seed 92417, at 5b8ddbeb and load averages of 80 to 280, saw a late lite-04 source served 5 s old and another 8 s old. Both are explained: [whole groups that taught no pace](whole-groups-without-timestamps-teach-no-pace.md),
and [a backlog of sound that came after the video's](backlog-of-sound-passes-for-live-after-the-videos.md). It also saw these once each, which have no known cause or test.

| Run | What happened | Since |
|---|---|---|
| The outside check's `planned` | With no fault, a declared source's first 6 s group was cut at its end, and a viewer with `delivery=stream` had no group or signal for 10.3 s. | Not on 16 more such channels |
| `TestSequences/one-of-six-edges-heals` | A library viewer changed channel 1.6 s after one of its six edges healed, and played 0.14 s after the limit. | Also with 2a4d492's relay. The times fit the 3 s that a joiner gives an edge that is cut off. |

The same seed at 4dbecccd, with load averages of up to 330, added these.

| Run | What happened | Since |
|---|---|---|
| `TestSequences/partitions`, `TestPromises/source-slows-at-a-starved-edge` | A viewer with a budget of 3 s skipped the same lite-04 group in both checks. | Both held once on an idle machine, at a812b4ee. |
| The drill `faults/random.yaml` | One relay listed a dead source's route 5.3 s after its death, just as the other source died. | [Explained and fixed](dead-damped-route-is-shown-as-active.md). |

**Three more were seen by later testers, and not traced.** None has a test of its own.

- Under a load of several times the cores, `TestSequences/short-group-of-a-lone-source` served an undeclared short group as whole. It held with the same seed afterwards. That may be [a case that no relay can tell](undeclared-short-group-passes-for-whole.md).
- A starved stock viewer got a last group that was cut short.
- A lite-04 track that was muted for 12 s did not return, at 96b03b56 too.

**Two of these have since been brought back, in virtual time.** Each sender is held up at random, about once a second, and then sends what it has.

The 11 s outage: while a track with no clock is young, the guess takes such delays for lateness, and dates its groups up to 1.1 s before they began. If that source then dies, the edge
holds the live edge to its last dates for 20 s, and the survivor's groups are 0.5 s too old for a budget of 3 s. The survivor's own dates are right.

| Of 400 draws, lose five groups running, when held up for up to | 0.2 s | 0.6 s | 1.5 s |
|---|---|---|---|
| No clock | 0 | 11 | 15 |
| A period, media time or the library | 0 | 0 | 0 |

A period failed one draw at first, because such delays contradicted it. `TestASurvivorIsServedAfterItsPartnerWasHeldUpAndCrashed` is marked for a track with no clock. Other draws lose one to three groups, which fits the skipped lite-04 groups.

The short group: a sender that is held up for 0.5 s after it makes it look like the last before a rest. With a period it is skipped (`TestAShortGroupIsSkippedThoughItsSourceIsThenHeldUp`). Far shorter delays did it too, which is [fixed](uneven-frames-let-a-short-group-pass.md).

These have the symptoms that were seen, but the original runs kept too little to prove that they had the same causes. The mute was not brought back: moq's browser publisher, muted for 12 s, returns within 2 s with `renumbered`.

In 1,000 fresh draws each with a period, media time and the library, held up for up to 0.6 or 1.5 s, no group was lost after the crash. So what was brought back needs a source that declares too little.

**Looked for again, at load averages of over 100.** Four runs of `one-of-six-edges-heals`, from seed 92417, were all void, with 27 to 55 hiccups each. They had late groups and signals, so they neither show the late join nor rule it out.
In two of 24 runs of `short-group-of-a-lone-source`, a viewer with a budget of 3 s lost groups of a lone lite-04 source before any fault. In one of 15 of `odd-late-for-good-alone`, seed 208, a lite-04 source that rests was not pardoned
within 26 s, after seven hiccups of up to 0.2 s in its first 9 s. Those tracks have no clock, and the runs were not traced.
