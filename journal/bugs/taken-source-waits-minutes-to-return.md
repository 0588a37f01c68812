# Viewers stayed off a taken source for minutes

**Found by** an independent recorded check, in two seeds of eight, and again by an operator's trial of the live page.

**How it showed.** A source that an operator had taken failed, alone or with its partner. Viewers kept the other source, which may be the black one that the take was for.
On five secured relays with ffmpeg, after an outage of both, that lasted up to 24 s. If the taken source came back on a clock of its own, four or five relays had not returned after 26 s. Picture and sound returned up to 22 s apart.

**Causes.**

- A take was obeyed at once only the first time. After that the source had an ordinary failback's hold and trial, for each track apart.
- An outage of both sources counted as its failure, and doubled the hold.
- No trial began while its ingress remembered a long gap between frames.
- A trial allowed it to finish a group 0.6 s after the other source, so an encoder with later keyframes never passed.
- Under manual failback it lost its place if its partner was back 10 s sooner.

**Fix.** Viewers return at the first boundary after it works. [Takes](../takes.md#when-viewers-return) has the options. A track puts a planned move off for one group if a sibling can't go with it. After an outage, the other source's first group gives way if the taken source opens within the allowed skew.

The first version of that covered only new connections, and an outside check found the rest. Publishers whose feed stops stay connected. A source that has flapped counts as away until its first group. And two routes' delays differ by 2 s for a moment when a held group comes at once.
So the other source now gives way whenever it has itself just begun to send, for a group at most. With one feed on UDP to both publishers, 9 of 50 resumptions at five relays had begun on the wrong source, and then none of 150 did.

That still left out a track that had delivered nothing, and library viewers move to such an edge when theirs says `unavailable`. They got two groups of the other source.
The rule now holds at a start too, for a source that the track has seen begin. One that was running all along does not give way, so a joiner beside a stalled taken source starts at once.
A paused publisher's backlog can come before its report, and that counts as beginning as well.

A track that started within 0.35 s of a restarted source's first group could not tell it from one that was running. The ingress now says so (`wire.Report.Opening`), for a life's first two groups.
A joiner in those seconds waits up to 0.65 s for a taken source that stays away.

Two encoders that restart within 0.5 s can round their shifts 0.5 s apart, and one then gives way. Its cutter sought the keyframes anew, which held its next group back whole, so viewers got two groups of the other source.
A cutter now keeps the last keyframe after any move, as it did after a large one. It does not where groups hold several keyframes, since that put a receiver on other boundaries than its partner. `TestATakenSourceWhoseEncoderRestartsWithItsPartnersHasNoHole` shows it.

**Still open.** A stock source that returns with other group numbers than its partner's is `misaligned`, taken or not.

**Going over to the taken source's count** was built, as [a patch](../taken-count.patch), and is not adopted. Once that source has kept its own time for 6 s, viewers get `renumbered` and its groups. That worked for counts 50 and 900 groups behind, and 10 and 900 ahead, at three edges.

- It ends the subscriptions of stock viewers who are playing a healthy source. The simulator's judge calls that a breach of P4, so `TestSeedsInWhichATakeWasUndone` fails. The take and that promise can't both be kept.
- If the taken source dies again, viewers are dark for 6 s, and are renumbered back.
- Lower numbers may only be those of a source that resumes where it stopped, which is stale. So they must start from nothing, or lie 30 groups below the last that it supplied.
- An edge that never heard it must follow once another has called the partner's count astray, or each would keep its own.
- To give its groups the partner's numbers would need no signal. But each edge would find the offset by its own arrivals, so two could differ by a group. That was not built.

**Tests.** `TestATakenSourceIsServedAsSoonAsItWorksAfterEachOutage` and `cold_take_test.go` in `test/feeds`, and `take_wait_test.go` and `take_numbers_test.go` in `internal/core`.
