# Every retry passes one gate

## The problem

At 25,000 viewers a relay, one fault kept a region down for minutes. In one collapse 87% of a relay's packets were SYNs and their answers: the Go library began a
TCP connection afresh every 2 s, outside the dial budget, and gave the last one up, so none opened once the round trip was over 2 s. With that removed, 89% were small
messages: the region refused 60,000 subscriptions a second, on connections that were open and so outside the budget too.

## What changed

`budget` and `crowding` became `gate`, with one formula: a wait doubles from a fortieth of the crowd, in milliseconds, to all of it.

| Retry | Before | Now |
|---|---|---|
| A dial | The crowd's wait, and a second wait that tripled with each refusal | The crowd's wait. A refused newcomer assumes a crowd of 20,000. |
| A subscription after a refusal | Within 1 s, and at once after any other track's group | The relay rests for the crowd's wait, or for as long as it said |
| A question | One with every request, and one a second beside a catalog | One with a leg's first request, and none while the relay rests |
| A TCP connect | Afresh every 2 s | The first is kept. Another joins it at half the crowd's wait, and at least 2 s. |
| A knock on QUIC | Every second | At an eighth of the crowd's wait, and at least 1 s |

A refusal's wait is text at the end of its reason, since that is the one thing that all four kinds of refusal can carry without changing a code. A TLS alert has no
reason, but `crypto/tls` reads nothing after one, so the text follows it in the same packet. The last relay that named a time may be dialled then, whatever the crowd's wait. Only the last:
with every relay exempt, one that named a short fixed wait would undo the gate.

In a crowd, a relay that is heard but late is left only when a move would just be in time, unless a spare is open. Silence gets a fortieth of the crowd's size as extra patience, up to the 450 ms that a late relay could always earn.

## What it gains

One viewer of video, sound and a catalog, in a site of twelve relays with 25,000 viewers each, for a minute. Means of 20 seeds, from `TestACrowdInTroubleAsksLittleOfItsRelays`. Each row shows one change.
The model's relays don't slow down under these requests, so it shows what a viewer asks, and not that a region recovers. TCP connects are below the policy: by their spacing, a dial with no answer makes 5 a minute, for 30.

| Every relay | Dials, requests and questions before | Now |
|---|---|---|
| is well | 0, 0, 2 | 0, 0, 2 |
| sends groups 1.2 s late | 1, 2, 31 | 0, 0, 30 |
| does nothing for 0.5 s at each group's end | 1, 3, 30 | 0, 0, 30 |
| is silent | 6, 0, 1 | 6, 0, 1 |
| refuses subscriptions | 6, 166, 78 | 6, 18, 3 |
| the same, and says to wait 10 s | 6, 166, 78 | 6, 22, 5 |
| has no source | 6, 304, 269 | 6, 304, 28 |

## What it costs

- A crowd with no spares leaves a silent relay up to 450 ms later, and one that sits on a group about 1 s later.
- A crowd of 25,000 finds a healed path by TCP in up to 5.5 s, by the kernel's repeats and its own, for 1 s. On QUIC it takes up to 3 s.

## What was not done

- **Extra patience for every viewer of a crowd** broke `TestAViewerOnAModestLineResumesInTimeAfterAnEarlyDeath`. A viewer whose move is slow keeps the old limit.
- **Patience up to the 3 s of P2** would freeze every viewer of a relay that really dies. Without a successor to say which it is, silence and lateness look alike.
- **Charging requests to the dials' wait.** Refused sound would then have kept a viewer from dialling for 25 s when its relay died.
- **Spacing requests in an outage.** A waiting request is how playback returns within 3 s, and a relay holds each for 3 s.
- **Merging `jam`, the waves and the spares' back-off.** The first protects the viewer's line and not the relays, and the waves only choose among dials that the gate allows. Successors would replace the third.
